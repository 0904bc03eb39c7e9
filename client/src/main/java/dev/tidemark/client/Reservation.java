package dev.tidemark.client;

/**
 * Locks on what a transaction that conflicted wrote and checked, so that its next attempt cannot
 * lose again. Other writers of those objects, keys and ranges wait until that attempt votes or this
 * is closed, and for at most 20 s. One thread uses it at a time.
 *
 * <p>{@link TidemarkClient#run} reserves by itself. Use this only in a retry loop of your own.
 */
public interface Reservation extends AutoCloseable {
  /** Returns up to 4,096 reserved objects that changed after the earlier attempt's snapshot. */
  long[] getChangedOids();

  /** Begins the next attempt, whose vote consumes the reservation. */
  Transaction begin();

  /** Releases the locks, unless a vote has consumed them. */
  @Override
  void close();
}
