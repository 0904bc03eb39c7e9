package dev.tidemark.server.copy;

/**
 * Bounds the wait for a source that is behind an incomplete copy. Such a source may hold the
 * missing entries, and yet need the receiver's acknowledgment to commit them. One thread uses it.
 */
public final class SourceStallDetector {
  /** At least ten seconds. Counting attempts ignores the time in which no source answered. */
  static final int MAX_ATTEMPT_COUNT = 40;

  private long maxSourceIndex = -1;
  private int attemptCount;

  /** Returns whether no source has advanced in the last {@link #MAX_ATTEMPT_COUNT} attempts. */
  boolean recordAttempt(long sourceIndex) {
    if (sourceIndex > maxSourceIndex) {
      maxSourceIndex = sourceIndex;
      attemptCount = 0;
    }
    return ++attemptCount > MAX_ATTEMPT_COUNT;
  }

  void reset() {
    maxSourceIndex = -1;
  }
}
