package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage;
import dev.tidemark.replication.microraft.peer.PeerMessage.Admission;
import dev.tidemark.replication.microraft.peer.PeerMessage.Append;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.Entry;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A bare MicroRaft node, member 0, whose messages, tasks and clock a test controls. */
final class LibraryNode implements RaftNodeExecutor, Transport, StateMachine {
  static final RaftConfig CONFIG =
      RaftConfig.newBuilder().setAppendEntriesRequestBatchSize(1).build();

  record Sent(int targetId, RaftMessage message) {}

  final RaftNodeImpl node;
  final List<Sent> sent = new ArrayList<>();
  final List<Runnable> submitted = new ArrayList<>();
  final List<Runnable> scheduled = new ArrayList<>();
  final List<Long> electionTimeoutsMillis = new ArrayList<>();

  /** The calls of the store and the transport, in order. */
  final List<String> calls = new ArrayList<>();

  private long nowMillis = 1_000_000;

  LibraryNode(int voterCount, int replicaCount) {
    List<Member> members = createMembers(voterCount, replicaCount);
    InstantSource time = () -> Instant.ofEpochMilli(nowMillis);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(LibraryModels.GROUP_ID)
                .setLocalEndpoint(Endpoint.forId(0))
                .setInitialGroupMembers(Endpoint.listAll(members), Endpoint.listVoters(members))
                .setConfig(CONFIG)
                .setClock(time.withZone(ZoneOffset.UTC))
                .setRandom(new Random(0))
                .setExecutor(this)
                .setTransport(this)
                .setStore(new RecordingStore())
                .setStateMachine(this)
                .build();
    node.start().join();
  }

  static List<Member> createMembers(int voterCount, int replicaCount) {
    return IntStream.range(0, voterCount + replicaCount)
        .mapToObj(id -> new Member(id, "", "", id < voterCount))
        .toList();
  }

  void receive(int senderId, PeerMessage message) {
    node.handle(LibraryModels.convertMessage(Endpoint.forId(senderId), message));
  }

  void receiveBatch(int term, Batch batch) {
    receive(1, new Append(term, 0, 0, false, Admission.NONE, batch));
  }

  /**
   * Receives {@code count} entries of term 1 from member 1, of which {@code commitIndex} are
   * committed.
   */
  void receiveEntries(int count, long commitIndex) {
    receiveBatch(
        1,
        new Batch(
            0,
            0,
            commitIndex,
            IntStream.rangeClosed(1, count)
                .mapToObj(index -> new Entry(index, 1, Entry.Kind.COMMAND, new byte[0]))
                .toList()));
  }

  void receiveAcknowledgment(int senderId, long index) {
    receive(
        senderId, new AppendReply(node.state().term(), 0, true, index, 0, 0, 0, 0, Health.GOOD));
  }

  void becomeCandidate() {
    passLeaderTimeout();
    runScheduled(HeartbeatTask.class);
    receiveGrants(node.state().term() + 1, true);
  }

  void becomeLeader() {
    becomeCandidate();
    receiveGrants(node.state().term(), false);
  }

  private void receiveGrants(int term, boolean preVote) {
    for (int id = 1; id < node.state().votingMemberCount(); id++) {
      receive(id, new VoteReply(term, preVote, true, 0, 0, false, 0));
    }
  }

  void passLeaderTimeout() {
    nowMillis += TimeUnit.SECONDS.toMillis(CONFIG.getLeaderHeartbeatTimeoutSecs()) + 1;
  }

  void runScheduled(Class<?> taskType) {
    runTasks(scheduled, taskType);
  }

  void runSubmitted(Class<?> taskType) {
    runTasks(submitted, taskType);
  }

  private static void runTasks(List<Runnable> tasks, Class<?> taskType) {
    List<Runnable> due = tasks.stream().filter(taskType::isInstance).toList();
    assertThat(due).as("tasks of %s", taskType).isNotEmpty();
    tasks.removeAll(due);
    due.forEach(Runnable::run);
  }

  <T> List<T> listSent(int targetId, Class<T> type) {
    return sent.stream()
        .filter(each -> each.targetId() == targetId)
        .map(Sent::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void submit(Runnable task) {
    submitted.add(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    scheduled.add(task);
    if (task instanceof LeaderElectionTimeoutTask) {
      electionTimeoutsMillis.add(unit.toMillis(delay));
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    calls.add("send");
    sent.add(new Sent(Endpoint.getMember(target).id(), message));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    return index;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(index);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    calls.add("installSnapshot");
  }

  @Override
  public Object getNewTermOperation() {
    return LibraryModels.Operation.createBarrier();
  }

  private final class RecordingStore implements RaftStore {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
      calls.add(state.getVotedFor() == null ? "term" : "vote");
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      calls.add("append");
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
      calls.add("truncate");
    }

    @Override
    public void flush() {
      calls.add("flush");
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}
  }
}
