package dev.tidemark.client.internal;

/**
 * How far the transactions of the calling thread have come. An overloaded client refuses only
 * threads that have not come as far before. So it wastes no earlier work of a request, and never
 * refuses a fixed set of threads, which limits its own backlog.
 */
public enum CallerProgress {
  NEW,
  HAS_READ,
  HAS_LOADED,
  HAS_RESERVED;

  private static final ThreadLocal<CallerProgress> CURRENT = ThreadLocal.withInitial(() -> NEW);

  public boolean isReached() {
    return CURRENT.get().compareTo(this) >= 0;
  }

  public void markReached() {
    if (!isReached()) {
      CURRENT.set(this);
    }
  }
}
