package dev.tidemark.agent;

import dev.tidemark.client.TidemarkClient;

/**
 * Issues OIDs, and claims those that a worker chose itself, as a copy from another database does.
 * It remembers a bound on the issued ones, so that an ordinary vote needs no claim. Thread-safe.
 */
final class IssuedOids {
  private final TidemarkClient client;
  private long generation;

  /** Every lower OID had been issued in {@code generation}. */
  private long oidLimit = 1;

  IssuedOids(TidemarkClient client) {
    this.client = client;
  }

  long allocateOids(int count) {
    long requestGeneration = client.getCacheGeneration();
    long firstOid = client.allocateOids(count);
    raiseLimit(requestGeneration, firstOid + count);
    return firstOid;
  }

  /** Ensures that no later allocation returns an OID at or below {@code highestOid}. */
  void claimOids(long highestOid) {
    long requestGeneration = client.getCacheGeneration();
    if (highestOid >= getLimit(requestGeneration)) {
      raiseLimit(requestGeneration, Math.max(client.claimOids(highestOid), highestOid + 1));
    }
  }

  private synchronized long getLimit(long currentGeneration) {
    return generation == currentGeneration ? oidLimit : 1;
  }

  private synchronized void raiseLimit(long requestGeneration, long limit) {
    oidLimit = Math.max(getLimit(requestGeneration), limit);
    generation = requestGeneration;
  }
}
