package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.Snapshot;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * What the peers' clients share: buffered writes and the retry loop. Two costs are left out, in the
 * peers' favor: OIDs come from a counter in this process, and visibility counts as immediate.
 */
abstract class PeerClient implements DriverClient {
  static final long CONFLICT = 0;

  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final long BACKOFF_STEP_NANOS = 200_000;
  private static final int MAX_BACKOFF_STEPS = 50;
  private static final AtomicLong NEXT_OID = new AtomicLong(1);

  /** One run of a transaction's body. One thread uses it. */
  abstract static class Attempt implements Snapshot.Writable {
    final Map<Long, byte[]> creates = new TreeMap<>();

    /** In OID order, so that writers that lock rows cannot deadlock. */
    final Map<Long, byte[]> updates = new TreeMap<>();

    /** Saves the writes, and returns the commit's ID or {@link PeerClient#CONFLICT}. */
    abstract long commit();

    @Override
    public long getTid() {
      return 0;
    }

    @Override
    public long read(long oid, ToLongFunction<ByteBuffer> reader) {
      byte[] payload = loadAll(new long[] {oid}).getFirst();
      return payload == null ? 0 : reader.applyAsLong(ByteBuffer.wrap(payload));
    }

    @Override
    public void create(long oid, byte[] payload) {
      creates.put(oid, payload);
    }

    @Override
    public void update(long oid, byte[] payload) {
      updates.put(oid, payload);
    }

    @Override
    public void delete(long oid) {
      throw new UnsupportedOperationException("The vandel workload deletes nothing");
    }
  }

  /**
   * Runs {@code action} in a new attempt, on any thread, and returns its result.
   *
   * @param contendedOids the updates of the attempt that just conflicted
   */
  abstract long runAttempt(Set<Long> contendedOids, ToLongFunction<Attempt> action);

  @Override
  public final void read(Consumer<Snapshot> body) {
    runAttempt(
        Set.of(),
        attempt -> {
          body.accept(attempt);
          return 0;
        });
  }

  @Override
  public final void readLatest(Consumer<Snapshot> body) {
    throw new UnsupportedOperationException("The vandel workload needs no latest snapshot");
  }

  @Override
  public final long write(Consumer<Snapshot.Writable> body) {
    long startNanos = System.nanoTime();
    AtomicReference<Set<Long>> updatedOids = new AtomicReference<>(Set.of());
    for (int retryCount = 0; ; retryCount++) {
      long commitId =
          runAttempt(
              Objects.requireNonNull(updatedOids.get()),
              attempt -> {
                body.accept(attempt);
                updatedOids.set(attempt.updates.keySet());
                return attempt.commit();
              });
      if (commitId != CONFLICT) {
        return commitId;
      }
      if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
        throw new NotSavedException(new IllegalStateException("Conflicts for " + RETRY_TIMEOUT));
      }
      long maxDelayNanos = BACKOFF_STEP_NANOS * Math.min(retryCount, MAX_BACKOFF_STEPS);
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(maxDelayNanos + 1));
    }
  }

  @Override
  public final long allocateOids(int count) {
    return NEXT_OID.getAndAdd(count);
  }

  @Override
  public final long getVisibleTid() {
    return Long.MAX_VALUE;
  }
}
