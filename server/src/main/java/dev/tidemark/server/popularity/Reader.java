package dev.tidemark.server.popularity;

import java.util.Arrays;

/** What one client reads, and so which tiers repay their cost. Confined to the tracker's rounds. */
final class Reader {
  /** A push costs a small part of a miss's CPU time, and none of its latency. */
  static final int MAX_PUSHES_PER_READ = 64;

  private static final int MAX_NEIGHBOR_COUNT = 256;
  private static final double HALF_LIFE_SECONDS = 15;

  /** Reads that are assumed in a tier, so that a few samples do not condemn it. */
  private static final double PRIOR_READ_COUNT = 2;

  private static final double MIN_RANKED_READ_COUNT = 8;

  /** A client takes no tier of which it reads less than this fraction of the group's share. */
  private static final double MIN_RELATIVE_SHARE = 0.25;

  /** Hysteresis: a selected tier stays selected until it misses a limit by this factor. */
  private static final double SELECTED_TOLERANCE = 1.15;

  final int id;
  final Subscription subscription;
  ReaderGroup group;
  long retentionBytes;

  /** A ring of the clients that had last read this client's rarely read objects. */
  private final int[] neighborIds = new int[MAX_NEIGHBOR_COUNT];

  private long addedNeighborCount;

  // Counts that decay together.
  private final double[] tierReadCounts = new double[Ranking.TIER_COUNT];
  private final double[] tierWriteCounts = new double[Ranking.TIER_COUNT];
  private double sampledReadCount;
  private double totalReadCount;

  private long tierMask;

  Reader(int id, Subscription subscription, ReaderGroup group) {
    this.group = group;
    this.id = id;
    this.subscription = subscription;
  }

  void addNeighbor(int readerId) {
    neighborIds[(int) (addedNeighborCount++ % MAX_NEIGHBOR_COUNT)] = readerId;
  }

  int[] getNeighborIds() {
    return Arrays.copyOf(neighborIds, (int) Math.min(addedNeighborCount, MAX_NEIGHBOR_COUNT));
  }

  void assignGroup(ReaderGroup newGroup) {
    if (group != newGroup) {
      group = newGroup;
      Arrays.fill(tierReadCounts, 0);
      Arrays.fill(tierWriteCounts, 0);
      sampledReadCount = 0;
      totalReadCount = 0;
      tierMask = 0;
    }
  }

  void addReads(int sampledCount, int totalCount) {
    sampledReadCount += sampledCount;
    totalReadCount += totalCount;
  }

  void addTierRead(int tier) {
    tierReadCounts[tier]++;
  }

  long getTierMask() {
    return tierMask;
  }

  /** Selects the best tiers that this client reads, as far as its cache has space for them. */
  void selectTiers(ReaderGroup.Tier[] tiers, double elapsedSeconds) {
    double decay = Math.pow(0.5, elapsedSeconds / HALF_LIFE_SECONDS);
    sampledReadCount *= decay;
    totalReadCount *= decay;
    double rankedReadCount = 0;
    double groupReadCount = 0;
    for (int tier = 0; tier < tiers.length; tier++) {
      tierReadCounts[tier] *= decay;
      tierWriteCounts[tier] = (tierWriteCounts[tier] + tiers[tier].roundWriteCount) * decay;
      rankedReadCount += tierReadCounts[tier];
      groupReadCount += tiers[tier].readCount;
    }
    long previousMask = tierMask;
    tierMask = 0;
    if (rankedReadCount < MIN_RANKED_READ_COUNT || groupReadCount == 0) {
      return;
    }
    double samplingFactor = totalReadCount / sampledReadCount;
    // A client that mostly reads objects of its own needs its cache for those.
    double maxBytes = retentionBytes * Math.min(1, 2 * rankedReadCount / sampledReadCount);
    double readsPerGroupRead = rankedReadCount / groupReadCount;
    double selectedBytes = 0;
    for (int tier = tiers.length - 1; tier >= 0; tier--) {
      double tolerance = (previousMask >>> tier & 1) == 0 ? 1 : SELECTED_TOLERANCE;
      // The sums cover this tier and all lower ones, of which each alone has too few samples.
      if (isUnread(rankedReadCount, groupReadCount * readsPerGroupRead / tolerance)
          || selectedBytes + tiers[tier].sizeBytes > maxBytes * tolerance) {
        return;
      }
      double readCount = tierReadCounts[tier];
      double maxWriteCount = (readCount * samplingFactor + PRIOR_READ_COUNT) * MAX_PUSHES_PER_READ;
      if (!isUnread(readCount, tiers[tier].readCount * readsPerGroupRead / tolerance)
          && tierWriteCounts[tier] <= maxWriteCount * tolerance) {
        tierMask |= 1L << tier;
        selectedBytes += tiers[tier].sizeBytes;
      }
      rankedReadCount -= readCount;
      groupReadCount -= tiers[tier].readCount;
    }
  }

  private static boolean isUnread(double readCount, double expectedReadCount) {
    return readCount + PRIOR_READ_COUNT < MIN_RELATIVE_SHARE * expectedReadCount;
  }
}
