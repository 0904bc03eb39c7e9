package dev.tidemark.client;

import org.jspecify.annotations.Nullable;

/** One call on a transaction, from {@link ReadTransaction#enterCall} until {@link #close}. */
public final class CallScope implements AutoCloseable {
  /** A call inside another call of the same thread, which keeps the transaction. */
  static final CallScope NESTED = new CallScope(null);

  private final @Nullable CallGuard guard;

  CallScope(@Nullable CallGuard guard) {
    this.guard = guard;
  }

  /** Ends the call. Call it once, on the thread that entered. */
  @Override
  public void close() {
    if (guard != null) {
      guard.releaseOwnership();
    }
  }
}
