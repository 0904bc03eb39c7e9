package dev.tidemark.benchmark.driver;

import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * One client of the database under test. Thread-safe. A body may run several times, each time in a
 * new snapshot; an earlier run then is definitely not saved.
 */
public interface DriverClient extends AutoCloseable {
  /**
   * Counters since the client connected. A fault is a cached version that proved to be wrong.
   * {@code roundTripCount} counts read requests and commit attempts, or is 0 if unknown.
   */
  record CacheCounts(long hitCount, long missCount, long faultCount, long roundTripCount) {
    public static final CacheCounts ZERO = new CacheCounts(0, 0, 0, 0);

    public CacheCounts add(CacheCounts other) {
      return new CacheCounts(
          hitCount + other.hitCount,
          missCount + other.missCount,
          faultCount + other.faultCount,
          roundTripCount + other.roundTripCount);
    }
  }

  /** The transaction failed and is definitely not saved. */
  final class NotSavedException extends RuntimeException {
    public NotSavedException(RuntimeException cause) {
      super(cause.toString(), cause);
    }
  }

  /** The database lacks commits that this client has seen. */
  final class DivergedException extends RuntimeException {
    public DivergedException(RuntimeException cause) {
      super(cause.toString(), cause);
    }
  }

  /** The commit may or may not be saved. */
  final class OutcomeUnknownException extends RuntimeException {
    public OutcomeUnknownException(RuntimeException cause) {
      super(cause.toString(), cause);
    }
  }

  void read(Consumer<Snapshot> body);

  /** Like {@link #read}, in a snapshot that includes every commit saved before the call. */
  void readLatest(Consumer<Snapshot> body);

  /** Commits what {@code body} writes, retrying conflicts, and returns the commit's TID. */
  long write(Consumer<Snapshot.Writable> body);

  /**
   * Returns the TID of a commit that any client of this driver sent, or empty if it was not saved.
   * Throws if the outcome is still unknown.
   */
  default OptionalLong resolveOutcome(OutcomeUnknownException unknown) {
    throw unknown;
  }

  /** Returns the first of {@code count} consecutive unused OIDs. OID 0 is never issued. */
  long allocateOids(int count);

  /** Returns a TID that every later snapshot of this client includes. It must not block. */
  long getVisibleTid();

  CacheCounts getCacheCounts();

  @Override
  void close();
}
