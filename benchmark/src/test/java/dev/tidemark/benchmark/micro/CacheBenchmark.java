package dev.tidemark.benchmark.micro;

import dev.tidemark.base.Invariant;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.cache.PinnedVersion;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The client cache's hot paths. Needs 4 GB in the temporary directory. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(value = 1, jvmArgsAppend = "--enable-native-access=ALL-UNNAMED")
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 4, time = 1)
public class CacheBenchmark {
  private static final int OBJECT_COUNT = 2_000_000;
  private static final long TID = 1_800_000_000_000_000L;
  private static final byte[] ENVELOPE = Envelope.encode(new byte[2000], new long[0]);

  /** The OIDs that a client receives in 10 ms at ten times the reference load. */
  private static final int BATCH_OID_COUNT = 900;

  private static final int GROUP_OID_COUNT = 60;

  /** A 4 GiB disk cache with two million objects of 2 KB, in the operating system's page cache. */
  @State(Scope.Benchmark)
  public static class LargeCache {
    private static final CacheLimits LIMITS = CacheLimits.ofCapacity(4L << 30);
    private static final HistoryPosition POSITION =
        new HistoryPosition(new UUID(0, 1), new UUID(0, 2), TID);

    Path directory;
    ObjectCache cache;

    @Setup
    public void fillCache() throws IOException {
      directory = Files.createTempDirectory("tidemark-cache-benchmark");
      cache = ObjectCaches.openInDirectory(directory, LIMITS);
      for (long oid = 0; oid < OBJECT_COUNT; oid++) {
        // A full write buffer would divert records to the probation log, so wait for the disk.
        if (oid % 10_000 == 0) {
          cache.takeSample(TID, 0).join();
        }
        cache.install(new Version(oid, TID, Version.OPEN, ENVELOPE));
      }
      Invariant.check(cache.checkpoint(POSITION).join(), "the checkpoint is stored");
      Invariant.check(cache.getUsage().entryCount() == OBJECT_COUNT, "every object is cached");
    }

    @TearDown
    public void deleteCache() throws IOException {
      cache.close();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  /** One event loop's share of 400 clients: 50 full caches of 30 MB, used in turn. */
  @State(Scope.Thread)
  public static class SmallCaches {
    final ObjectCache[] caches = new ObjectCache[50];
    final long[] oids = ThreadLocalRandom.current().longs(1 << 20, 0, OBJECT_COUNT).toArray();
    int callCount;

    @Setup
    public void fillCaches() {
      Arrays.setAll(caches, _ -> ObjectCaches.openInMemory(CacheLimits.ofCapacity(30 << 20)));
      for (int count = 0; count < caches.length * 20_000; count++) {
        readThrough();
      }
    }

    @TearDown
    public void closeCaches() {
      Arrays.stream(caches).forEach(ObjectCache::close);
    }

    /** Reads an object of a skewed distribution, and installs it after a miss. */
    void readThrough() {
      ObjectCache cache = caches[callCount++ % caches.length];
      long oid = (long) Math.pow(OBJECT_COUNT, Math.sqrt(ThreadLocalRandom.current().nextDouble()));
      if (cache.getStartTid(oid, TID) == ObjectCache.MISS && cache.get(oid, TID) == null) {
        cache.install(new Version(oid, TID, Version.OPEN, ENVELOPE));
      }
    }
  }

  private static long chooseOid() {
    return ThreadLocalRandom.current().nextInt(OBJECT_COUNT);
  }

  @Benchmark
  public Version copyVersion(LargeCache large) {
    return Objects.requireNonNull(large.cache.get(chooseOid(), TID));
  }

  @Benchmark
  public long findStartTid(LargeCache large) {
    return large.cache.getStartTid(chooseOid(), TID);
  }

  /** The newest objects are still in memory, so nothing is copied. */
  @Benchmark
  public long pinVersion(LargeCache large) {
    try (PinnedVersion pinned = large.cache.pin(OBJECT_COUNT - 1 - chooseOid() % 30_000, TID)) {
      return pinned.getEnvelope().getLong(8);
    }
  }

  @Benchmark
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  public boolean storeCheckpoint(LargeCache large) {
    return large.cache.checkpoint(LargeCache.POSITION).join();
  }

  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  @Warmup(iterations = 0)
  public void reopenCache(LargeCache large) {
    large.cache.close();
    large.cache = ObjectCaches.openInDirectory(large.directory, LargeCache.LIMITS);
    Invariant.check(large.cache.getUsage().entryCount() == OBJECT_COUNT, "every entry is kept");
  }

  /** Invalidates at the entries' own TID, which closes nothing, so the caches stay full. */
  @Benchmark
  @OperationsPerInvocation(BATCH_OID_COUNT)
  public void probeInvalidations(SmallCaches small) {
    int batchNumber = small.callCount / small.caches.length;
    ObjectCache cache = small.caches[small.callCount++ % small.caches.length];
    int firstIndex = batchNumber % (small.oids.length / BATCH_OID_COUNT) * BATCH_OID_COUNT;
    for (int index = firstIndex; index < firstIndex + BATCH_OID_COUNT; index += GROUP_OID_COUNT) {
      long[] oids = Arrays.copyOfRange(small.oids, index, index + GROUP_OID_COUNT);
      for (long mask = cache.findPossiblyOpen(oids, oids.length); mask != 0; mask &= mask - 1) {
        cache.invalidate(oids[Long.numberOfTrailingZeros(mask)], TID);
      }
    }
  }

  /** Mostly a miss, an install and an eviction. */
  @Benchmark
  public void readThroughFullCache(SmallCaches small) {
    small.readThrough();
  }
}
