package dev.tidemark.replication;

/** The index of a log entry and the term in which it was logged. */
public record LogPosition(long term, long index) {
  /** Precedes every entry. */
  public static final LogPosition START = new LogPosition(0, -1);
}
