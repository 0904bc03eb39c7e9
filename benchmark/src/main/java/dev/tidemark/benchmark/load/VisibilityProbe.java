package dev.tidemark.benchmark.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Measures, for every commit, the time from its acknowledgment until one other client, chosen at
 * random, includes it in new snapshots. Its own thread polls, which adds at most one interval.
 */
final class VisibilityProbe implements AutoCloseable {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A commit that is still invisible after this long is recorded with its lag so far. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Sample(int observerSlot, long tid, long acknowledgedNanos) {}

  private final LoadTarget target;
  private final LongConsumer lagNanos;
  private final Queue<Sample> arrivals = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean closed;

  VisibilityProbe(LoadTarget target, LongConsumer lagNanos) {
    this.target = target;
    this.lagNanos = lagNanos;
    thread = Thread.ofPlatform().name("visibility-probe").daemon().unstarted(this::pollSamples);
    // A single client has no observer, and hundreds of such processes may share a host.
    if (target.getSize() > 1) {
      thread.start();
    }
  }

  void noteCommit(int writerSlot, long tid, long acknowledgedNanos) {
    int size = target.getSize();
    if (size > 1) {
      int observerSlot = (writerSlot + ThreadLocalRandom.current().nextInt(1, size)) % size;
      arrivals.add(new Sample(observerSlot, tid, acknowledgedNanos));
    }
  }

  private void pollSamples() {
    List<Sample> pending = new ArrayList<>();
    while (!closed || !pending.isEmpty() || !arrivals.isEmpty()) {
      for (Sample sample = arrivals.poll(); sample != null; sample = arrivals.poll()) {
        pending.add(sample);
      }
      pending.removeIf(this::completeSample);
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private boolean completeSample(Sample sample) {
    long visibleTid = target.getVisibleTid(sample.observerSlot);
    long elapsedNanos = System.nanoTime() - sample.acknowledgedNanos;
    if (visibleTid < sample.tid && elapsedNanos < TIMEOUT_NANOS) {
      return false;
    }
    lagNanos.accept(elapsedNanos);
    return true;
  }

  /** Returns once every noted commit is measured. */
  @Override
  public void close() {
    closed = true;
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
