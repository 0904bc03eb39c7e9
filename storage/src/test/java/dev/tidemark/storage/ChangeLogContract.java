package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.storage.ChangeLog.Summary;
import dev.tidemark.storage.ChangeLog.SummaryPart;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The behaviour that every {@link ChangeLog} must have, with buckets of 2^16 TIDs. */
abstract class ChangeLogContract {
  static final long INITIAL_TID = 1_800_000_000_000_000L;

  @TempDir Path directory;
  ChangeLog log;
  final NavigableMap<Long, long[]> commits = new TreeMap<>();
  final RandomGenerator random = new SplittableRandom(1);

  abstract ChangeLog openLog(Path logDirectory) throws IOException;

  /** Returns what {@link #log} would be after a crash now. */
  abstract ChangeLog openAfterCrash(Path scratchDirectory) throws IOException;

  abstract ChangeLog openExport(Path exportDirectory) throws IOException;

  @BeforeEach
  void createLog() throws IOException {
    log = openLog(directory.resolve("log"));
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  static CommitId getCommitId(long tid) {
    return new CommitId(Math.max(INITIAL_TID, tid - 5000), -7, tid);
  }

  /** An empty record is stored as in format 1, so both layouts share the blocks. */
  static CommitRecord getRecord(long tid) {
    return tid % 3 == 0 ? CommitRecord.EMPTY : CommitRecord.EMPTY.withLabel("L" + tid % 1000);
  }

  void appendCommits(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      long tid = log.getLastTid() + random.nextInt(1, 4000);
      long limit = random.nextInt(50) == 0 ? Limits.MAX_OID : 1_000_000;
      commits.put(tid, random.longs(random.nextInt(1, 9), 0, limit).sorted().distinct().toArray());
      log.append(
          tid,
          getCommitId(tid),
          InvalidationRecords.encodeCommit(tid, commits.get(tid)),
          getRecord(tid));
    }
  }

  Set<Long> getChangedOids(long afterTid, long lastTid) {
    Set<Long> oids = new HashSet<>();
    for (long[] changed : commits.subMap(afterTid, false, lastTid, true).values()) {
      Arrays.stream(changed).forEach(oids::add);
    }
    return oids;
  }

  /** Returns the parts of {@code summary}, or null if some are gone. */
  static List<byte[]> readAllParts(Summary summary) {
    return readAllParts(summary, Integer.MAX_VALUE);
  }

  /** Takes at most {@code maxPartsPerRead} of each read, as a slow client's session does. */
  private static List<byte[]> readAllParts(Summary summary, int maxPartsPerRead) {
    List<byte[]> arrays = new ArrayList<>();
    for (Summary remainder = summary; remainder != null; ) {
      List<SummaryPart> parts = remainder.readParts();
      if (parts == null) {
        return null;
      }
      assertThat(parts.stream().mapToInt(part -> part.oids().length).sum()).isLessThan(4 << 20);
      for (SummaryPart part : parts.subList(0, Math.min(parts.size(), maxPartsPerRead))) {
        arrays.add(part.oids());
        remainder = part.remainder();
      }
    }
    return arrays;
  }

  static Set<Long> decodeSummary(Summary summary) throws IOException {
    Set<Long> oids = new HashSet<>();
    for (byte[] part : readAllParts(summary)) {
      assertThat(part.length).isLessThanOrEqualTo(32 << 10);
      decodePart(part).forEach(oids::add);
    }
    return oids;
  }

  private static Roaring64NavigableMap decodePart(byte[] part) throws IOException {
    Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
    bitmap.deserializePortable(new DataInputStream(new ByteArrayInputStream(part)));
    return bitmap;
  }

  /** Checks that {@code source} returns exactly the commits from {@code afterTid} to its end. */
  void verifyRecords(ChangeLog source, long afterTid) {
    List<Long> expected = new ArrayList<>();
    commits
        .subMap(afterTid, false, source.getLastTid(), true)
        .forEach(
            (tid, oids) ->
                Arrays.stream(oids).forEach(oid -> Collections.addAll(expected, tid, oid)));
    List<Long> actual = new ArrayList<>();
    for (long tid = afterTid; tid < source.getLastTid(); ) {
      Invalidations batch = source.read(tid, Long.MAX_VALUE, 5000);
      assertThat(batch.previousTid()).isEqualTo(tid);
      assertThat(batch.records().length).isBetween(1, 5200);
      InvalidationRecords.decode(
          batch.records(), (commitTid, oid) -> Collections.addAll(actual, commitTid, oid));
      tid = batch.lastTid();
    }
    assertThat(actual).isEqualTo(expected);

    List<ChangeLog.Commit> visited = new ArrayList<>();
    assertThat(source.visitCommits(afterTid, Long.MAX_VALUE, visited::add)).isTrue();
    assertThat(visited.stream().map(ChangeLog.Commit::tid).toList())
        .isEqualTo(
            List.copyOf(commits.subMap(afterTid, false, source.getLastTid(), true).keySet()));
    assertThat(visited).allMatch(commit -> commit.record().equals(getRecord(commit.tid())));
  }

