package dev.tidemark.benchmark.workload;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;

/**
 * A workload that provokes races: reads and writes share one skewed ranking, new objects are read
 * and deleted while they are being created, some snapshots stay open for seconds, and some commits
 * are too large for one log entry.
 */
public final class ContendedWorkload implements Workload {
  public static final int OBJECT_COUNT = 5000;
  public static final double SIZE_FACTOR = 0.3;

  private static final int RECENT_OID_COUNT = 64;
  private static final int LARGE_OBJECT_BYTES = 1_500_000;

  private final Dataset dataset;
  private final Ranking ranking;
  private final AtomicLongArray recentOids = new AtomicLongArray(RECENT_OID_COUNT);
  private final AtomicInteger creationCount = new AtomicInteger();

  public ContendedWorkload(Dataset dataset, long seed) {
    this.dataset = dataset;
    ranking = new Ranking(dataset.getObjectCount(), 0.9, new SplittableRandom(seed));
  }

  @Override
  public TransactionPlan createPlan(TransactionType type, int clientIndex, RandomGenerator random) {
    int batchSize = random.nextBoolean() ? 1 : 16;
    long[] none = TransactionPlan.NO_OIDS;
    int[] noSizes = TransactionPlan.NO_SIZES;
    return switch (type) {
      case RENDER -> planRead(batchSize, random);
      case EDIT ->
          TransactionPlan.createWrite(
              sampleOids(2, random),
              sampleOids(random.nextInt(1, 4), random),
              noSizes,
              none,
              batchSize);
      case PUBLISH -> {
        long recentOid = sampleRecentOid(random);
        int[] sizes = random.ints(random.nextInt(1, 4), Payloads.MIN_BYTES, 4000).toArray();
        if (random.nextInt(100) == 0) {
          sizes[0] = LARGE_OBJECT_BYTES;
        }
        long[] recent = recentOid == 0 ? none : new long[] {recentOid};
        yield random.nextInt(4) == 0
            ? TransactionPlan.createWrite(none, recent, sizes, none, batchSize)
            : TransactionPlan.createWrite(none, sampleOids(2, random), sizes, recent, batchSize);
      }
      case REINDEX ->
          TransactionPlan.createWrite(
              none, sampleOids(random.nextInt(20, 200), random), noSizes, none, 100);
      case SEARCH -> throw new IllegalArgumentException("This workload has no " + type);
      case HOT_UPDATE -> {
        // This type's rate ignores the scale, and a backlog on one object would crowd out the rest.
        long[] oids =
            random.nextInt(4) == 0 ? new long[] {dataset.getHotNodeOid()} : sampleOids(1, random);
        yield TransactionPlan.createWrite(none, oids, noSizes, none, 1);
      }
    };
  }

  @Override
  public void noteCreation(long firstOid, int count) {
    for (int index = 0; index < count; index++) {
      recentOids.set(
          Math.floorMod(creationCount.getAndIncrement(), RECENT_OID_COUNT), firstOid + index);
    }
  }

  private TransactionPlan planRead(int batchSize, RandomGenerator random) {
    LongArrayList oids = LongArrayList.of(dataset.getHotNodeOid());
    for (long oid : sampleOids(random.nextInt(1, 20), random)) {
      long recentOid = random.nextInt(8) == 0 ? sampleRecentOid(random) : 0;
      oids.add(recentOid == 0 ? oid : recentOid);
    }
    oids.add(dataset.getHotNodeOid());
    Duration pause = Duration.ofMillis(random.nextInt(50) == 0 ? random.nextInt(1, 400) : 0);
    return TransactionPlan.createRead(
        oids.toLongArray(), batchSize, random.nextInt(10) == 0, pause);
  }

  /** Returns 0 while few objects have been created. */
  private long sampleRecentOid(RandomGenerator random) {
    return recentOids.get(random.nextInt(RECENT_OID_COUNT));
  }

  private long[] sampleOids(int count, RandomGenerator random) {
    LongSet oids = new LongOpenHashSet(count);
    while (oids.size() < count) {
      oids.add(dataset.getFirstOid() + ranking.sampleIndex(random));
    }
    return oids.toLongArray();
  }
}
