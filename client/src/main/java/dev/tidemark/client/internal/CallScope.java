package dev.tidemark.client.internal;

/**
 * One call on a transaction, from {@link InternalReadTransaction#enterCall} until {@link #close}.
 */
public interface CallScope extends AutoCloseable {
  /** Ends the call. Call it once, on the thread that entered. */
  @Override
  void close();
}