  @Test
  void visitCommitsRespectsItsRangeAndSkipsEpochStarts() {
    appendCommits(2);
    long epochTid = log.getLastTid() + 1;
    log.append(
        epochTid,
        null,
        InvalidationRecords.encodeEpochStart(epochTid, new UUID(1, 2)),
        CommitRecord.EMPTY);
    appendCommits(2);
    List<Long> tids = List.copyOf(commits.keySet());
    List<Long> visitedTids = new ArrayList<>();

    log.visitCommits(tids.get(0), tids.get(2), commit -> visitedTids.add(commit.tid()));

    assertThat(visitedTids).isEqualTo(tids.subList(1, 3));
    log.compact(tids.get(1), 0);
    assertThat(log.visitCommits(tids.get(0), Long.MAX_VALUE, _ -> true)).isFalse();
  }

  @Test
  void emptyLogStartsAtItsInitialTid() {
    assertThat(log.getLastTid()).isEqualTo(INITIAL_TID);
    assertThat(log.getSummaryFloorTid()).isEqualTo(INITIAL_TID);
    assertThat(log.read(INITIAL_TID, Long.MAX_VALUE, 100).records()).isEmpty();
    assertThat(log.read(INITIAL_TID - 1, Long.MAX_VALUE, 100)).isNull();
    assertThat(log.readSummary(INITIAL_TID - 1, Long.MAX_VALUE)).isNull();
  }

  @Test
  void readsFromAnyTidUpToMaxTid() {
    appendCommits(5000);
    for (int round = 0; round < 10; round++) {
      verifyRecords(log, random.nextLong(INITIAL_TID, log.getLastTid()));
    }
    long maxTid = INITIAL_TID + 1_000_000;
    assertThat(log.read(INITIAL_TID, maxTid, 1 << 20).lastTid())
        .isEqualTo(commits.floorKey(maxTid));
  }

  @Test
  void findsOutcomeOnlyWhileRecordsAreRetained() {
    appendCommits(5000);
    for (int round = 0; round < 50; round++) {
      long tid = commits.ceilingKey(random.nextLong(INITIAL_TID, log.getLastTid()));
      assertThat(log.findCommit(getCommitId(tid))).isEqualTo(tid);
      assertThat(log.findCommit(new CommitId(getCommitId(tid).baseTid(), 8, tid))).isZero();
    }
    assertThat(log.findCommit(getCommitId(log.getLastTid()))).isEqualTo(log.getLastTid());
    log.compact(INITIAL_TID + 100_000, 0);
    assertThat(log.findCommit(getCommitId(commits.firstKey()))).isEqualTo(-1);
  }

  @Test
  void summaryIsExactWhileRecordsExist() throws IOException {
    appendCommits(4000);
    log.compact(0, 0);
    assertThat(log.readSummary(log.getLastTid() - 5000, Long.MAX_VALUE)).isNull();
    for (int round = 0; round < 20; round++) {
      long afterTid = INITIAL_TID + random.nextLong(4_000_000);
      long maxTid = log.getLastTid() - random.nextLong(1_000_000);
      Summary summary = log.readSummary(afterTid, maxTid);
      assertThat(summary.lastTid()).isBetween(maxTid - (1 << 17), maxTid);
      assertThat(decodeSummary(summary)).isEqualTo(getChangedOids(afterTid, summary.lastTid()));
    }
  }

  @Test
  void summaryAddsAtMostOneBucketAfterRecordsAreDiscarded() throws IOException {
    for (int round = 0; round < 8; round++) {
      appendCommits(500);
      log.compact(log.getLastTid() - 50_000, INITIAL_TID + 500_000);
    }
    assertThat(log.getExactFloorTid()).isGreaterThan(log.getLastTid() - 60_000);
    assertThat(log.getSummaryFloorTid()).isLessThanOrEqualTo(INITIAL_TID + 500_000);
    for (int round = 0; round < 20; round++) {
      long afterTid = random.nextLong(INITIAL_TID + 500_000, log.getExactFloorTid());
      assertThat(log.read(afterTid, Long.MAX_VALUE, 100)).isNull();
      Summary summary = log.readSummary(afterTid, log.getLastTid());
      Set<Long> oids = decodeSummary(summary);
      assertThat(oids.containsAll(getChangedOids(afterTid, summary.lastTid()))).isTrue();
      assertThat(getChangedOids(afterTid - 70_000, summary.lastTid()).containsAll(oids)).isTrue();
      verifyRecords(log, summary.lastTid());
    }
    log.compact(log.getLastTid(), log.getLastTid());
    assertThat(log.getSummaryFloorTid()).isEqualTo(log.getLastTid());
    assertThat(log.readSummary(INITIAL_TID, Long.MAX_VALUE)).isNull();
  }

