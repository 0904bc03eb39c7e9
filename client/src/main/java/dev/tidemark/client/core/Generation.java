package dev.tidemark.client.core;

import dev.tidemark.client.TidemarkException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The period between two discards of the cache. A transaction belongs to one generation and fails
 * when it ends. Ended on the session's scheduler; read by any thread.
 */
public final class Generation {
  private final long number;
  private volatile @Nullable Supplier<TidemarkException> endCause;

  Generation(long number) {
    this.number = number;
  }

  public long getNumber() {
    return number;
  }

  void end(Supplier<TidemarkException> cause) {
    endCause = cause;
  }

  /** Returns the error for this generation's transactions, or null while it is current. */
  @Nullable TidemarkException getEndCause() {
    Supplier<TidemarkException> cause = endCause;
    return cause == null ? null : cause.get();
  }

  void checkCurrent() {
    TidemarkException cause = getEndCause();
    if (cause != null) {
      throw cause;
    }
  }
}
