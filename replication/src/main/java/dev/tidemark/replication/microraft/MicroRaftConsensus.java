package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.MemberCodec;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@link Consensus} on MicroRaft, and the only class that uses the library's {@code impl} packages.
 * The library calls back through {@link LibraryStore} and {@link LibraryTransport}.
 */
final class MicroRaftConsensus implements Consensus {
  static final RaftModelFactory MODEL_FACTORY = new DefaultRaftModelFactory();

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

  private final RaftContext context;
  private final Elections elections;
  private final ScaledClock clock;
  private final int selfId;
  private final RaftNodeImpl node;
  private final RaftState state;

  /** The highest index that each voter has acknowledged in {@link #matchTerm}, and that counts. */
  private final Map<Integer, Long> matchIndexes = new HashMap<>();

  private int matchTerm;

  MicroRaftConsensus(
      RaftContext context,
      LogSettings settings,
      ScaledClock clock,
      Elections elections,
      Acknowledger acknowledger,
      LibraryStore store) {
    this.context = context;
    this.elections = elections;
    this.clock = clock;
    selfId = settings.memberId();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(LibraryModels.GROUP_ID)
                .setRestoredState(LibraryModels.restoreState(settings.getSelf(), context.getLog()))
                .setConfig(CONFIG)
                .setClock(clock)
                .setRandom(Random.from(context.getRandom()))
                .setExecutor(new TaskExecutor())
                .setTransport(
                    new LibraryTransport(context, elections, acknowledger, this::skipEntries))
                .setStore(store)
                .setStateMachine(store)
                .build();
    state = node.state();
  }

  @Override
  public void start() {
    node.start().join();
  }

  @Override
  public void handleMessage(Member sender, PeerMessage message) {
    node.handle(LibraryModels.convertMessage(new Endpoint(sender), message));
  }

  @Override
  public void countVote(int voterId, PeerMessage.VoteReply reply) {
    node.handle(LibraryModels.convertMessage(Endpoint.forId(voterId), reply));
  }

  @Override
  public boolean tryAppend(Entry.Kind kind, byte[] payload) {
    Object operation =
        kind == Entry.Kind.MEMBERS
            ? LibraryModels.createMembersOperation(
                MemberCodec.readMembers(Unpooled.wrappedBuffer(payload)))
            : new LibraryModels.Operation(kind, payload);
    if (!state.log().checkAvailableCapacity(1) || !node.canReplicateNewOperation(operation)) {
      return false;
    }
    CompletableFuture<?> result = node.replicate(operation);
    if (result.isCompletedExceptionally()) {
      throw new IllegalStateException("MicroRaft refused an entry", result.exceptionNow());
    }
    if (kind == Entry.Kind.MEMBERS) {
      matchIndexes.keySet().retainAll(listVoterIds());
    }
    return true;
  }

  /** A heartbeat with that commit index would also postpone the election after a leader's end. */
  @Override
  public void advanceCommitIndex(long index) {
    state.commitIndex(index);
    node.applyLogEntries();
  }

  @Override
  public void reportMatch(int memberId, long index) {
    if (matchTerm != state.term()) {
      matchTerm = state.term();
      matchIndexes.clear();
    }
    if (memberId != selfId && index > state.commitIndex()) {
      matchIndexes.merge(memberId, index, Math::max);
      passOnMatches();
    } else if (memberId == selfId && index > state.leaderState().flushedLogIndex()) {
      state.leaderState().flushedLogIndex(index);
      passOnMatches();
      node.tryAdvanceCommitIndex();
    }
  }

  @Override
  public void discardMatches() {
    matchIndexes.clear();
  }

  /**
   * Passes on the acknowledgments, as far as a majority has made them. Of an even number of voters,
   * the library would commit on half, which need not overlap the electors of a server that holds an
   * uncommitted membership change (journal/assumptions.md).
   */
  private void passOnMatches() {
    LeaderState leaderState = state.leaderState();
    long maxIndex = state.votingMemberCount() % 2 == 0 ? findMajorityIndex() : Long.MAX_VALUE;
    for (RaftEndpoint voter : state.remoteVotingMembers()) {
      long index = Math.min(getMatchIndex(voter), maxIndex);
      if (index > Math.max(state.commitIndex(), leaderState.getFollowerState(voter).matchIndex())) {
        AppendReply match =
            new AppendReply(
                matchTerm, 0, true, index, 0, 0, PeerMessage.VERIFIED, 0, PeerMessage.Health.GOOD);
        node.handle(LibraryModels.convertMessage((Endpoint) voter, match));
      }
    }
  }

  private long findMajorityIndex() {
    long[] indexes =
        state.votingMembers().stream().mapToLong(this::getMatchIndex).sorted().toArray();
    return indexes[indexes.length - state.leaderElectionQuorumSize()];
  }

  private long getMatchIndex(RaftEndpoint voter) {
    return voter.equals(state.localEndpoint())
        ? state.leaderState().flushedLogIndex()
        : matchIndexes.getOrDefault(Endpoint.getMember(voter).id(), 0L);
  }

