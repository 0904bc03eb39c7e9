package dev.tidemark.protocol;

/**
 * When a commit was logged, in microseconds since 1970. Unlike the TID, it is not forced to
 * increase, so an earlier wrong value does not affect it.
 *
 * @param micros the time by the cluster's clock, or 0 if it was unknown
 * @param alternativeMicros equal to {@code micros}, unless a voter's wall clock disagreed and no
 *     other clock decided between the two; then it is that wall clock's reading. In a record of
 *     release 0.3 it can also be a client's reading
 * @param disputedByClient in a record of release 0.3, whether a client's clock disputed the earlier
 *     of the two times, or supplied it without confirmation by the server's wall clock
 */
public record CommitTime(long micros, long alternativeMicros, boolean disputedByClient) {
  /** The difference up to which two clocks agree, and so the accuracy of a commit's time. */
  public static final long TOLERANCE_MICROS = 1_000_000;

  public static final CommitTime UNKNOWN = createExact(0);

  public CommitTime(long micros, long alternativeMicros) {
    this(micros, alternativeMicros, false);
  }

  public static CommitTime createExact(long micros) {
    return new CommitTime(micros, micros);
  }

  public boolean isKnown() {
    return micros != 0;
  }

  public boolean isDisputed() {
    return micros != alternativeMicros;
  }

  /**
   * Returns whether the committing client's time, or 0 if none, disagrees with the earlier time.
   */
  public boolean differsFromClient(long clientMicros) {
    long earliestMicros = getEarliestMicros();
    return isKnown()
        && clientMicros != 0
        && (clientMicros < earliestMicros - TOLERANCE_MICROS
            || clientMicros > earliestMicros + TOLERANCE_MICROS);
  }

  public long getEarliestMicros() {
    return Math.min(micros, alternativeMicros);
  }

  public long getLatestMicros() {
    return Math.max(micros, alternativeMicros);
  }
}
