package dev.tidemark.server.state;

import dev.tidemark.protocol.HistoryPosition;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The term and membership under which an epoch started, encoded in its ID. Every client stores that
 * ID with its cache and presents it in its hello, so it can show a server that was rolled back that
 * its cluster has grown since (journal/rejoin.md).
 *
 * <pre>
 * bits: historyTag:24 membersIndex:40  unprovenFounder:1 term:23 random:40
 * </pre>
 *
 * The tag sets these IDs apart from wholly random ones, and from those of other databases and
 * restores.
 */
public record EpochOrigin(long term, long membersIndex) {
  private static final int LOW_BITS = 40;
  private static final long LOW_MASK = (1L << LOW_BITS) - 1;
  private static final long TERM_MASK = (1L << 23) - 1;

  /** Returns a new epoch ID for the history of {@code state}. */
  public UUID createEpochId(
      ReplicatedState state, boolean unprovenFounder, RandomGenerator random) {
    return new UUID(
        computeHistoryTag(state) | (membersIndex & HistoryPosition.MEMBERS_INDEX_MASK),
        (unprovenFounder ? HistoryPosition.UNPROVEN_FOUNDER_BIT : 0)
            | (term & TERM_MASK) << LOW_BITS
            | (random.nextLong() & LOW_MASK));
  }

  /** Returns null unless {@link #createEpochId} made the ID for the history of {@code state}. */
  public static @Nullable EpochOrigin findOrigin(UUID epochId, ReplicatedState state) {
    long high = epochId.getMostSignificantBits();
    return (high & ~LOW_MASK) == computeHistoryTag(state)
        ? new EpochOrigin(
            (epochId.getLeastSignificantBits() >>> LOW_BITS) & TERM_MASK,
            high & HistoryPosition.MEMBERS_INDEX_MASK)
        : null;
  }

  private static long computeHistoryTag(ReplicatedState state) {
    return (state.getDatabaseId().getLeastSignificantBits() ^ state.getRestoredTid()) << LOW_BITS;
  }
}
