package dev.tidemark.benchmark.micro;

import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Measures an object store alone. The first run fills the directory. Every run ends like a crash,
 * so the next one measures recovery, then idle loads, then the {@link StoreLoad}.
 *
 * <p>Arguments: DIRECTORY OBJECT_COUNT SIZE_FACTOR COMMITS_PER_SECOND SECONDS. A size factor of 0
 * gives objects of 8 bytes.
 */
public final class ObjectStoreBenchmark {
  private static final int FILL_BATCH_OBJECTS = 1000;
  private static final long IDLE_LOAD_NANOS = 1_000_000_000;

  private ObjectStoreBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 5) {
      throw new IllegalArgumentException(
          "Expected the arguments DIRECTORY OBJECT_COUNT SIZE_FACTOR COMMITS_PER_SECOND SECONDS");
    }
    Path directory = Path.of(arguments[0]);
    int objectCount = Integer.parseInt(arguments[1]);
    double sizeFactor = Double.parseDouble(arguments[2]);
    Supplier<StoreWorkload> workloads = () -> new StoreWorkload(objectCount, sizeFactor);
    ObjectStore store = SegmentObjectStore.open(directory.resolve("store"));
    if (store.getLastTid() == 0) {
      long nanos = StoreLoad.measureNanos(() -> fillStore(store, workloads.get(), objectCount));
      System.out.printf("fill: %.1f s, %.2f GB%n", nanos / 1e9, store.getSizeBytes() / 1e9);
    } else {
      reportRestart(store, workloads.get(), objectCount);
      measureIdleLoads(store, workloads.get());
    }
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[4]));
    if (duration.isPositive()) {
      new StoreLoad(store, workloads, duration)
          .runLoad(Integer.parseInt(arguments[3]), directory.resolve("probe"));
    }
    Runtime.getRuntime().halt(0);
  }

  private static void fillStore(ObjectStore store, StoreWorkload workload, int objectCount) {
    for (long firstOid = 0; firstOid < objectCount; firstOid += FILL_BATCH_OBJECTS) {
      long tid = store.getLastTid() + 1;
      store.apply(
          tid,
          LongStream.range(firstOid, Math.min(objectCount, firstOid + FILL_BATCH_OBJECTS))
              .mapToObj(oid -> workload.createWrite(oid, tid))
              .toList());
    }
    store.sync();
  }

  private static void reportRestart(ObjectStore store, StoreWorkload workload, int objectCount)
      throws IOException {
    StoreWorkload.loadAndCheck(store, workload.sampleUniformOid(), store.getLastTid());
    long firstLoadMillis = ProcessCounters.getUptimeMillis();
    for (long oid = objectCount - 1L; oid >= 0; oid -= 50_000) {
      StoreWorkload.loadAndCheck(store, oid, store.getLastTid());
    }
    System.out.printf(
        "restart: first load %d ms and every OID range %d ms after JVM start, RSS %d MB%n",
        firstLoadMillis,
        ProcessCounters.getUptimeMillis(),
        ProcessCounters.readCounter("status", "RssAnon") * 1024 / 1_000_000);
  }

  /** Reports the second of two rounds; the first warms up the JVM. */
  private static void measureIdleLoads(ObjectStore store, StoreWorkload workload)
      throws IOException {
    String report = "";
    for (int round = 0; round < 2; round++) {
      long readCalls = ProcessCounters.readCounter("io", "syscr");
      long readBytes = ProcessCounters.readCounter("io", "read_bytes");
      long endNanos = System.nanoTime() + IDLE_LOAD_NANOS;
      double count = 0;
      for (; System.nanoTime() < endNanos; count++) {
        StoreWorkload.loadAndCheck(store, workload.sampleUniformOid(), store.getLastTid());
      }
      report =
          String.format(
              Locale.ROOT,
              "idle uniform load: %.2f us, %.2f read calls, %.0f bytes from disk",
              IDLE_LOAD_NANOS / count / 1e3,
              (ProcessCounters.readCounter("io", "syscr") - readCalls) / count,
              (ProcessCounters.readCounter("io", "read_bytes") - readBytes) / count);
    }
    System.out.println(report);
  }
}
