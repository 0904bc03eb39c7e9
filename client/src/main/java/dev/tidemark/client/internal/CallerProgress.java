package dev.tidemark.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * How far the transactions of the calling thread have come. An overloaded client limits only
 * threads that have not come as far before. So a request that has started ends promptly, and it
 * never delays a fixed set of threads, which limits its own backlog.
 */
public enum CallerProgress {
  NEW,
  HAS_BEGUN,
  HAS_LOADED,
  HAS_RESERVED,

  /** The thread outlives a request, as in a pool, whatever its transactions have needed so far. */
  LONG_LIVED;

  /** Less than a limit needs to start, so the threads that built the backlog are exempt by then. */
  private static final long MIN_LONG_LIVED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class ThreadState {
    CallerProgress progress = NEW;
    boolean hasBegun;
    long firstBeginNanos;
  }

  private static final ThreadLocal<ThreadState> CURRENT = ThreadLocal.withInitial(ThreadState::new);

  /** Records that the calling thread begins a transaction at {@code nowNanos}. */
  public static void recordBegin(long nowNanos) {
    ThreadState state = CURRENT.get();
    if (!state.hasBegun) {
      state.hasBegun = true;
      state.firstBeginNanos = nowNanos;
    } else if (nowNanos - state.firstBeginNanos >= MIN_LONG_LIVED_NANOS) {
      state.progress = LONG_LIVED;
    }
  }

  public boolean isReached() {
    return CURRENT.get().progress.compareTo(this) >= 0;
  }

  public void markReached() {
    if (!isReached()) {
      CURRENT.get().progress = this;
    }
  }
}
