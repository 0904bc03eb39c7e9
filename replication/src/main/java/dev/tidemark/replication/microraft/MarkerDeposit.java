package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopNotice;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalRequest;
import dev.tidemark.replication.microraft.peer.Hello;
import dev.tidemark.replication.microraft.peer.PeerNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the marker of a voter that shuts down to a verified peer, if the others could not verify it
 * after a reboot, and holds the markers of such peers. The stopping voter sends a token to every
 * voter, and then records on its disk the one holder that it will ask, which voids its own marker.
 * A holder returns a token to one process, and only if it has stayed verified meanwhile. So the
 * marker is never in two places. {@link MarkerWithdrawal} is the other half.
 *
 * <p>It belongs to the Raft thread. {@code models/rejoin.pml} checks the rule.
 */
final class MarkerDeposit {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerDeposit.class);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The election timeouts for which a shutdown waits for a voter that is silent. */
  private static final int REPLY_TIMEOUTS = 5;

  private record CleanStop(long processId, long nanos) {}

  private final RaftContext context;
  private final RaftThread thread;
  private final int selfId;
  private final long token;
  private final long expiryNanos;

  /** The voters that have shut down cleanly and not started since. */
  private final Map<Integer, CleanStop> stopsByVoter = new HashMap<>();

  /** The last request of each voter that got its token, in case that the reply is lost. */
  private final Map<Integer, WithdrawalRequest> withdrawalsByVoter = new HashMap<>();

  private final Set<Integer> notifiedIds = new HashSet<>();
  private final Set<Integer> repliedIds = new HashSet<>();
  private final NavigableSet<Integer> holderIds = new TreeSet<>();
  private final Set<Integer> stalledIds = new HashSet<>();
  private boolean stopping;

  MarkerDeposit(RaftContext context, RaftThread thread, LogSettings settings, long processId) {
    this.context = context;
    this.thread = thread;
    selfId = settings.memberId();
    token = processId;
    expiryNanos = settings.markerExpiry().toNanos();
  }

  /** Runs {@code onReady} once the log may close. After a deposit, the Raft thread has halted. */
  void prepareShutdown(Runnable onReady) {
    stopping = true;
    Consensus consensus = context.getConsensus();
    if (!context.getGate().isVerified()
        || !consensus.isVoter(selfId)
        || FourVoterRule.isEnabled(context)) {
      onReady.run();
      return;
    }
    List<Member> peers =
        consensus.listPeers().stream().filter(peer -> consensus.isVoter(peer.id())).toList();
    peers.forEach(this::sendNotice);
    long deadlineNanos = context.getNanos() + REPLY_TIMEOUTS * context.getElectionTimeoutNanos();
    context.schedule(() -> checkReplies(peers, deadlineNanos, onReady), POLL_NANOS);
  }

  /** A second notice could arrive after the withdrawal, and would restore the token. */
  private void sendNotice(Member peer) {
    PeerNetwork network = context.getNetwork();
    if (network.ensureConnection(peer) && notifiedIds.add(peer.id())) {
      network.sendMessage(peer, new StopNotice(token));
    }
  }

  private void checkReplies(List<Member> peers, long deadlineNanos, Runnable onReady)
      throws IOException {
    List<Member> silentPeers =
        peers.stream()
            .filter(peer -> !repliedIds.contains(peer.id()))
            .filter(peer -> !context.getNetwork().hasConnectionFailed(peer.id()))
            .toList();
    List<Integer> usableIds = listUsableHolderIds();
    // In a shutdown of the whole cluster, a stalled voter's own notice makes the deposit needless.
    boolean awaitsStalledVoter = usableIds.size() < holderIds.size() && needsDeposit(usableIds);
    if ((!silentPeers.isEmpty() || awaitsStalledVoter) && context.getNanos() - deadlineNanos < 0) {
      silentPeers.forEach(this::sendNotice);
      context.schedule(() -> checkReplies(silentPeers, deadlineNanos, onReady), POLL_NANOS);
      return;
    }
    if (context.getLog().isMarkedVerified() && needsDeposit(usableIds)) {
      context.getLog().depositMarker(usableIds.getFirst(), token);
      thread.halt();
      LOG.info(
          "Member {} has deposited its disk marker with member {}, which must keep running until this server is back",
          selfId,
          usableIds.getFirst());
    }
    onReady.run();
  }

  /** Omits the holders that could not commit a barrier, unless this server needs them anyway. */
  private List<Integer> listUsableHolderIds() {
    List<Integer> writingIds = holderIds.stream().filter(id -> !stalledIds.contains(id)).toList();
    return writingIds.size() >= getMajority() - 1 ? writingIds : List.copyOf(holderIds);
  }

  private int getMajority() {
    return context.getConsensus().listVoterIds().size() / 2 + 1;
  }

  /**
   * Returns whether {@code usableIds} are a majority only with this voter. A voter that has just
   * shut down counts as running: the whole cluster may be restarting, and the holder may not
   * return.
   */
  private boolean needsDeposit(List<Integer> usableIds) {
    Set<Integer> voterIds = context.getConsensus().listVoterIds();
    long availableCount =
        voterIds.stream().filter(id -> usableIds.contains(id) || hasStoppedRecently(id)).count();
    return usableIds.size() == getMajority() - 1 && availableCount < getMajority();
  }

  private boolean hasStoppedRecently(int voterId) {
    CleanStop stop = stopsByVoter.get(voterId);
    return stop != null && context.getNanos() - stop.nanos() < expiryNanos;
  }

  /** Ends the clean stop of a voter that has started again. */
  void onHello(Hello peer) {
    stopsByVoter.computeIfPresent(
        peer.sender().id(), (_, stop) -> stop.processId() == peer.processId() ? stop : null);
  }

  /** A stopping server refuses, so that two servers never deposit with each other. */
  void onNotice(Member sender, StopNotice notice, boolean stalled) throws IOException {
    stopsByVoter.put(sender.id(), new CleanStop(notice.token(), context.getNanos()));
    Set<Integer> voterIds = context.getConsensus().listVoterIds();
    boolean holdsToken =
        !stopping && context.getLog().holdToken(sender.id(), notice.token(), voterIds);
    boolean stopsVerified = stopping && context.getGate().isVerified();
    context.getNetwork().sendMessage(sender, new StopReply(holdsToken, stopsVerified, stalled));
  }

  void onReply(Member sender, StopReply reply) {
    repliedIds.add(sender.id());
    if (reply.stalled()) {
      stalledIds.add(sender.id());
    }
    if (reply.holdsToken()) {
      holderIds.add(sender.id());
    } else if (reply.stopping()) {
      stopsByVoter.putIfAbsent(sender.id(), new CleanStop(0, context.getNanos()));
    }
  }

  void onWithdrawal(Member sender, WithdrawalRequest request) throws IOException {
    if (context.getLog().removeToken(sender.id(), request.token())) {
      withdrawalsByVoter.put(sender.id(), request);
    }
    // The requester's own expiry ends its withdrawal, so it has run since the token was removed.
    boolean returned = request.equals(withdrawalsByVoter.get(sender.id()));
    context.getNetwork().sendMessage(sender, new WithdrawalReply(returned));
  }
}
