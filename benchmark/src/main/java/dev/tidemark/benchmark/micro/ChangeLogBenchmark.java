package dev.tidemark.benchmark.micro;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Measures what returning clients cost the change log. It appends the commits of an absence, with
 * TIDs that advance in simulated time, reopens the log, and catches up 400 clients on 4 threads.
 *
 * <p>Arguments: a new DIRECTORY, OBJECT_COUNT, ABSENCE_HOURS and COMMITS_PER_SECOND.
 */
public final class ChangeLogBenchmark {
  private static final long INITIAL_TID = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int CLIENT_COUNT = 400;
  private static final int THREAD_COUNT = 4;

  /** The clients left within this interval. */
  private static final long DEPARTURE_MICROS = 60_000_000;

  private ChangeLogBenchmark() {}

  public static void main(String[] arguments) {
    if (arguments.length != 4) {
      throw new IllegalArgumentException(
          "Expected the arguments DIRECTORY OBJECT_COUNT ABSENCE_HOURS COMMITS_PER_SECOND");
    }
    Path directory = Path.of(arguments[0]);
    StoreWorkload workload = new StoreWorkload(Integer.parseInt(arguments[1]), 0);
    long endTid = INITIAL_TID + Long.parseLong(arguments[2]) * HOUR_MICROS;
    try (ChangeLog log = FileChangeLog.open(directory, INITIAL_TID)) {
      appendCommits(log, workload, endTid, 1_000_000 / Long.parseLong(arguments[3]));
    }
    long startNanos = System.nanoTime();
    try (ChangeLog log = FileChangeLog.open(directory, INITIAL_TID)) {
      System.out.printf("open: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
      catchUpClients(log);
    }
  }

  private static void appendCommits(
      ChangeLog log, StoreWorkload workload, long endTid, long intervalMicros) {
    long appendNanos = 0;
    long compactionNanos = 0;
    long commitCount = 0;
    long oidCount = 0;
    for (long tid = INITIAL_TID + intervalMicros; tid <= endTid; tid += intervalMicros) {
      long[] oids = workload.sampleCommitOids();
      byte[] record = InvalidationRecords.encodeCommit(tid, oids);
      CommitId commitId =
          new CommitId(tid - intervalMicros, commitCount % CLIENT_COUNT, commitCount);
      long startNanos = System.nanoTime();
      log.append(tid, commitId, record, CommitRecord.EMPTY);
      appendNanos += System.nanoTime() - startNanos;
      oidCount += oids.length;
      if (++commitCount % 100_000 == 0 || tid + intervalMicros > endTid) {
        long exactTid = tid - 24 * HOUR_MICROS;
        compactionNanos += StoreLoad.measureNanos(() -> log.compact(exactTid, 0));
      }
    }
    log.sync();
    System.out.printf(
        "%d commits, %d OIDs: append %d ns each, summaries %.1f s in total%n",
        commitCount, oidCount, appendNanos / commitCount, compactionNanos / 1e9);
  }

  private static void catchUpClients(ChangeLog log) {
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<CompletableFuture<Long>> clients =
          new SplittableRandom(1)
              .longs(CLIENT_COUNT, INITIAL_TID, INITIAL_TID + DEPARTURE_MICROS)
              .mapToObj(tid -> CompletableFuture.supplyAsync(() -> readChanges(log, tid), executor))
              .toList();
      long totalBytes = clients.stream().mapToLong(CompletableFuture::join).sum();
      System.out.printf(
          "%d clients: %.2f s, %.2f MB each%n",
          CLIENT_COUNT, (System.nanoTime() - startNanos) / 1e9, totalBytes / 1e6 / CLIENT_COUNT);
    }
  }

  /** Returns the bytes that a server sends to a client at {@code watermark}. */
  private static long readChanges(ChangeLog log, long watermark) {
    long byteCount = 0;
    for (long tid = watermark; tid < log.getLastTid(); ) {
      ChangeLog.Summary summary = log.readSummary(tid, Long.MAX_VALUE);
      if (summary != null) {
        for (ChangeLog.Summary remainder = summary; remainder != null; ) {
          for (ChangeLog.SummaryPart part : Objects.requireNonNull(remainder.readParts())) {
            byteCount += part.oids().length;
            remainder = part.remainder();
          }
        }
        tid = summary.lastTid();
      } else {
        Invalidations batch = Objects.requireNonNull(log.read(tid, Long.MAX_VALUE, 256 << 10));
        byteCount += batch.records().length;
        tid = batch.lastTid();
      }
    }
    return byteCount;
  }
}
