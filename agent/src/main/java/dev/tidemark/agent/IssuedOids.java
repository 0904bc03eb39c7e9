package dev.tidemark.agent;

import dev.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Issues OIDs, and claims those that a worker chose itself, as a copy from another database does.
 * It remembers what it has issued and claimed, so that an ordinary vote needs no claim.
 * Thread-safe.
 */
final class IssuedOids {
  /** A worker uses a block for 10 ms after its request. The rest allows for clock slewing. */
  private static final Duration WORKER_BLOCK_LIFETIME = Duration.ofMillis(11);

  /** An OID of a forgotten range is claimed, which only takes time. */
  private static final int MAX_RANGE_COUNT = 1 << 16;

  private final TidemarkClient client;
  private volatile long lastBlockNanos = System.nanoTime();

  // Guarded by this object's monitor. Both hold in the cache generation {@code generation}.
  private final NavigableMap<Long, Long> endOidByFirstOid = new TreeMap<>();
  private long highestClaimedOid;
  private long generation;

  IssuedOids(TidemarkClient client) {
    this.client = client;
  }

  long allocateOids(int count) {
    if (count > 1) {
      recordBlockRequest();
    }
    long requestGeneration = client.getCacheGeneration();
    long firstOid = client.allocateOids(count);
    recordRange(requestGeneration, firstOid, firstOid + count);
    return firstOid;
  }

  /** Ensures that no later allocation returns one of {@code createdOids}. */
  void claimOids(LongStream createdOids) {
    long requestGeneration = client.getCacheGeneration();
    long highestOid = createdOids.filter(oid -> !isKnown(requestGeneration, oid)).max().orElse(0);
    if (highestOid == 0) {
      return;
    }
    client.claimOids(highestOid);
    // The claim has waited for the pools of other clients, but not for this agent's workers.
    long deadlineNanos = lastBlockNanos + WORKER_BLOCK_LIFETIME.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
    recordClaim(requestGeneration, highestOid);
  }

  private synchronized void recordBlockRequest() {
    lastBlockNanos = System.nanoTime();
  }

  private synchronized boolean isKnown(long currentGeneration, long oid) {
    Map.Entry<Long, Long> range = endOidByFirstOid.floorEntry(oid);
    return generation == currentGeneration
        && (oid <= highestClaimedOid || (range != null && oid < range.getValue()));
  }

  private synchronized void recordRange(long requestGeneration, long firstOid, long endOid) {
    selectGeneration(requestGeneration);
    Map.Entry<Long, Long> previous = endOidByFirstOid.floorEntry(firstOid);
    boolean adjacent = previous != null && previous.getValue() == firstOid;
    Long followingEndOid = endOidByFirstOid.remove(endOid);
    endOidByFirstOid.put(
        adjacent ? previous.getKey() : firstOid,
        followingEndOid == null ? endOid : followingEndOid);
    if (endOidByFirstOid.size() > MAX_RANGE_COUNT) {
      endOidByFirstOid.pollFirstEntry();
    }
  }

  private synchronized void recordClaim(long requestGeneration, long highestOid) {
    selectGeneration(requestGeneration);
    highestClaimedOid = Math.max(highestClaimedOid, highestOid);
  }

  private void selectGeneration(long requestGeneration) {
    if (generation != requestGeneration) {
      generation = requestGeneration;
      endOidByFirstOid.clear();
      highestClaimedOid = 0;
    }
  }
}
