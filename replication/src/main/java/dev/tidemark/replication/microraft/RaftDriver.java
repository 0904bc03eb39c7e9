package dev.tidemark.replication.microraft;

import dev.tidemark.protocol.Invariant;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.microraft.peer.Hello;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.*;
import dev.tidemark.replication.microraft.peer.PeerNetwork;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a MicroRaft node to the network, the disk and the state machine. The library decides
 * elections, log matching, commits and membership. Every event runs to completion on the Raft
 * thread, which owns this class, and ends in {@link #finishEvent}, which starts the resulting I/O.
 */
final class RaftDriver implements RaftContext, PeerNetwork.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);

  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(ScaledClock.TIMEOUT_SECONDS)
          .setLeaderElectionTimeoutMillis(ScaledClock.TIMEOUT_SECONDS * 1000L / 3)
          .setMaxPendingLogEntryCount(4096)
          .setCommitCountToTakeSnapshot(16_384)
          .setAppendEntriesRequestBatchSize(1)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(3600)
          .build();

  private final LogSettings settings;
  private final RaftThread thread;
  private final DurableLog log;
  private final Applier applier;
  private final LogListener listener;
  private final ScaledClock clock;
  private final RejoinGate gate;
  private final PeerNetwork network;
  private final Elections elections;
  private final Acknowledger acknowledger;
  private final RaftNodeImpl node;
  private final RaftState state;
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
      LogListener listener)
      throws IOException {
    this.settings = settings;
    this.thread = thread;
    this.log = log;
    this.applier = applier;
    this.listener = listener;
    // A standalone server has no peer that could verify it, and refuses a damaged log instead.
    verified = log.isVerifiedAtStart() || isStandalone();
    members = settings.initialMembers();
    DiskFence fence = new DiskFence(this, settings.memberId(), thread::fail);
    hello = new Hello(settings.getSelf(), fence.getProcessId(), 0, List.of());
    publishMembers();
    checkOwnAddresses();
    clock = new ScaledClock(settings.electionTimeout(), System::nanoTime);
    gate =
        new RejoinGate(
            settings.memberId(), verified ? PeerMessage.VERIFIED : DiskFence.createNonce());
    network = new PeerNetwork(settings, thread.getLoop(), this);
    elections = new Elections(this, fence, settings.electionTimeout());
    acknowledger = new Acknowledger(this, applier);
    LibraryStore store = new LibraryStore(log, fence, isStandalone(), thread::fail);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(LibraryModels.GROUP_ID)
                .setRestoredState(LibraryModels.restoreState(settings.getSelf(), log))
                .setConfig(CONFIG)
                .setClock(clock)
                .setExecutor(new LibraryExecutor(this, thread, clock, elections))
                .setTransport(new LibraryTransport(this, elections, acknowledger))
                .setStore(store)
                .setStateMachine(store)
                .build();
    state = node.state();
  }

  void start() throws IOException {
    thread.setAfterEvent(this::finishEvent);
    if (!verified) {
      LOG.info("Member {} is unverified until it has rejoined the cluster", settings.memberId());
    }
    node.start().join();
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
  List<Member> getMembers() {
    return members;
  }

  /** Returns the current leadership, or null on any other server. */
  @Nullable Leadership findLeadership() throws IOException {
    if (leadership != null && !leadership.isCurrent()) {
      leadership.close();
      leadership = null;
    }
    if (leadership == null && state.leaderState() != null) {
      leadership = new Leadership(this);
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
      return false;
    }
    if (hello.isRemovedAccordingTo(peer)) {
      thread.fail(new MemberRemovedException(settings.memberId()));
      return false;
    }
    return hello.acceptsPeer(peer);
  }

  @Override
  public void onMessage(Member sender, PeerMessage message) {
    thread.runGuarded(() -> handleMessage(new Endpoint(sender), message));
  }

  private void handleMessage(Endpoint sender, PeerMessage message) throws IOException {
    Leadership leading = findLeadership();
    switch (message) {
      case VoteRequest request -> elections.onRequest(sender, request);
      case VoteReply reply -> elections.onReply(sender, reply);
      case TimeoutNow request -> node.handle(LibraryModels.convertMessage(sender, request));
      case Append append -> {
        checkHistory(sender, append);
        node.handle(LibraryModels.convertMessage(sender, append));
        gate.onAdmission(append.term(), append.admission());
      }
      case Manifest manifest -> handleManifest(sender, manifest);
      case AppendReply reply -> {
        if (leading != null && reply.term() == leading.getTerm()) {
          leading.onReply(sender, reply);
        } else if (leading != null && reply.term() > leading.getTerm()) {
          boolean transferring = state.leadershipTransferState() != null;
          node.handle(LibraryModels.convertMessage(sender, reply));
          // The target's refusal of a heartbeat can overtake its vote request.
          if (transferring) {
            elections.awaitTransfer();
          }
        }
      }
    }
    log.commitThrough(state.commitIndex());
  }

  /**
   * Stops a server whose committed entries contradict the leader's, which only 'trust-disk' or the
   * loss of a majority's disks can cause. The library would acknowledge them unchecked.
   */
  private void checkHistory(Endpoint sender, Append append) throws IOException {
    CommitPoint point = log.getTail().getCommitPoint();
    Batch batch = append.batch();
    boolean contradicts =
        batch.previousIndex() == point.index()
            ? batch.previousTerm() != point.term()
            : batch.previousIndex() < point.index() && batch.previousTerm() > point.term();
    if (contradicts && append.term() >= state.term()) {
      throw new IOException(
          ("The entries committed through index %s contradict the log of the primary, %s. Move"
                  + " this server's data aside and start it empty. To read the commits that only it"
                  + " holds, see 'Recovering diverged commits' in docs/operations.md")
              .formatted(point.index(), sender));
    }
  }

  /** The library sees a manifest only when the state that it stands for is durable. */
  private void handleManifest(Endpoint sender, Manifest manifest) {
    Append heartbeat =
        new Append(
            manifest.term(), manifest.generation(), Admission.NONE, FollowerStream.EMPTY_BATCH);
    node.handle(LibraryModels.convertMessage(sender, heartbeat));
    long index = manifest.point().index();
    if (manifest.term() != state.term() || index <= state.commitIndex()) {
      return;
    }
    if (applier.getStateIndex() >= index
        || node.isSnapshotMatchingLog(index, manifest.point().term())) {
      node.handle(LibraryModels.convertMessage(sender, manifest));
    } else {
      applier.requestCopy(sender.member(), index);
    }
  }

  @Override
  public void onReadComplete() {
    thread.runGuarded(this::finishEvent);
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
    if (Endpoint.forId(memberId).equals(state.leader())) {
      clock.skipTimeout();
    }
  }

  private void finishEvent() throws IOException {
    Invariant.check(node.getStatus() != RaftNodeStatus.TERMINATED, "MicroRaft is running");
    Leadership leading = findLeadership();
    if (leading != null) {
      leading.advanceLog();
    }
    log.commitThrough(state.commitIndex());
    log.submitEntries();
    gate.onDurableMatch(state.term(), acknowledger.getDurableMatch());
    if (gate.isVerified() && !log.isMarkedVerified()) {
      log.markVerified();
      LOG.info("Member {} is verified in term {}", settings.memberId(), state.term());
    }
    if (verified != gate.isVerified()) {
      verified = gate.isVerified();
    }
    if (publishMembers()) {
      network.closeRefusedConnections();
    }
    reportLeader();
    applier.applyThrough(log.getApplicableIndex());
    long consumedIndex = applier.getAppliedIndex();
    if (leading != null) {
      leading.reportChange(members);
      leading.sendUpdates();
      consumedIndex = Math.min(consumedIndex, leading.getConsumedIndex());
    } else {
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
      if (member.id() == self.id() && !member.isSameServer(self)) {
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

  private boolean isStandalone() {
    return settings.kind() == ClusterKind.STANDALONE;
  }

  private void reportLeader() {
    Member leader = findLeader();
    if (!Objects.equals(leader, reportedLeader)
        || (leader != null && state.term() != reportedTerm)) {
      reportedLeader = leader;
      reportedTerm = state.term();
      if (leader != null) {
        elections.onLeaderKnown();
        LOG.info("Member {} leads term {}", leader.id(), reportedTerm);
      }
      listener.onLeaderChanged(reportedTerm, leader);
    }
  }

  /** Prefers the membership's addresses to those that the leader announces. */
  @Nullable Member findLeader() {
    RaftEndpoint endpoint = state.leader();
    if (endpoint == null) {
      return null;
    }
    Member announced = Endpoint.getMember(endpoint);
    for (Member member : members) {
      if (member.id() == announced.id()) {
        return member;
      }
    }
    return announced;
  }

  @Override
  public boolean hasValidMembership() {
    return isStandalone() || state.votingMemberCount() >= ClusterKind.MIN_VOTER_COUNT;
  }

  @Override
  public RaftNodeImpl getNode() {
    return node;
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
  public long getHeartbeatNanos() {
    return clock.toRealNanos(500, TimeUnit.MILLISECONDS);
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
