package dev.tidemark.benchmark.workload;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The publisher's workload, as docs/benchmark.md defines it. Changing it invalidates all scores.
 */
public final class VandelWorkload implements Workload {
  public static final double READ_SKEW = 1.1;
  public static final double WRITE_SKEW = 0.6;

  private static final double MEAN_RENDER_LOADS = 20;

  /** Gives a lognormal distribution with a mean of 20 a 99th percentile of 80. */
  private static final double RENDER_LOADS_SIGMA = 0.702;

  private static final int[] EDIT_WRITE_COUNTS = {1, 1, 1, 1, 2, 2, 2, 3, 3, 4};
  private static final int EDIT_LOADS = 6;
  private static final int PUBLISH_LOADS = 40;
  private static final int REINDEX_EXTRA_LOADS = 50;
  private static final int REINDEX_BATCH_SIZE = 100;
  private static final double INDEX_WRITE_SHARE = 0.9;
  private static final double CREATE_SHARE = 0.05;

  private final Dataset dataset;
  private final ReadPattern pattern;
  private final int workingSetSize;
  private final Ranking readLeaves;
  private final Ranking writtenIndexNodes;
  private final Ranking writtenContent;

  public VandelWorkload(Dataset dataset, long seed, double readSkew, double writeSkew) {
    this(dataset, seed, readSkew, writeSkew, ReadPattern.SHARED);
  }

  public VandelWorkload(
      Dataset dataset, long seed, double readSkew, double writeSkew, ReadPattern pattern) {
    this.dataset = dataset;
    this.pattern = pattern;
    workingSetSize = Math.max(1, dataset.getLeafCount() / pattern.workingSetCount());
    RandomGenerator seeds = new SplittableRandom(seed);
    readLeaves = new Ranking(workingSetSize, readSkew, seeds);
    writtenIndexNodes = new Ranking(dataset.getIndexNodeCount(), writeSkew, seeds);
    writtenContent = new Ranking(dataset.getContentCount(), writeSkew, seeds);
  }

  @Override
  public TransactionPlan createPlan(TransactionType type, int clientIndex, RandomGenerator random) {
    return switch (type) {
      case RENDER -> planRender(clientIndex, random);
      case EDIT ->
          planWrite(
              clientIndex,
              EDIT_LOADS,
              EDIT_WRITE_COUNTS[random.nextInt(EDIT_WRITE_COUNTS.length)],
              1,
              random);
      case PUBLISH -> planWrite(clientIndex, PUBLISH_LOADS, random.nextInt(10, 41), 1, random);
      case REINDEX -> {
        int writeCount = random.nextInt(100, 501);
        yield planWrite(
            clientIndex, writeCount + REINDEX_EXTRA_LOADS, writeCount, REINDEX_BATCH_SIZE, random);
      }
      case SEARCH -> throw new IllegalArgumentException("This workload has no " + type);
      case HOT_UPDATE ->
          TransactionPlan.createWrite(
              TransactionPlan.NO_OIDS,
              new long[] {dataset.getHotNodeOid()},
              TransactionPlan.NO_SIZES,
              TransactionPlan.NO_OIDS,
              1);
    };
  }

  private TransactionPlan planRender(int clientIndex, RandomGenerator random) {
    double loadCount = ObjectKind.sampleLognormal(MEAN_RENDER_LOADS, RENDER_LOADS_SIGMA, random);
    LongArrayList oids = new LongArrayList();
    if (clientIndex / 10 % 4 != 3) {
      oids.add(dataset.getHotNodeOid());
    }
    long[] readOids =
        fillWithWalks(clientIndex, oids, Math.max(1, (int) Math.round(loadCount)), random);
    return TransactionPlan.createRead(readOids, 1, false, Duration.ZERO);
  }

  private TransactionPlan planWrite(
      int clientIndex, int loadCount, int writeCount, int batchSize, RandomGenerator random) {
    LongLinkedOpenHashSet updatedOids = new LongLinkedOpenHashSet(writeCount);
    IntArrayList createdSizes = new IntArrayList();
    for (int index = 0; index < writeCount; index++) {
      boolean indexNode = random.nextDouble() < INDEX_WRITE_SHARE;
      if (random.nextDouble() < CREATE_SHARE) {
        long peerOid =
            indexNode
                ? dataset.getIndexNodeOid(0)
                : dataset.getContentOid(random.nextInt(dataset.getContentCount()));
        createdSizes.add(dataset.getKind(peerOid).sampleSize(dataset.getSizeFactor(), random));
      } else {
        long oid;
        do {
          oid =
              indexNode
                  ? dataset.getIndexNodeOid(writtenIndexNodes.sampleIndex(random))
                  : dataset.getContentOid(writtenContent.sampleIndex(random));
        } while (!updatedOids.add(oid));
      }
    }
    return TransactionPlan.createWrite(
        fillWithWalks(clientIndex, new LongArrayList(), loadCount - updatedOids.size(), random),
        updatedOids.toLongArray(),
        createdSizes.toIntArray(),
        TransactionPlan.NO_OIDS,
        batchSize);
  }

  private long[] fillWithWalks(
      int clientIndex, LongArrayList oids, int loadCount, RandomGenerator random) {
    while (oids.size() < loadCount) {
      int leaf = pattern.findLeaf(clientIndex, readLeaves.sampleIndex(random), workingSetSize);
      dataset.appendWalk(leaf % dataset.getLeafCount(), oids);
    }
    return Arrays.copyOf(oids.elements(), loadCount);
  }
}
