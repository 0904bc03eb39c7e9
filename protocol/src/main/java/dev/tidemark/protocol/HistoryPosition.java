package dev.tidemark.protocol;

import java.util.UUID;

/** A TID in one particular history. {@code epochId} names the epoch that contains {@code tid}. */
public record HistoryPosition(UUID databaseId, UUID epochId, long tid) {
  /** Marks an unproven founder's epoch, in the least significant half of its ID. */
  public static final long UNPROVEN_FOUNDER_BIT = Long.MIN_VALUE;

  /** Selects the membership's log index, in the most significant half of an epoch's ID. */
  public static final long MEMBERS_INDEX_MASK = (1L << 40) - 1;

  private static final long FOUNDING_MEMBERS_INDEX = 1;

  /**
   * Returns whether the epoch's primary was a single server that could not rule out a rollback to
   * before its cluster grew. The index excludes the wholly random IDs of restores and of 0.1.0.
   */
  public static boolean isFromUnprovenFounder(UUID epochId) {
    return (epochId.getLeastSignificantBits() & UNPROVEN_FOUNDER_BIT) != 0
        && (epochId.getMostSignificantBits() & MEMBERS_INDEX_MASK) == FOUNDING_MEMBERS_INDEX;
  }
}
