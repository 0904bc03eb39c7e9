package dev.tidemark.storage.run;

import static dev.tidemark.storage.run.RunMapFixture.ROOT_OID;
import static dev.tidemark.storage.run.RunMapFixture.createKey;
import static dev.tidemark.storage.run.RunMapFixture.createPut;
import static dev.tidemark.storage.run.RunMapFixture.createRemoval;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapWrite;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that precedes a vote refuses it, or is not needed by apply. */
final class MergeInputsTest {
  private static final int WORD_COUNT = 2000;
  private static final int MEMBER_WORD_COUNT = 20;

  /** Its merges never start in the background, so apply computes each when it is due. */
  private static final Executor STALLED_EXECUTOR = _ -> {};

  private RunMapFixture map = new RunMapFixture(512, 0, Runnable::run);
  private MergeInputs inputs = map.runs.getMergeInputs();
  private int memberCount;

  @Test
  void largeWriteIsRefusedOrAppliedWhenItStartsAndInstallsAMergeOfADamagedBlock() {
    damageFirstRun();

    assertThat(tryCommitWrites(List.of(listOperations(1000, true)))).isFalse();
  }

  @Test
  void smallWritesAreRefusedOrAppliedWhenAllAreVotedBeforeAMergeOfADamagedBlockStarts() {
    damageFirstRun();

    assertThat(tryCommitWrites(listWrites(1000, 1))).isFalse();
  }

  @Test
  void sequentialWritesAreRefusedWhenTheBackgroundMergeHasNotReadTheDamagedBlock() {
    map = new RunMapFixture(512, 0, STALLED_EXECUTOR);
    inputs = map.runs.getMergeInputs();
    damageFirstRun();

    assertThat(IntStream.range(0, 1000).allMatch(_ -> tryCommitWrites(listWrites(1, 1)))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noVotedWriteFailsAfterDamageToARandomBlock(boolean stallsMerges) {
    int refusedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      map = new RunMapFixture(512, 0, stallsMerges ? STALLED_EXECUTOR : Runnable::run);
      inputs = map.runs.getMergeInputs();
      memberCount = 0;
      listWrites(random.nextInt(50, 300), random.nextInt(1, 8)).forEach(map::update);
      damageRandomBlock(random);
      if (random.nextBoolean()) {
        map.restart(false);
        inputs = map.runs.getMergeInputs();
      }
      int maxWriteCount = 1 << random.nextInt(6);
      int maxMemberCount = 1 << random.nextInt(6);
      boolean isWritable = true;
      for (int round = 0; round < 200 && isWritable; round++) {
        isWritable =
            tryCommitWrites(
                listWrites(1 + random.nextInt(maxWriteCount), 1 + random.nextInt(maxMemberCount)));
      }
      refusedCount += isWritable ? 0 : 1;
    }
    assertThat(refusedCount).isGreaterThan(30);
  }

  @Test
  void smallWritesNeedNoReadWhileTheBackgroundMergesKeepPace() {
    for (List<Operation> operations : listWrites(500, 1)) {
      assertThat(inputs.areInputsRead(ROOT_OID, new UnappliedWrites(2, 500), 0)).isTrue();
      var _ = map.update(operations);
    }
  }

  @Test
  void scanIsValidForTwentyTimesItsDuration() {
    listWrites(100, 1).forEach(map::update);
    UnappliedWrites writes = new UnappliedWrites(1, 1 << 20);
    AtomicLong nanos = new AtomicLong();

    assertThat(inputs.areInputsRead(ROOT_OID, writes, 0)).isFalse();
    inputs.readInputs(ROOT_OID, map.lastTid, writes, () -> nanos.addAndGet(10));
    assertThat(inputs.areInputsRead(ROOT_OID, writes, nanos.get() + 199)).isTrue();
    assertThat(inputs.areInputsRead(ROOT_OID, writes, nanos.get() + 200)).isFalse();
  }

  @Test
  @ExpectedFailure(bug = 412, message = "a write whose vote has passed is applied")
  void largeWriteIsRefusedOrAppliedWhenTheDamagedBlockLiesBeyondTheScan() {
    listWrites(3000, 1).forEach(map::update);
    inputs = new MergeInputs(map.runs, /* maxScannedBytes= */ 1);
    NodeAddress leaf = new NodeAddress(0, createKey(500, 0));
    damageBlock(
        NodePath.findNode(map.createReader(), map.readRoot().top(), leaf).node().runs().getFirst(),
        0);

    var _ = tryCommitWrites(List.of(listOperations(10_000, true)));
  }

  /** Votes on all {@code writes}, and applies those that pass. Returns whether all did. */
  private boolean tryCommitWrites(List<List<Operation>> writes) {
    UnappliedWrites sum = new UnappliedWrites(0, 0);
    int passedCount = 0;
    try {
      for (; passedCount < writes.size(); passedCount++) {
        MapWrite write = map.createWrite(MapWrite.Action.UPDATE, writes.get(passedCount));
        sum = sum.add(new UnappliedWrites(1, write.operations().data().length));
        map.runs.readRequiredObjects(ROOT_OID, map.lastTid, write);
        if (!inputs.areInputsRead(ROOT_OID, sum, 0)) {
          inputs.readInputs(ROOT_OID, map.lastTid, sum, () -> 0);
        }
      }
    } catch (DamagedRecordException refusal) {
      assertThat(refusal).hasMessageContaining("is damaged");
    }
    List<List<Operation>> passedWrites = writes.subList(0, passedCount);
    assertThatCode(() -> passedWrites.forEach(map::update))
        .as("a write whose vote has passed is applied")
        .doesNotThrowAnyException();
    return passedCount == writes.size();
  }

  private void damageFirstRun() {
    while (map.readRoot().top().runs().isEmpty()) {
      var _ = map.update(listOperations(1, true));
    }
    damageBlock(map.readRoot().top().runs().getFirst(), 0);
  }

  private void damageRandomBlock(SplittableRandom random) {
    RunRoot root = map.readRoot();
    while (true) {
      NodeAddress address =
          new NodeAddress(
              random.nextInt(root.top().level() + 1), createKey(random.nextInt(WORD_COUNT), 0));
      List<Run> runs = NodePath.findNode(map.createReader(), root.top(), address).node().runs();
      if (!runs.isEmpty()) {
        damageBlock(runs.get(random.nextInt(runs.size())), random.nextInt(1000));
        return;
      }
    }
  }

  private void damageBlock(Run run, int index) {
    long[] blockOids = map.createReader().readIndex(run).blockOids();
    map.damagedOids.add(blockOids[index % blockOids.length]);
  }

  private List<List<Operation>> listWrites(int writeCount, int writeMemberCount) {
    return IntStream.range(0, writeCount)
        .mapToObj(index -> listOperations(writeMemberCount, index % 7 < 6))
        .toList();
  }

  /** Returns the operations on the words of the next {@code count} members. */
  private List<Operation> listOperations(int count, boolean puts) {
    memberCount += count;
    return IntStream.range(memberCount - count, memberCount)
        .boxed()
        .flatMap(
            member ->
                new SplittableRandom(member)
                    .ints(0, WORD_COUNT)
                    .distinct()
                    .limit(MEMBER_WORD_COUNT)
                    .mapToObj(word -> createKey(word, member)))
        .map(key -> puts ? createPut(key, new byte[0]) : createRemoval(key))
        .toList();
  }
}
