package dev.tidemark.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testkit.checker.HistoryEvent.Attempt;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.Violation.Kind;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test extends a correct history with one planted fault. Times are in milliseconds. */
final class HistoryCheckerTest {
  private static final long[] NONE = {};
  private static final long[] BOTH = {1, 2};
  private static final long FIRST_WRITE = 101;
  private static final long SECOND_WRITE = 102;
  private static final long THIRD_WRITE = 103;

  private final List<HistoryEvent> writer = new ArrayList<>();
  private final List<HistoryEvent> reader = new ArrayList<>();
  private String readerClockId = "host-a";

  @BeforeEach
  void commitBothObjectsTwice() {
    writer.add(createWrite(0, 0, FIRST_WRITE, BOTH, NONE));
    writer.add(new HistoryEvent.Saved(FIRST_WRITE, 10, toNanos(1)));
    writer.add(createWrite(100, 10, SECOND_WRITE, BOTH, NONE));
    writer.add(new HistoryEvent.Saved(SECOND_WRITE, 20, toNanos(101)));
  }

  @Test
  void acceptsCorrectHistory() {
    reader.add(createRead(Freshness.DEFAULT, 3000, 19, FIRST_WRITE, FIRST_WRITE));
    reader.add(createRead(Freshness.LATEST, 3001, 20, SECOND_WRITE, SECOND_WRITE));
    reader.add(createRead(Freshness.HISTORICAL, 9000, 9, 0, 0));
    reader.add(createRead(Freshness.FINAL, 9001, 25, SECOND_WRITE, SECOND_WRITE));
    CheckResult result = checkHistories();
    assertThat(result.examples()).isEmpty();
    assertThat(result.readCount()).isEqualTo(6);
    assertThat(result.finalReadCount()).isEqualTo(2);
    assertThat(result.savedCount()).isEqualTo(2);
  }