  @Test
  void largeSummaryIsSplitAndShared() throws IOException {
    long[] oids = random.longs(400_000, 0, 300_000_000).sorted().distinct().toArray();
    long tid = INITIAL_TID + 1;
    log.append(tid, getCommitId(tid), InvalidationRecords.encodeCommit(tid, oids), getRecord(tid));
    log.compact(tid, 0);
    Summary summary = log.readSummary(INITIAL_TID, tid);
    assertThat(decodeSummary(summary).size()).isEqualTo(oids.length);
    assertThat(readAllParts(log.readSummary(INITIAL_TID, tid)).get(2))
        .isSameAs(readAllParts(summary).get(2));
  }

  @Test
  void largeSummaryIsReadInBoundedSlicesAndResumesAfterAnyPart() throws IOException {
    Roaring64NavigableMap expected = new Roaring64NavigableMap();
    long afterTid = (INITIAL_TID | ((1L << 19) - 1)) + 1;
    long tid = afterTid;
    for (int commit = 0; commit < 40; commit++) {
      // The OIDs lie on both sides of 2^32. The first bucket has 15 commits, and the others one.
      long[] oids =
          random.longs(80_000, 4_250_000_000L, 4_350_000_000L).sorted().distinct().toArray();
      log.append(
          tid, getCommitId(tid), InvalidationRecords.encodeCommit(tid, oids), getRecord(tid));
      if (tid > afterTid) {
        expected.add(oids);
      }
      tid += commit < 14 ? 1 : 1 << 16;
    }
    log.append(
        tid, null, InvalidationRecords.encodeEpochStart(tid, new UUID(1, 2)), CommitRecord.EMPTY);
    log.compact(0, 0);

    for (int maxPartsPerRead : new int[] {5, Integer.MAX_VALUE}) {
      Roaring64NavigableMap actual = new Roaring64NavigableMap();
      for (byte[] part : readAllParts(log.readSummary(afterTid, tid), maxPartsPerRead)) {
        actual.or(decodePart(part));
      }
      assertThat(Arrays.mismatch(actual.toArray(), expected.toArray())).isEqualTo(-1);
    }
  }

  @Test
  void newBucketReusesTheUnionOfCoarserRanges() throws IOException {
    appendCommits(3000);
    long bucketMask = (1L << 16) - 1;
    long coarseLastTid =
        log.getLastTid() | (bucketMask << SummaryTiers.SHIFT_PER_TIER) | bucketMask;
    List<List<byte[]>> summaries = new ArrayList<>();
    for (int bucket = 1; bucket <= 4; bucket++) {
      long tid = coarseLastTid + bucket * bucketMask;
      commits.put(tid, new long[] {bucket});
      log.append(
          tid,
          getCommitId(tid),
          InvalidationRecords.encodeCommit(tid, commits.get(tid)),
          getRecord(tid));
      log.compact(tid, 0);
      Summary summary = log.readSummary(INITIAL_TID, tid);
      assertThat(decodeSummary(summary)).isEqualTo(getChangedOids(INITIAL_TID, tid));
      summaries.add(readAllParts(summary));
    }
    Comparator<byte[]> bySize = Comparator.comparingInt(part -> part.length);
    assertThat(Collections.max(summaries.getLast(), bySize))
        .isSameAs(Collections.max(summaries.getFirst(), bySize));
  }

  @Test
  void summaryOfEpochStartIsEmpty() throws IOException {
    long tid = INITIAL_TID + 1;
    log.append(
        tid, null, InvalidationRecords.encodeEpochStart(tid, new UUID(1, 2)), CommitRecord.EMPTY);
    log.compact(tid, 0);
    Summary summary = log.readSummary(INITIAL_TID, tid);
    assertThat(readAllParts(summary)).hasSize(1);
    assertThat(decodeSummary(summary)).isEmpty();
  }

  @Test
  void crashKeepsPrefixThatIncludesLastSync() throws IOException {
    appendCommits(2000);
    log.sync();
    long syncedTid = log.getLastTid();
    appendCommits(2000);
    log.compact(0, 0);
    try (ChangeLog reopened = openAfterCrash(directory.resolve("crash"))) {
      assertThat(reopened.getLastTid()).isGreaterThanOrEqualTo(syncedTid);
      verifyRecords(reopened, INITIAL_TID);
      assertThat(reopened.readSummary(INITIAL_TID, Long.MAX_VALUE).lastTid())
          .isLessThanOrEqualTo(reopened.getLastTid());
    }
  }

  @Test
  void exportHasRecordsAndSummaries() throws IOException {
    appendCommits(2000);
    log.compact(INITIAL_TID + 2_000_000, 0);
    try (ChangeLog export = openExport(directory.resolve("export"))) {
      long exportedTid = log.getLastTid();
      appendCommits(2000);
      log.compact(log.getLastTid(), log.getLastTid());
      assertThat(export.getLastTid()).isEqualTo(exportedTid);
      Summary summary = export.readSummary(INITIAL_TID, exportedTid);
      assertThat(decodeSummary(summary)).isEqualTo(getChangedOids(INITIAL_TID, summary.lastTid()));
      verifyRecords(export, summary.lastTid());
    }
  }
}
