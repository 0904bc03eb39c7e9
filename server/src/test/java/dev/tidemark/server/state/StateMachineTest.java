package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StateMachineTest {
  private static final UUID DATABASE_ID = new UUID(0, 1);
  private static final UUID FIRST_EPOCH = new UUID(1, 1);
  private static final ReplicatedState EMPTY = ReplicatedState.createEmpty(DATABASE_ID);

  private ObjectStore store = TestStores.openStore();
  private final ChangeLog changeLog = TestStores.openChangeLog(0);
  private CommitEvaluator evaluator = new MapEvaluator(new NodeCachingStore(store));
  private StateMachine machine = open(EMPTY);
  private long lastIndex;

  @Test
  void rejectsEntriesAfterAGapInTheSequence() {
    apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 0));
    apply(1, 2, createCommit(12));
    assertThat(store.getLastTid()).isZero();
  }

  @Test
  void replayAfterACheckpointSkipsWhatIsStored() {
    apply(
        1,
        0,
        new Command.StartEpoch(10, FIRST_EPOCH, 0),
        new Command.Fence(new CommitId(10, 1, 13)));
    apply(1, 1, new Command.Tick(1000, 0, 0));
    byte[] checkpoint = CheckpointCodec.encode(machine.getCheckpointableState());
    apply(1, 2, createCommit(11), createCommit(12), createCommit(13));
    // A crash has left the store with the first commit only.
    Mutation.WholeVersion first = new Put(0, store.load(0, 11).envelope());
    store = TestStores.openStore();
    store.apply(11, List.of(first));

    machine = open(CheckpointCodec.decode(checkpoint));
    assertThat(CheckpointCodec.encode(machine.getState())).isEqualTo(checkpoint);
    apply(1, 2, createCommit(11), createCommit(12), createCommit(13));
    assertThat(store.getLastTid()).isEqualTo(12);
    assertThat(machine.getTail().getLastTid()).isEqualTo(12);
  }

  @Test
  void stopsWhenTheStoreHoldsACommitThatTheLogLacks() {
    apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 0), createCommit(11));
    machine = open(EMPTY);
    assertThatThrownBy(() -> apply(2, 0, new Command.StartEpoch(20, FIRST_EPOCH, 0)))
        .hasMessageContaining("prefix of the log");
  }

  @Test
  void stopsWhenTheLogBuildsOnARestoredStateThatItLacks() {
    assertThatThrownBy(() -> apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 5)))
        .hasMessageContaining("initial state");
  }

  @Test
  void takesNoCheckpointInsideAStagedCommit() {
    apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 0));
    apply(1, 1, new Command.Stage(new byte[3]));
    assertThat(machine.getCheckpointableState().getPosition().index()).isEqualTo(1);
    apply(2, 0, new Command.StartEpoch(20, new UUID(2, 2), 0));
    assertThat(machine.getCheckpointableState().getPosition().index()).isEqualTo(3);
  }

  @Test
  void cacheIsValidOnlyWithinItsEpoch() {
    apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 0), createCommit(11));
    apply(2, 0, new Command.StartEpoch(20, new UUID(2, 2), 0));
    ReplicatedState state = machine.getState();
    assertThat(state.verifyCache(new HistoryPosition(DATABASE_ID, FIRST_EPOCH, 11)))
        .isEqualTo(Verdict.RESUME);
    assertThat(
            List.of(
                new HistoryPosition(DATABASE_ID, FIRST_EPOCH, 12),
                new HistoryPosition(DATABASE_ID, FIRST_EPOCH, 20),
                new HistoryPosition(DATABASE_ID, new UUID(2, 2), 21),
                new HistoryPosition(DATABASE_ID, new UUID(3, 3), 11),
                new HistoryPosition(new UUID(0, 2), FIRST_EPOCH, 11)))
        .allMatch(position -> state.verifyCache(position) == Verdict.DIVERGED);
  }

  @Test
  void refusesADamagedCheckpoint() {
    byte[] checkpoint = CheckpointCodec.encode(EMPTY);
    checkpoint[40] ^= 1;
    assertThatThrownBy(() -> CheckpointCodec.decode(checkpoint))
        .isInstanceOf(DamagedRecordException.class);
  }

  @Test
  void storesTheRecordsOfInlineAndStagedCommits() {
    CommitRecord staged = CommitRecord.EMPTY.withAddedReferences(new long[] {0, 5, 1L << 39});
    CommitTime time = new CommitTime(1234, 5678);
    byte[] part = new WritesEncoder(List.of(new Delete(0)), staged).encodePart(1000);
    apply(
        1,
        0,
        new Command.StartEpoch(10, FIRST_EPOCH, 0),
        createCommit(11),
        new Command.Stage(part),
        new Command.CommitStaged(12, new CommitId(10, 1, 12), CommitRecord.EMPTY.withTime(time)));

    List<ChangeLog.Commit> commits = readCommits();
    assertThat(commits).hasSize(2);
    assertThat(commits.getFirst().record().getLabel()).isEqualTo("commit 11");
    assertThat(commits.getLast().record().getAddedReferences()).containsExactly(0, 5, 1L << 39);
    assertThat(commits.getLast().record().getTime()).isEqualTo(time);
  }

  @Test
  void appliesVersion1EntriesWithEmptyRecords() {
    apply(1, 0, new Command.StartEpoch(10, FIRST_EPOCH, 0));
    String commitId = "000000000000000a" + "0000000000000001" + "0000000000000002";
    String deleteOfOid7 = "00000001" + "0000000000000007" + "ffffffff";
    String entry =
        "01"
            + "0000000000000001"
            + "0000000000000001"
            + ("02" + "000000000000000b" + commitId + deleteOfOid7)
            + ("03" + "00000010" + deleteOfOid7)
            + ("04" + "000000000000000c" + commitId);
    machine.apply(new LogPosition(1, 2), HexFormat.of().parseHex(entry));

    assertThat(store.getCurrentTid(7)).isEqualTo(-12);
    assertThat(readCommits())
        .extracting(ChangeLog.Commit::record)
        .containsExactly(CommitRecord.EMPTY, CommitRecord.EMPTY);
  }

  @Test
  void storesTheEvaluatorsResultAndEvaluatesNoFencedCommit() {
    List<Long> previousTids = new ArrayList<>();
    evaluator =
        (prepared, previousTid, _) -> {
          Command.Commit commit = prepared.commit();
          previousTids.add(previousTid);
          return new ChangeSet(
              commit.tid(),
              List.of(new Delete(9)),
              List.of(),
              List.of(),
              new long[] {9},
              commit.record().withClientName("evaluated"));
        };
    machine = open(EMPTY);
    apply(
        1,
        0,
        new Command.StartEpoch(10, FIRST_EPOCH, 0),
        new Command.Fence(new CommitId(10, 1, 11)),
        createCommit(11),
        createCommit(12));

    assertThat(previousTids).containsExactly(10L);
    assertThat(store.getCurrentTid(9)).isEqualTo(-12);
    assertThat(store.getCurrentTid(0)).isZero();
    assertThat(readCommits().getFirst().record().getClientName()).isEqualTo("evaluated");
  }

  private List<ChangeLog.Commit> readCommits() {
    List<ChangeLog.Commit> commits = new ArrayList<>();
    assertThat(changeLog.visitCommits(0, Long.MAX_VALUE, commits::add)).isTrue();
    return commits;
  }

  private StateMachine open(ReplicatedState state) {
    return new StateMachine(
        state,
        store,
        changeLog,
        evaluator,
        FormatGate.UNMARKED,
        1024,
        new ServerCounters(),
        (_, _) -> {});
  }

  private void apply(long term, long sequence, Command... commands) {
    machine.apply(
        new LogPosition(term, ++lastIndex),
        EntryCodec.encode(new Entry(term, sequence, List.of(commands))));
  }

  private static Command createCommit(long tid) {
    byte[] envelope = Envelope.encode(new byte[1], new long[0]);
    return new Command.Commit(
        tid,
        new CommitId(10, 1, tid),
        List.of(new Put(0, envelope)),
        CommitRecord.EMPTY.withLabel("commit " + tid));
  }
}
