package dev.tidemark.server.commit.admission;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Tells whether many clients have committed recently. The commit scheduler owns it. */
public final class ClientCounter {
  private final int minClientCount;
  private final long periodNanos;
  private final LongSet periodClientIds = new LongOpenHashSet();
  private long periodStartNanos;
  private boolean previousPeriodHadMany;

  public ClientCounter(int minClientCount, long periodNanos, long nowNanos) {
    this.minClientCount = minClientCount;
    this.periodNanos = periodNanos;
    periodStartNanos = nowNanos;
  }

  public void recordClient(long clientId, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= periodNanos) {
      previousPeriodHadMany = currentPeriodHasMany() && elapsedNanos < 2 * periodNanos;
      periodClientIds.clear();
      periodStartNanos = nowNanos;
    }
    if (!currentPeriodHasMany()) {
      periodClientIds.add(clientId);
    }
  }

  /** Returns whether the last recorded period, or the one before, had {@code minClientCount}. */
  public boolean hasManyClients() {
    return previousPeriodHadMany || currentPeriodHasMany();
  }

  private boolean currentPeriodHasMany() {
    return periodClientIds.size() >= minClientCount;
  }
}