  /**
   * A {@link FollowerStream} sends the entries. The library's position stays at the end of its log,
   * whose start it mishandles in the first snapshot after a restart.
   */
  private void skipEntries(RaftEndpoint follower) {
    state.leaderState().getFollowerState(follower).nextIndex(getLastIndex() + 1);
  }

  @Override
  public void reportContact(int memberId) {
    state
        .leaderState()
        .getFollowerState(Endpoint.forId(memberId))
        .responseReceived(0, clock.millis());
  }

  @Override
  public void reportLeaderLost() {
    clock.skipTimeout();
  }

  @Override
  public void stepDown(int term) {
    node.toFollower(term);
  }

  @Override
  public void startPreVote() {
    node.runPreVote();
  }

  @Override
  public boolean isRunning() {
    return node.getStatus() != RaftNodeStatus.TERMINATED;
  }

  @Override
  public Role getRole() {
    return switch (state.role()) {
      case LEADER -> Role.LEADER;
      case CANDIDATE -> Role.CANDIDATE;
      case FOLLOWER, LEARNER ->
          state.preCandidateState() == null ? Role.FOLLOWER : Role.PRE_CANDIDATE;
    };
  }

  @Override
  public int getTerm() {
    return state.term();
  }

  @Override
  public @Nullable Member findLeader() {
    RaftEndpoint leader = state.leader();
    return leader == null ? null : Endpoint.getMember(leader);
  }

  @Override
  public @Nullable Integer findVotedId() {
    RaftEndpoint voted = state.votedEndpoint();
    return voted == null ? null : Endpoint.getMember(voted).id();
  }

  @Override
  public long getCommitIndex() {
    return state.commitIndex();
  }

  @Override
  public long getLastIndex() {
    return state.log().lastLogOrSnapshotIndex();
  }

  @Override
  public boolean hasEntry(long index, int term) {
    return node.isSnapshotMatchingLog(index, term);
  }

  @Override
  public long getMembersIndex() {
    return state.effectiveGroupMembers().getLogIndex();
  }

  @Override
  public List<Member> listPeers() {
    return state.remoteMembers().stream()
        .filter(endpoint -> !endpoint.equals(Endpoint.PLACEHOLDER))
        .map(Endpoint::getMember)
        .toList();
  }

  @Override
  public Set<Integer> listVoterIds() {
    return state.votingMembers().stream()
        .map(endpoint -> Endpoint.getMember(endpoint).id())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public int getVoterCount() {
    return state.votingMemberCount();
  }

  @Override
  public boolean isMember(int memberId) {
    return state.isKnownMember(Endpoint.forId(memberId));
  }

  @Override
  public boolean isVoter(int memberId) {
    return state.isVotingMember(Endpoint.forId(memberId));
  }

  /** Runs the library's tasks in scaled time on the Raft thread. */
  private final class TaskExecutor implements RaftNodeExecutor {
    /** Only the node's API calls this, which the Raft thread uses between the library's tasks. */
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    /** A flush task would count entries that are not yet durable; see {@link Leadership}. */
    @Override
    public void submit(Runnable task) {
      if (!(task instanceof FlushTask)) {
        context.runOnRaftThread(task::run);
      }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      int term = state.term();
      if (task instanceof LeaderElectionTimeoutTask) {
        scheduleCandidacyTimeout(term);
      } else if (task instanceof HeartbeatTask) {
        scheduleWithJitter(() -> runHeartbeat(task, delay, unit), clock.toRealNanos(delay, unit));
      } else {
        scheduleWithJitter(task::run, clock.toRealNanos(delay, unit));
      }
    }

    private void scheduleCandidacyTimeout(int term) {
      scheduleWithJitter(
          () -> {
            if (elections.isAwaitingTransfer()) {
              scheduleCandidacyTimeout(term);
            } else {
              elections.onCandidacyTimeout(term);
            }
          },
          elections.getTimeoutNanos());
    }

    /**
     * A server that is catching up knows only an old membership. The library would drop a leader
     * that is not in it, and elect this server if it was then the only voter.
     */
    private void runHeartbeat(Runnable task, long delay, TimeUnit unit) {
      stepDownWithoutMajority();
      boolean followsLeader =
          state.leaderState() == null
              && state.leader() != null
              && !node.isLeaderHeartbeatTimeoutElapsed();
      if (followsLeader || !context.hasValidMembership()) {
        schedule(task, delay, unit);
      } else {
        task.run();
      }
    }

    /** The library keeps a leader that reaches half of the voters, which cannot commit. */
    private void stepDownWithoutMajority() {
      LeaderState leaderState = state.leaderState();
      if (leaderState != null) {
        long nowMillis = clock.millis();
        long majorityMillis =
            leaderState.quorumResponseTimestamp(state.leaderElectionQuorumSize(), nowMillis);
        if (nowMillis - majorityMillis >= TimeUnit.SECONDS.toMillis(ScaledClock.TIMEOUT_SECONDS)) {
          node.toFollower(state.term());
        }
      }
    }

    /** The library's own jitter is too small in scaled time to prevent split votes. */
    private void scheduleWithJitter(IoTask task, long delayNanos) {
      context.schedule(task, (long) (delayNanos * context.getRandom().nextDouble(0.5, 1.5)));
    }
  }
}