  @Test
  void detectsStaleRead() {
    reader.add(createRead(Freshness.DEFAULT, 200, 20, FIRST_WRITE));
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void detectsSnapshotWithHalfOfCommit() {
    reader.add(createRead(Freshness.DEFAULT, 200, 20, FIRST_WRITE, SECOND_WRITE));
    assertViolations(Kind.TORN_SNAPSHOT);
  }

  @Test
  void detectsReadAboveSnapshot() {
    reader.add(createRead(Freshness.DEFAULT, 200, 19, FIRST_WRITE, SECOND_WRITE));
    assertViolations(Kind.TORN_SNAPSHOT);
  }

  @Test
  void detectsLostUpdate() {
    reader.add(createWrite(100, 10, THIRD_WRITE, new long[] {2}, NONE));
    reader.add(new HistoryEvent.Saved(THIRD_WRITE, 30, toNanos(102)));
    assertViolations(Kind.LOST_UPDATE);
  }

  @Test
  void detectsLostCommit() {
    reader.add(createRead(Freshness.FINAL, 200, 30, FIRST_WRITE, FIRST_WRITE));
    assertViolations(Kind.LOST_COMMIT);
  }

  @Test
  void detectsRolledBackDatabase() {
    reader.add(createRead(Freshness.FINAL, 200, 10, FIRST_WRITE, FIRST_WRITE));
    assertViolations(Kind.LOST_COMMIT);
  }

  @Test
  void detectsIncompleteReadBack() {
    reader.add(createRead(Freshness.FINAL, 200, 20, SECOND_WRITE));
    assertViolations(Kind.LOST_COMMIT);
  }

  @Test
  void detectsMissedOwnCommit() {
    writer.add(createRead(Freshness.DEFAULT, 102, 10, FIRST_WRITE));
    assertViolations(Kind.MISSED_OWN_COMMIT);
  }

  @Test
  void detectsMissedInvalidation() {
    reader.add(new Attempt(Freshness.DEFAULT, 0, 20, 10, 0, 0, NONE, NONE, 0, NONE, NONE));
    assertViolations(Kind.MISSED_INVALIDATION);
  }

  @Test
  void detectsReadAfterLeaseWhileDisconnected() {
    reader.add(new HistoryEvent.Disconnection(toNanos(1000), toNanos(8000)));
    reader.add(createRead(Freshness.DEFAULT, 3999, 20, SECOND_WRITE));
    reader.add(createRead(Freshness.DEFAULT, 8001, 20, SECOND_WRITE));
    assertViolations();
    reader.add(createRead(Freshness.DEFAULT, 4001, 20, SECOND_WRITE));
    assertViolations(Kind.READ_WHILE_DISCONNECTED);
  }

  @Test
  void detectsSnapshotOlderThanLease() {
    reader.add(createRead(Freshness.DEFAULT, 3102, 10, FIRST_WRITE));
    assertViolations(Kind.STALE_SNAPSHOT);
  }

  @Test
  void detectsStaleLatestSnapshot() {
    reader.add(createRead(Freshness.LATEST, 102, 10, FIRST_WRITE));
    assertViolations(Kind.STALE_SNAPSHOT);
  }

  @Test
  void detectsStaleSnapshotOnAnotherClock() {
    long offsetMillis = 5_000_000;
    readerClockId = "host-b";
    reader.add(createWrite(offsetMillis + 5, 10, THIRD_WRITE, new long[] {3}, NONE));
    reader.add(new HistoryEvent.NotSaved(THIRD_WRITE));
    reader.add(createRead(Freshness.DEFAULT, offsetMillis + 3100, 10, FIRST_WRITE));
    assertViolations();
    reader.add(createRead(Freshness.DEFAULT, offsetMillis + 3110, 10, FIRST_WRITE));
    assertViolations(Kind.STALE_SNAPSHOT);
  }

  @Test
  void detectsSavedCommitReportedAsNotSaved() {
    writer.add(createWrite(200, 20, THIRD_WRITE, BOTH, NONE));
    writer.add(new HistoryEvent.NotSaved(THIRD_WRITE));
    reader.add(createRead(Freshness.DEFAULT, 300, 30, THIRD_WRITE));
    assertViolations(Kind.WRONG_OUTCOME);
  }

  @Test
  void detectsCommitAppliedTwice() {
    writer.add(new HistoryEvent.Saved(SECOND_WRITE, 30, toNanos(200)));
    assertViolations(Kind.WRONG_OUTCOME);
  }

  @Test
  void acceptsIndeterminateCommitOnlyAsWhole() {
    writer.add(createWrite(200, 20, THIRD_WRITE, BOTH, NONE));
    reader.add(createRead(Freshness.DEFAULT, 300, 25, SECOND_WRITE, SECOND_WRITE));
    assertViolations();
    reader.add(createRead(Freshness.DEFAULT, 301, 30, THIRD_WRITE, THIRD_WRITE));
    assertViolations();
    reader.add(createRead(Freshness.DEFAULT, 302, 31, THIRD_WRITE, SECOND_WRITE));
    assertViolations(Kind.TORN_SNAPSHOT);
  }

  @Test
  void detectsReadOfDeletedObject() {
    writer.add(createWrite(200, 20, THIRD_WRITE, NONE, new long[] {1}));
    writer.add(new HistoryEvent.Saved(THIRD_WRITE, 30, toNanos(201)));
    reader.add(createRead(Freshness.DEFAULT, 300, 30, HistoryEvent.ABSENT, SECOND_WRITE));
    assertViolations();
    reader.add(createRead(Freshness.DEFAULT, 300, 30, SECOND_WRITE));
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void requiresAgreementOnUnrecordedVersions() {
    reader.add(createRead(Freshness.HISTORICAL, 200, 5, 77));
    assertViolations();
    reader.add(createRead(Freshness.HISTORICAL, 200, 6, 78));
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void restoresEventsFromTruncatedFile(@TempDir Path directory) throws IOException {
    writer.add(createRead(Freshness.LATEST, 200, 20, SECOND_WRITE, SECOND_WRITE));
    writer.add(createWrite(300, 20, THIRD_WRITE, new long[] {(1L << 40) - 1}, BOTH));
    writer.add(new HistoryEvent.NotSaved(THIRD_WRITE));
    writer.add(new HistoryEvent.Anomaly(new Violation(Kind.CORRUPT_PAYLOAD, "object 7")));
    writer.add(new HistoryEvent.Disconnection(1, 2));
    try (HistoryRecorder recorder = new HistoryRecorder(directory, true)) {
      Consumer<HistoryEvent> history = recorder.openHistory("writer");
      writer.forEach(history);
      history.accept(new HistoryEvent.NotSaved(1));
    }
    try (FileChannel file =
        FileChannel.open(directory.resolve("writer.history"), StandardOpenOption.WRITE)) {
      file.truncate(file.size() - 3);
    }
    List<HistoryEvent> restored = new ArrayList<>();
    HistoryFile.openAll(List.of(directory)).getFirst().forEachEvent(restored::add);
    assertThat(restored).usingRecursiveComparison().isEqualTo(writer);
  }

  private CheckResult checkHistories() {
    return HistoryChecker.check(
        List.of(
            History.of("writer", "host-a", writer), History.of("reader", readerClockId, reader)),
        Duration.ofSeconds(3));
  }

  private void assertViolations(Kind... expected) {
    assertThat(checkHistories().violationCounts().keySet()).containsExactlyInAnyOrder(expected);
  }

  /** Returns a read of the objects 1, 2, ... that returned {@code writeIds}. */
  private static Attempt createRead(Freshness freshness, long millis, long tid, long... writeIds) {
    long nanos = toNanos(millis);
    long[] oids = LongStream.rangeClosed(1, writeIds.length).toArray();
    return new Attempt(freshness, nanos, 0, tid, nanos, nanos, oids, writeIds, 0, NONE, NONE);
  }

  private static Attempt createWrite(
      long millis, long tid, long writeId, long[] writtenOids, long[] deletedOids) {
    long nanos = toNanos(millis);
    return new Attempt(
        Freshness.DEFAULT,
        nanos,
        0,
        tid,
        nanos,
        nanos,
        NONE,
        NONE,
        writeId,
        writtenOids,
        deletedOids);
  }

  private static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
