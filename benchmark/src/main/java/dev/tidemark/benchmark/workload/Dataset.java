package dev.tidemark.benchmark.workload;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The populated objects, which have consecutive OIDs: the hot node, the index nodes by tree level
 * from the leaves up, the articles and the large objects. Immutable.
 */
public final class Dataset {
  public static final int MIN_OBJECTS = 1000;
  private static final int FAN_OUT = 100;

  private final long firstOid;
  private final int objectCount;
  private final double sizeFactor;
  private final int indexNodeCount;
  private final int largeCount;
  private final int leafCount;
  private final Permutation contentOrder;

  /** The OID of the first node of each level, leaves first. */
  private final long[] levelOids;

  /**
   * Lays out {@code objectCount} objects.
   *
   * @param sizeFactor multiplies every mean size
   */
  public Dataset(long firstOid, int objectCount, double sizeFactor) {
    this.firstOid = firstOid;
    this.objectCount = objectCount;
    this.sizeFactor = sizeFactor;
    indexNodeCount = (int) (objectCount * 7L / 10) - 1;
    largeCount = objectCount / 1000;
    contentOrder = new Permutation(getContentCount(), 0);
    int leaves = (int) ((long) indexNodeCount * (FAN_OUT - 1) / FAN_OUT);
    while (Arrays.stream(getLevelSizes(leaves)).sum() > indexNodeCount) {
      leaves--;
    }
    leafCount = leaves;
    int[] levelSizes = getLevelSizes(leafCount);
    levelOids = new long[levelSizes.length];
    levelOids[0] = getIndexNodeOid(0);
    for (int level = 1; level < levelSizes.length; level++) {
      levelOids[level] = levelOids[level - 1] + levelSizes[level - 1];
    }
  }

  private static int[] getLevelSizes(int leafCount) {
    return IntStream.iterate(
            leafCount, size -> size > 0, size -> size <= FAN_OUT ? 0 : Math.ceilDiv(size, FAN_OUT))
        .toArray();
  }

  public long getFirstOid() {
    return firstOid;
  }

  public int getObjectCount() {
    return objectCount;
  }

  public double getSizeFactor() {
    return sizeFactor;
  }

  public boolean contains(long oid) {
    return oid >= firstOid && oid < firstOid + objectCount;
  }

  /** Returns the object's size, which depends only on its position in the dataset. */
  public int getSizeBytes(long oid) {
    return getKind(oid).sampleSize(sizeFactor, new SplittableRandom(oid - firstOid));
  }

  public long computeTotalBytes() {
    return LongStream.range(firstOid, firstOid + objectCount)
        .parallel()
        .map(this::getSizeBytes)
        .sum();
  }

  ObjectKind getKind(long oid) {
    if (oid < getContentOid(0)) {
      return ObjectKind.INDEX_NODE;
    }
    return oid < firstOid + objectCount - largeCount ? ObjectKind.ARTICLE : ObjectKind.LARGE;
  }

  public long getHotNodeOid() {
    return firstOid;
  }

  /** Returns the number of index nodes without the hot node. */
  int getIndexNodeCount() {
    return indexNodeCount;
  }

  long getIndexNodeOid(int index) {
    return firstOid + 1 + index;
  }

  /** Returns the number of articles and large objects. */
  int getContentCount() {
    return objectCount - indexNodeCount - 1;
  }

  long getContentOid(int index) {
    return getIndexNodeOid(indexNodeCount) + index;
  }

  int getLeafCount() {
    return leafCount;
  }

  /** Appends the path from a root to {@code leaf}, and the content object that the leaf names. */
  void appendWalk(int leaf, LongArrayList oids) {
    for (int level = levelOids.length - 1; level >= 0; level--) {
      oids.add(levelOids[level] + leaf / Math.powExact(FAN_OUT, level));
    }
    oids.add(getContentOid(contentOrder.get(leaf % getContentCount())));
  }
}
