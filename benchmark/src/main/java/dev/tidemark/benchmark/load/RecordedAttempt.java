package dev.tidemark.benchmark.load;

import dev.tidemark.benchmark.driver.Snapshot;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.Payloads;
import dev.tidemark.testkit.checker.HistoryEvent;
import dev.tidemark.testkit.checker.HistoryEvent.Freshness;
import dev.tidemark.testkit.checker.Violation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a transaction's body. It verifies each payload and notes each read and write. */
final class RecordedAttempt {
  /** Positive, so that it differs from an absent and from a corrupt object. */
  final long writeId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

  private final Consumer<HistoryEvent> history;
  private final Dataset dataset;
  private final Freshness freshness;
  private final long beginNanos = System.nanoTime();
  private final long receivedTid;
  private final LongArrayList readOids = new LongArrayList();
  private final LongArrayList readWriteIds = new LongArrayList();
  private final LongArrayList writtenOids = new LongArrayList();
  private final LongArrayList deletedOids = new LongArrayList();
  private long lastReadNanos = beginNanos;

  /** Call it before the transaction begins. */
  RecordedAttempt(
      Consumer<HistoryEvent> history, Dataset dataset, Freshness freshness, long receivedTid) {
    this.history = history;
    this.dataset = dataset;
    this.freshness = freshness;
    this.receivedTid = receivedTid;
  }

  void readAll(Snapshot snapshot, long[] oids, int batchSize, Duration pause) {
    for (int start = 0; start < oids.length; start += batchSize) {
      if (batchSize == 1) {
        long oid = oids[start];
        long startNanos = System.nanoTime();
        noteRead(oid, snapshot.read(oid, payload -> Payloads.verify(payload, oid)), startNanos);
      } else {
        loadAll(
            snapshot,
            Arrays.copyOfRange(oids, start, Math.min(oids.length, start + batchSize)),
            batchSize);
      }
      if (pause.isPositive()) {
        LockSupport.parkNanos(pause.toNanos());
      }
    }
  }

  void updateAll(Snapshot.Writable transaction, long[] oids, int batchSize) {
    List<byte @Nullable []> payloads = loadAll(transaction, oids, batchSize);
    for (int index = 0; index < oids.length; index++) {
      byte[] payload = payloads.get(index);
      if (payload != null) {
        long oid = oids[index];
        transaction.update(
            oid, Payloads.update(payload, oid, writeId, ThreadLocalRandom.current()));
        writtenOids.add(oid);
      }
    }
  }

  void deleteAll(Snapshot.Writable transaction, long[] oids, int batchSize) {
    List<byte @Nullable []> payloads = loadAll(transaction, oids, batchSize);
    for (int index = 0; index < oids.length; index++) {
      if (payloads.get(index) != null) {
        transaction.delete(oids[index]);
        deletedOids.add(oids[index]);
      }
    }
  }

  void createAll(Snapshot.Writable transaction, long firstOid, int[] sizes) {
    for (int index = 0; index < sizes.length; index++) {
      long oid = firstOid + index;
      transaction.create(
          oid, Payloads.create(oid, writeId, sizes[index], ThreadLocalRandom.current()));
      writtenOids.add(oid);
    }
  }

  /** Appends the attempt to the history, and returns whether it has writes. */
  boolean record(long snapshotTid) {
    HistoryEvent.Attempt attempt =
        new HistoryEvent.Attempt(
            freshness,
            beginNanos,
            receivedTid,
            snapshotTid,
            lastReadNanos,
            System.nanoTime(),
            readOids.toLongArray(),
            readWriteIds.toLongArray(),
            writeId,
            writtenOids.toLongArray(),
            deletedOids.toLongArray());
    history.accept(attempt);
    return attempt.hasWrites();
  }

  /** Returns the payloads, with null for an absent or corrupt one. */
  private List<byte @Nullable []> loadAll(Snapshot snapshot, long[] oids, int batchSize) {
    List<byte @Nullable []> payloads = new ArrayList<>(oids.length);
    for (int start = 0; start < oids.length; start += batchSize) {
      long[] batch = Arrays.copyOfRange(oids, start, Math.min(oids.length, start + batchSize));
      long startNanos = System.nanoTime();
      List<byte @Nullable []> loaded = snapshot.loadAll(batch);
      for (int index = 0; index < batch.length; index++) {
        byte[] payload = loaded.get(index);
        long readWriteId =
            payload == null
                ? HistoryEvent.ABSENT
                : Payloads.verify(ByteBuffer.wrap(payload), batch[index]);
        noteRead(batch[index], readWriteId, startNanos);
        payloads.add(readWriteId == Payloads.CORRUPT ? null : payload);
      }
    }
    return payloads;
  }

  private void noteRead(long oid, long readWriteId, long startNanos) {
    lastReadNanos = startNanos;
    if (readWriteId == Payloads.CORRUPT) {
      reportAnomaly(Violation.Kind.CORRUPT_PAYLOAD, oid, "has a wrong checksum or OID");
      return;
    }
    if (readWriteId == HistoryEvent.ABSENT && dataset.contains(oid)) {
      reportAnomaly(Violation.Kind.LOST_COMMIT, oid, "was populated but is absent");
    }
    readOids.add(oid);
    readWriteIds.add(readWriteId);
  }

  private void reportAnomaly(Violation.Kind kind, long oid, String description) {
    history.accept(
        new HistoryEvent.Anomaly(new Violation(kind, "object " + oid + " " + description)));
  }
}
