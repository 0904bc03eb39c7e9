package dev.tidemark.benchmark.micro;

import dev.tidemark.base.Invariant;
import dev.tidemark.benchmark.workload.Dataset;
import dev.tidemark.benchmark.workload.Payloads;
import dev.tidemark.benchmark.workload.TransactionType;
import dev.tidemark.benchmark.workload.VandelWorkload;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Counts the bytes that a store writes for the updates of the {@code vandel} workload. The database
 * is a fortieth of the default one, with segments to match. Its objects are updated as often in one
 * {@code maxChainAge} as those of the default database at SCALE are in the default ten minutes.
 *
 * <p>Arguments: DIRECTORY SCALE WRITE_SKEW DELTAS LOAD_FIRST. Without DELTAS, every version is
 * whole. With LOAD_FIRST, each object is loaded before its update, as on the server that the writer
 * uses.
 */
public final class UpdateBenchmark {
  private static final int OBJECT_COUNT = 50_000;
  private static final Duration MAX_CHAIN_AGE = Duration.ofSeconds(15);
  private static final Duration RUN_DURATION = MAX_CHAIN_AGE.multipliedBy(4);
  private static final long CHECKPOINT_MICROS = 500_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[][] payloads = new byte[OBJECT_COUNT][];
  private final long startNanos = System.nanoTime();
  private final ObjectStore store;
  private long updateCount;
  private long applyNanos;

  private UpdateBenchmark(ObjectStore store) {
    this.store = store;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 5) {
      throw new IllegalArgumentException(
          "Expected the arguments DIRECTORY SCALE WRITE_SKEW DELTAS LOAD_FIRST");
    }
    Duration maxChainAge = Boolean.parseBoolean(arguments[3]) ? MAX_CHAIN_AGE : Duration.ZERO;
    SegmentSettings settings =
        new SegmentSettings(0.4, 1 << 20, 32 << 20, 512 << 10, Duration.ofSeconds(10), maxChainAge);
    Dataset dataset = new Dataset(0, OBJECT_COUNT, 1);
    try (ObjectStore store = SegmentObjectStore.open(Path.of(arguments[0]), settings)) {
      UpdateBenchmark benchmark = new UpdateBenchmark(store);
      benchmark.fillStore(dataset);
      benchmark.runUpdates(
          new VandelWorkload(
              dataset, 1, VandelWorkload.READ_SKEW, Double.parseDouble(arguments[2])),
          Double.parseDouble(arguments[1]),
          Boolean.parseBoolean(arguments[4]));
    }
  }

  private void fillStore(Dataset dataset) {
    for (int oid = 0; oid < OBJECT_COUNT; oid++) {
      payloads[oid] = Payloads.create(oid, 0, dataset.getSizeBytes(oid), random);
      store.apply(createTid(), List.of(createWrite(oid)));
    }
  }

  /** Reports the second half of the run. */
  private void runUpdates(VandelWorkload workload, double scale, boolean loadFirst)
      throws IOException {
    long commitCount = (long) (1150 * scale * RUN_DURATION.toSeconds());
    long firstNanos = System.nanoTime();
    long startBytes = 0;
    long checkpointTid = 0;
    for (long count = 0; count < commitCount; count++) {
      if (count == commitCount / 2) {
        updateCount = 0;
        applyNanos = 0;
        startBytes = ProcessCounters.readCounter("io", "wchar");
      }
      LockSupport.parkNanos(
          firstNanos + RUN_DURATION.toNanos() / commitCount * count - System.nanoTime());
      int choice = random.nextInt(1150);
      TransactionType type =
          choice < 1000
              ? TransactionType.EDIT
              : choice < 1138 ? TransactionType.PUBLISH : TransactionType.REINDEX;
      commitUpdates(workload.createPlan(type, 0, random).updatedOids(), loadFirst);
      if (store.getLastTid() - checkpointTid > CHECKPOINT_MICROS) {
        store.sync();
        store.setHorizon(checkpointTid);
        checkpointTid = store.getLastTid();
      }
    }
    System.out.printf(
        "per update: %d bytes written, %.2f us of apply; store %d MB; %d s%n",
        (ProcessCounters.readCounter("io", "wchar") - startBytes) / updateCount,
        applyNanos / 1e3 / updateCount,
        store.getSizeBytes() / 1_000_000,
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - firstNanos));
  }

  private void commitUpdates(long[] oids, boolean loadFirst) {
    long tid = createTid();
    List<WholeVersion> writes = new ArrayList<>();
    for (long oid : oids) {
      if (loadFirst) {
        byte[] envelope = Objects.requireNonNull(store.load(oid, tid).envelope());
        Invariant.check(
            Arrays.equals(Envelope.getData(Compression.expand(envelope)), payloads[(int) oid]),
            "a load returns the last update");
      }
      Payloads.update(payloads[(int) oid], oid, tid, random);
      writes.add(createWrite((int) oid));
    }
    applyNanos += StoreLoad.measureNanos(() -> store.apply(tid, writes));
    updateCount += oids.length;
  }

  private WholeVersion createWrite(int oid) {
    return new Put(oid, Compression.compress(Envelope.encode(payloads[oid], new long[0])));
  }

  private long createTid() {
    return Math.max(store.getLastTid() + 1, (System.nanoTime() - startNanos) / 1000);
  }
}
