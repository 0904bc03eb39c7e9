package dev.tidemark.replication.microraft;

import dev.tidemark.base.Invariant;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.DivergedLogException;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.microraft.peer.DepositMessage;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopNotice;
import dev.tidemark.replication.microraft.peer.DepositMessage.StopReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WithdrawalRequest;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessReply;
import dev.tidemark.replication.microraft.peer.DepositMessage.WitnessRequest;
import dev.tidemark.replication.microraft.peer.Hello;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.*;
import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import dev.tidemark.replication.microraft.peer.PeerNetwork;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.StateFile.DiskStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the {@link Consensus} to the network, the disk and the state machine. Every event runs
 * to completion on the Raft thread, which owns this class, and ends in {@link #finishEvent}, which
 * starts the resulting I/O.
 */
final class RaftDriver implements RaftContext, PeerNetwork.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);

  private final LogSettings settings;
  private final RaftThread thread;
  private final DurableLog log;
  private final Applier applier;
  private final LogListener listener;
  private final ScaledClock clock;
  private final RejoinGate gate;
  private final DiskFence fence;
  private final PeerNetwork network;

  /** Null on a standalone server, which no peer could verify again. */
  private final @Nullable MarkerExpiry markerExpiry;

  private final WitnessSearch witnessSearch;
  private final MarkerDeposit deposit;
  private final MarkerWithdrawal withdrawal;
  private final Handover handover;
  private final Elections elections;
  private final Acknowledger acknowledger;
  private final FollowerCommit followerCommit = new FollowerCommit(this);
  private final Consensus consensus;
  private final LongSupplier nanoClock;
  private final RandomGenerator random;
  private @Nullable Leadership leadership;
  private @Nullable Member reportedLeader;
  private int reportedTerm;
  private volatile boolean verified;
  private volatile List<Member> members;
  private Hello hello;

  RaftDriver(
      LogSettings settings,
      RaftThread thread,
      DurableLog log,
      Applier applier,
      LogListener listener,
      ReplicationEnvironment environment)
      throws IOException {
    nanoClock = environment.raftScheduler()::getNanos;
    random = environment.log().random();
    this.settings = settings;
    this.thread = thread;
    this.log = log;
    this.applier = applier;
    this.listener = listener;
    // A standalone server has no peer that could verify it, and refuses a damaged log instead.
    verified = log.isVerifiedAtStart() || isStandalone();
    members = settings.initialMembers();
    fence = new DiskFence(this, settings.memberId());
    hello = new Hello(settings.getSelf(), fence.getProcessId(), 0, List.of());
    publishMembers();
    checkOwnAddresses();
    clock = new ScaledClock(settings.electionTimeout(), nanoClock);
    gate =
        new RejoinGate(
            settings.memberId(),
            verified ? PeerMessage.VERIFIED : fence.createNonce(),
            voterId -> PendingPromotion.excludesVoter(this, voterId));
    network = new PeerNetwork(settings, environment.transport(), environment.raftScheduler(), this);
    handover = new Handover(this, applier, listener, settings.memberId());
    elections =
        new Elections(
            this,
            settings.memberId(),
            fence,
            applier::getInitialPosition,
            settings.electionTimeout());
    witnessSearch = new WitnessSearch(this, settings.memberId());
    markerExpiry =
        isStandalone()
            ? null
            : new MarkerExpiry(this, fence, witnessSearch, settings, environment.log().hostClock());
    verified = gate.isVerified() && (markerExpiry == null || !markerExpiry.hasExpired());
    deposit = new MarkerDeposit(this, thread, settings, fence.getProcessId());
    withdrawal = new MarkerWithdrawal(this, settings.memberId(), fence.getProcessId());
    acknowledger = new Acknowledger(this, applier);
    LibraryStore store = new LibraryStore(this, fence, isStandalone());
    consensus = new MicroRaftConsensus(this, settings, clock, elections, acknowledger, store);
  }

  void start() throws IOException {
    thread.setAfterEvent(this::finishEvent);
    if (!verified) {
      LOG.info("Member {} is unverified until it has rejoined the cluster", settings.memberId());
    }
    withdrawal.start();
    if (markerExpiry != null) {
      markerExpiry.startRenewals();
    }
  }

  /** See {@link MarkerDeposit#prepareShutdown}. */
  void prepareShutdown(Runnable onReady) {
    if (isStandalone()) {
      onReady.run();
    } else {
      deposit.prepareShutdown(onReady);
    }
  }

  private void checkForPause() throws IOException {
    if (markerExpiry != null) {
      markerExpiry.checkForPause();
    }
  }

  /** Releases the files of the streams, after the Raft thread has stopped. */
  void close() throws IOException {
    if (leadership != null) {
      leadership.close();
    }
  }

  /** Thread-safe. */
  boolean isVerified() {
    return verified;
  }

  /** Thread-safe. */
  boolean isDegraded() {
    return handover.isDegraded();
  }

  /** Thread-safe. */
  List<Member> getMembers() {
    return members;
  }

  /** Returns the current leadership, or null on any other server. */
  @Nullable Leadership findLeadership() throws IOException {
    if (leadership != null && !leadership.isCurrent()) {
      leadership.close();
      leadership = null;
    }
    if (leadership == null && consensus.getRole() == Consensus.Role.LEADER) {
      leadership = new Leadership(this, settings.memberId());
    }
    return leadership;
  }

  @Override
  public Hello getHello() {
    return hello;
  }

  @Override
  public boolean acceptsPeer(Hello peer) {
    if (isStandalone()) {
      // Release 0.1 let a single voter grow into a cluster with the same ID.
      if (peer.membersIndex() > log.getTail().getCommitPoint().membersIndex()
          && peer.members().stream().anyMatch(settings.getSelf()::isSameServer)) {
        thread.fail(
            new IOException(
                "This standalone server's disk is older than its cluster, in which it now has peers. Move its data aside, list the current [[members]] and start it empty"));
      }
      return false;
    }
    if (hello.isRemovedAccordingTo(peer) && !isJoining()) {
      thread.fail(new MemberRemovedException(settings.memberId()));
      return false;
    }
    deposit.onHello(peer);
    if (peer.membersIndex() > hello.membersIndex()) {
      withdrawal.onNewerMembership(peer.members());
    }
    return hello.acceptsPeer(peer);
  }

  @Override
  public long getVoteTimeoutNanos() {
    return elections.getTimeoutNanos();
  }

  @Override
  public void onMessage(Member sender, PeerMessage message) {
    thread.runGuarded(() -> handleMessage(sender, message));
  }

  private void handleMessage(Member sender, PeerMessage message) throws IOException {
    checkForPause();
    if (withdrawal.isPending() && !(message instanceof DepositMessage)) {
      if (message instanceof Append || message instanceof Manifest) {
        withdrawal.onLeaderContact();
      }
      return;
    }
    if (!witnessSearch.admitMessage(message)) {
      return;
    }
    Leadership leading = findLeadership();
    switch (message) {
      case WitnessRequest request -> witnessSearch.onRequest(sender, request);
      case WitnessReply reply -> witnessSearch.onReply(sender, reply);
      case StopNotice notice -> deposit.onNotice(sender, notice, isStalled());
      case StopReply reply -> deposit.onReply(sender, reply);
      case WithdrawalRequest request -> deposit.onWithdrawal(sender, request);
      case WithdrawalReply reply -> withdrawal.onReply(sender, reply);
      case VoteRequest request -> elections.onRequest(sender, request);
      case VoteReply reply -> elections.onReply(sender, reply);
      case TimeoutNow request -> elections.onTimeoutNow(sender, request);
      case Append append -> {
        checkHistory(append);
        acknowledger.recordSerial(append);
        if (append.degraded()) {
          handover.markDegraded();
        }
        long lastIndex = log.getTail().getLastIndex();
        fence.checkAppend(append.unanimousIndex(), lastIndex);
        consensus.handleMessage(sender, append);
        // The entries may include this member's promotion. They are not yet written or
        // acknowledged.
        fence.checkAppend(append.unanimousIndex(), lastIndex);
        gate.onAdmission(append.term(), append.admission());
        followerCommit.recordAppend(append);
        if (append.unanimousIndex() <= consensus.getCommitIndex()) {
          log.recordUnanimousIndex(append.unanimousIndex());
        }
      }
      case Manifest manifest -> handleManifest(sender, manifest);
      case AppendReply reply -> {
        if (leading != null && reply.term() == leading.getTerm()) {
          leading.onReply(sender, reply);
        } else if (leading != null && reply.term() > leading.getTerm()) {
          boolean transferring = leading.isTransferring();
          consensus.handleMessage(sender, reply);
          // The target's refusal of a heartbeat can overtake its vote request.
          if (transferring) {
            elections.awaitTransfer();
          }
        }
      }
    }
    witnessSearch.checkForCandidacy();
    log.commitThrough(consensus.getCommitIndex());
  }

  /** Returns whether this server cannot acknowledge entries, or is about to stop doing so. */
  private boolean isStalled() {
    return applier.isAwaitingCopy()
        || acknowledger.isApplierOverloaded()
        || handover.isWriteOverdue()
        || !listener.hasDiskSpace();
  }

  /**
   * Stops a server whose committed entries contradict the leader's, which only 'trust-disk' or the
   * loss of a majority's disks can cause. The library would acknowledge them unchecked.
   */
  private void checkHistory(Append append) throws IOException {
    CommitPoint point = log.getTail().getCommitPoint();
    // The state may be ahead of the log: entries are applied before they are durable, or copied.
    LogPosition statePosition = applier.getInitialPosition();
    if (statePosition.term() > consensus.getTerm()) {
      // A leader of an earlier term is deposed, and its uncommitted entries may differ.
      consensus.stepDown(Math.toIntExact(statePosition.term()));
    }
    for (LogPosition committed :
        List.of(new LogPosition(point.term(), point.index()), statePosition)) {
      if (append.term() >= consensus.getTerm() && append.batch().contradictsEntry(committed)) {
        throw new DivergedLogException(committed.index());
      }
    }
  }

  /** The library sees a manifest only when the state that it stands for is durable. */
  private void handleManifest(Member sender, Manifest manifest) {
    Append heartbeat =
        new Append(
            manifest.term(),
            manifest.generation(),
            0,
            false,
            Admission.NONE,
            FollowerStream.EMPTY_BATCH);
    consensus.handleMessage(sender, heartbeat);
    long index = manifest.point().index();
    if (manifest.term() != consensus.getTerm() || index <= consensus.getCommitIndex()) {
      return;
    }
    if (applier.getStateIndex() >= index || consensus.hasEntry(index, manifest.point().term())) {
      consensus.handleMessage(sender, manifest);
    } else {
      applier.requestCopy(sender, index);
    }
  }

  @Override
  public void onPartialRequest(Member sender) {
    thread.runGuarded(
        () -> {
          Append heartbeat = acknowledger.findImpliedHeartbeat(sender);
          if (heartbeat != null) {
            consensus.handleMessage(sender, heartbeat);
          }
        });
  }

  @Override
  public void onReadComplete() {
    thread.runGuarded(this::finishEvent);
  }

  @Override
  public void onNewProcess(int memberId) {
    if (leadership != null) {
      leadership.onNewProcess(memberId);
    }
  }

  @Override
  public void onConnected(int memberId) {
    if (leadership != null) {
      leadership.onConnected(memberId);
    }
  }

  /** A closed connection usually means that the leader's process has ended: do not wait. */
  @Override
  public void onRequesterLost(int memberId) {
    Member leader = consensus.findLeader();
    if (leader != null && leader.id() == memberId) {
      consensus.reportLeaderLost();
    }
  }

  private void finishEvent() throws IOException {
    Invariant.check(consensus.isRunning(), "MicroRaft is running");
    checkForPause();
    Leadership leading = findLeadership();
    if (leading != null) {
      leading.advanceLog();
    }
    log.commitThrough(consensus.getCommitIndex());
    log.submitEntries();
    // Without its store, this server's log preserves no commit. It waits for the copy, unless the
    // cluster cannot commit without it: the copy's source may need a commit to apply its own log.
    if (!(gate.isAdmissionCommitted(consensus.getCommitIndex()) && applier.needsCopy())) {
      gate.onDurableMatch(consensus.getTerm(), acknowledger.getDurableMatch());
    }
    if (gate.isVerified() && !log.isMarkedVerified()) {
      log.markVerified();
      LOG.info("Member {} is verified in term {}", settings.memberId(), consensus.getTerm());
    }
    if (verified != gate.isVerified()) {
      verified = gate.isVerified();
    }
    if (leading == null && !witnessSearch.isPending() && !acknowledger.isApplierOverloaded()) {
      followerCommit.commitThrough(acknowledger.getDurableMatch());
    }
    if (publishMembers()) {
      network.closeRefusedConnections();
    }
    reportLeader();
    applier.applyThrough(log.getApplicableIndex());
    handover.recordProgress();
    long consumedIndex = applier.getAppliedIndex();
    if (leading != null) {
      leading.reportChange(members);
      leading.sendUpdates();
      consumedIndex = Math.min(consumedIndex, leading.getConsumedIndex());
    } else if (!witnessSearch.isPending()) {
      // The leader would log the nonce of a search, and that entry would fence this server.
      acknowledger.sendAcknowledgment();
    }
    if (!thread.isStopped()) {
      network.flush();
    }
    log.evictEntries(consumedIndex);
  }

  /** Returns whether the membership has changed. That of a standalone server is its settings. */
  private boolean publishMembers() {
    CommitPoint committed = log.getTail().getCommitPoint();
    if (isStandalone() || committed.membersIndex() == hello.membersIndex()) {
      return false;
    }
    members = committed.members();
    hello = new Hello(settings.getSelf(), hello.processId(), committed.membersIndex(), members);
    return true;
  }

  /** Refuses a copy of a member's directory that is configured for another address. */
  private void checkOwnAddresses() throws IOException {
    Member self = settings.getSelf();
    for (Member member : members) {
      if (member.id() == self.id() && !member.isSameServer(self) && !isJoining()) {
        throw new IOException(
            ("Member %s has the addresses %s and %s in its cluster, but %s and %s in its"
                    + " configuration. A member cannot move or be cloned; use 'tidemark member add'"
                    + " and 'tidemark member replace'")
                .formatted(
                    self.id(),
                    member.clientAddress(),
                    member.peerAddress(),
                    self.clientAddress(),
                    self.peerAddress()));
      }
    }
  }

  /** A joining server may be replaying the membership of a former server that had its ID. */
  private boolean isJoining() {
    return log.getStateFile().getDiskStatus() == DiskStatus.JOINING;
  }

  private boolean isStandalone() {
    return settings.kind() == ClusterKind.STANDALONE;
  }

  /**
   * A leader that needs a copy replicates its log and hands over, but does not act as the primary:
   * it would decide from a state that is not the log's.
   */
  private void reportLeader() {
    Member leader = findLeader();
    if (leadership != null && applier.isStateOutdated()) {
      elections.onLeaderKnown();
      leader = null;
    }
    if (!Objects.equals(leader, reportedLeader)
        || (leader != null && consensus.getTerm() != reportedTerm)) {
      reportedLeader = leader;
      reportedTerm = consensus.getTerm();
      if (leader != null) {
        elections.onLeaderKnown();
        LOG.info("Member {} leads term {}", leader.id(), reportedTerm);
      }
      listener.onLeaderChanged(reportedTerm, leader);
    }
  }

  /** Prefers the membership's addresses to those that the leader announces. */
  @Nullable Member findLeader() {
    Member announced = consensus.findLeader();
    if (announced == null) {
      return null;
    }
    for (Member member : members) {
      if (member.id() == announced.id()) {
        return member;
      }
    }
    return announced;
  }

  @Override
  public boolean hasValidMembership() {
    return isStandalone() || consensus.listVoterIds().size() >= ClusterKind.MIN_VOTER_COUNT;
  }

  /** Runs once per election timeout. */
  void checkHealth() throws IOException {
    Leadership leading = findLeadership();
    if (leading != null) {
      leading.checkPromotionQuorum();
    }
    handover.checkHealth(findLeadership());
    if (consensus.findLeader() == null && !consensus.isVoter(settings.memberId())) {
      // It sends no vote requests, so only the hellos of these connections can show its removal.
      consensus.listPeers().forEach(network::ensureConnection);
    }
  }

  @Override
  public Health getHealth() {
    return handover.getHealth();
  }

  @Override
  public Consensus getConsensus() {
    return consensus;
  }

  @Override
  public long getNanos() {
    return nanoClock.getAsLong();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(IoTask task, long delayNanos) {
    thread.schedule(task, delayNanos);
  }

  @Override
  public DurableLog getLog() {
    return log;
  }

  @Override
  public PeerNetwork getNetwork() {
    return network;
  }

  @Override
  public RejoinGate getGate() {
    return gate;
  }

  @Override
  public long getElectionTimeoutNanos() {
    return settings.electionTimeout().toNanos();
  }

  @Override
  public long getHeartbeatNanos() {
    return clock.toRealNanos(500, TimeUnit.MILLISECONDS);
  }

  @Override
  public void runOrFail(IoTask task) {
    try {
      task.run();
    } catch (IOException | RuntimeException | Error e) {
      thread.fail(e);
      throw new IllegalStateException("The log has failed", e);
    }
  }

  @Override
  public void runOnRaftThread(IoTask task) {
    thread.execute(task);
  }

  @Override
  public void runInBackground(IoTask task) {
    thread.executeInBackground(task);
  }
}
