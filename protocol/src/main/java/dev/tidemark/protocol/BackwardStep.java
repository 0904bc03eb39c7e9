package dev.tidemark.protocol;

/**
 * A commit that is dated {@code fromMicros} precedes one that is dated {@code toMicros}, which is
 * earlier. No snapshot has exactly the commits up to a time between the two.
 *
 * @param lastTid that of the last commit before the step
 */
public record BackwardStep(long lastTid, long fromMicros, long toMicros) {
  public boolean containsTime(long micros) {
    return toMicros <= micros && micros < fromMicros;
  }
}
