package dev.tidemark.server.commit.spool;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Divides one resource among owners. An owner may hold at most as much as is still free, so one
 * takes at most half, and there is nearly always room for a newcomer. Not thread-safe.
 */
final class SharedLimit {
  private final Long2LongOpenHashMap amountsByOwner = new Long2LongOpenHashMap();
  private long usedAmount;

  boolean hasRoom(long ownerId, long amount, long limit) {
    return amountsByOwner.get(ownerId) + amount <= limit - usedAmount;
  }

  /** A negative {@code amount} releases. */
  void addAmount(long ownerId, long amount) {
    usedAmount += amount;
    if (amountsByOwner.addTo(ownerId, amount) + amount == 0) {
      amountsByOwner.remove(ownerId);
    }
  }

  int getOwnerCount() {
    return amountsByOwner.size();
  }

  long getUsedAmount() {
    return usedAmount;
  }
}
