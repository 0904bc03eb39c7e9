package dev.tidemark.client.session;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Keeps new transactions out of one queue while they arrive faster than it is served. Otherwise the
 * queue grows until every timeout expires, and the holder of a lock waits behind all of it
 * (journal/overload-control.md). The caller refuses such a transaction, or lets it wait in the
 * {@link AdmissionQueue}. Thread-safe.
 *
 * <p>A long queue alone is no overload: a burst drains, a fixed number of threads bounds it, and in
 * an outage nothing is served. So the limit starts only once the queue has reached a new maximum in
 * several periods in which it was served. The limit then keeps the wait near its usual length. It
 * spares the readers or the writers if they cause little of the work.
 */
public final class OverloadLimiter {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Only an arrival ends a period. After a longer one, the earlier ones say nothing. */
  private static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A queue that adds less to the usual wait is no backlog, however many it has. */
  private static final long MIN_BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A period adds to the backlog if it ends with this multiple of the previous maximum. */
  private static final double MIN_GROWTH_FACTOR = 1.05;

  /** After this much growth, a lack of service is taken for a result of the overload. */
  private static final int MIN_SERVED_GROWTH_PERIOD_COUNT = 2;

  private static final int MIN_GROWTH_PERIOD_COUNT = 6;
  private static final long MIN_OVERLOADED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MIN_LIMIT = 4;

  /** Readers or writers are limited only if they cause this share of the work. */
  private static final double MIN_LIMITED_SHARE = 0.25;

  /** The limit ends when the arrivals are below this share of what was served without it. */
  private static final double MAX_RECOVERED_SHARE = 0.8;

  /** It also ends after this many periods in which it rejected at most this share of them. */
  private static final int MAX_UNUSED_PERIOD_COUNT = 10;

  private static final double MAX_UNUSED_REFUSAL_SHARE = 0.05;

  /** The usual wait falls at once, but rises only by this factor a period. */
  private static final double USUAL_WAIT_DRIFT_FACTOR = 1.05;

  private static final long UNLIMITED = Long.MAX_VALUE;

  /** The read-only transactions, or the others. */
  private static final class Kind {
    /** The mean work is that of about 20 s, because a few transactions may have most of it. */
    private static final double WORK_DECAY_FACTOR = 0.975;

    final LongAdder arrivalCount = new LongAdder();
    final LongAdder endedCount = new LongAdder();
    final LongAdder endedWork = new LongAdder();
    volatile boolean isLimited;

    // Guarded by the limiter.
    double arrivalsPerNano;
    private double recentCount = 1;
    private double recentWork = 1;

    /** Returns the arrivals of the period, which took {@code periodNanos}. */
    long endPeriod(double periodNanos) {
      long arrivedCount = arrivalCount.sumThenReset();
      arrivalsPerNano = (arrivalsPerNano + arrivedCount / periodNanos) / 2;
      long count = endedCount.sumThenReset();
      if (count > 0) {
        recentCount = WORK_DECAY_FACTOR * recentCount + count;
        recentWork = WORK_DECAY_FACTOR * recentWork + endedWork.sumThenReset();
      }
      return arrivedCount;
    }

    /** It includes the rejected transactions, so the limit itself does not change it. */
    double getOfferedWork() {
      return arrivalsPerNano * recentWork / recentCount;
    }
  }

  private final long minBacklogCount;
  private final long targetDelayNanos;
  private final LongSupplier queueLength;
  private final AdmissionQueue admissionQueue;
  private final Kind readers = new Kind();
  private final Kind writers = new Kind();
  private final LongAdder refusalCount = new LongAdder();
  private final LongAdder serviceCount = new LongAdder();
  private final LongAdder waitNanos = new LongAdder();
  private volatile long limit = UNLIMITED;
  private volatile long periodStartNanos;
  private volatile LongSupplier cpuQueueLength = () -> 0;

  // Guarded by this.
  private boolean overloaded;
  private double usualWaitNanos = MIN_OVERLOADED_WAIT_NANOS;
  private double capacityPerNano;
  private long lastBacklogCount;
  private long maxBacklogCount;
  private int growthPeriodCount;
  private int unusedPeriodCount;

  /**
   * Creates a limiter for the queue of {@code queueLength}.
   *
   * @param minBacklogCount a shorter queue is no backlog
   * @param targetDelay what the limit lets the queue add to the usual wait
   */
  public OverloadLimiter(
      long minBacklogCount, Duration targetDelay, LongSupplier queueLength, long nowNanos) {
    this.minBacklogCount = minBacklogCount;
    this.targetDelayNanos = targetDelay.toNanos();
    this.queueLength = queueLength;
    admissionQueue = new AdmissionQueue(queueLength);
    periodStartNanos = nowNanos;
  }

  /**
   * Excludes as many waiters from the backlog as threads wait for a CPU. They may have their reply
   * already, and a burst that moves from one queue to the other is no growth.
   */
  public void setCpuQueueLength(LongSupplier length) {
    cpuQueueLength = length;
  }

  /** Counts a new transaction. Returns false if it is {@code limitable} and exceeds the limit. */
  public boolean tryAdmitTransaction(boolean readOnly, boolean limitable, long nowNanos) {
    endPeriodIfDue(nowNanos);
    getKind(readOnly).arrivalCount.increment();
    if (limitable && isAtLimit(readOnly)) {
      refusalCount.increment();
      return false;
    }
    return true;
  }

  public boolean isAtLimit(boolean readOnly) {
    return getKind(readOnly).isLimited
        && (admissionQueue.hasWaiters() || queueLength.getAsLong() >= limit);
  }

  public boolean hasWaiters() {
    return admissionQueue.hasWaiters();
  }

  /** Queues a transaction that was not admitted. Its caller must then call {@link #endWait}. */
  public CompletableFuture<Void> addWaiter() {
    return admissionQueue.addWaiter();
  }

  public void endWait(CompletableFuture<Void> admission) {
    admissionQueue.endWait(admission);
  }

  /** Admits as many waiters as the limit allows. Without any, it does not read the clock. */
  public void admitWaiters(LongSupplier clockNanos) {
    if (admissionQueue.hasWaiters()) {
      endPeriodIfDue(clockNanos.getAsLong());
      admissionQueue.admitWaiters(limit);
    }
  }

  /**
   * Returns true to one caller while there are waiters. It must call {@link #admitWaiters} several
   * times a second, since no transaction may be running that does, and then {@link #stopPolling}.
   */
  public boolean tryStartPolling() {
    return admissionQueue.tryStartPolling();
  }

  public void stopPolling() {
    admissionQueue.stopPolling();
  }

  /** Counts a waiter that the queue has served after {@code nanos}, or 0 if that is unknown. */
  public void recordService(long nanos) {
    serviceCount.increment();
    waitNanos.add(nanos);
  }

  /** Adds the {@code work} of a transaction that has ended, in any unit. */
  public void recordWork(boolean readOnly, long work) {
    Kind kind = getKind(readOnly);
    kind.endedWork.add(work);
    kind.endedCount.increment();
  }

  private Kind getKind(boolean readOnly) {
    return readOnly ? readers : writers;
  }

  void endPeriodIfDue(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      endPeriod(nowNanos);
    }
  }

  private synchronized void endPeriod(long nowNanos) {
    double periodNanos = (double) (nowNanos - periodStartNanos);
    if (periodNanos < PERIOD_NANOS) {
      return;
    }
    periodStartNanos = nowNanos;
    boolean hasEnded = readers.endedCount.sum() + writers.endedCount.sum() > 0;
    long arrivedCount = readers.endPeriod(periodNanos) + writers.endPeriod(periodNanos);
    long servedCount = serviceCount.sumThenReset();
    double meanWaitNanos = (double) waitNanos.sumThenReset() / Math.max(1, servedCount);
    long backlogCount = queueLength.getAsLong();
    if (periodNanos > MAX_PERIOD_NANOS && !hasWaiters()) {
      overloaded = false;
      clearGrowth();
    } else if (overloaded) {
      overloaded = !detectRecovery(arrivedCount, backlogCount, servedCount / periodNanos);
    } else {
      long absorbedCount = Math.max(0, arrivedCount - Math.max(0, backlogCount - lastBacklogCount));
      capacityPerNano = (capacityPerNano + absorbedCount / periodNanos) / 2;
      long unservedCount = Math.max(0, backlogCount - cpuQueueLength.getAsLong());
      overloaded = detectOverload(unservedCount, servedCount / periodNanos);
      if (servedCount > 0) {
        usualWaitNanos = Math.min(meanWaitNanos, USUAL_WAIT_DRIFT_FACTOR * usualWaitNanos + 1000);
      }
    }
    lastBacklogCount = backlogCount;
    setLimits(servedCount / periodNanos);
    admissionQueue.endPeriod(limit, backlogCount, servedCount > 0 || hasEnded);
  }

  private boolean detectOverload(long backlogCount, double servedPerNano) {
    if (!isBacklog(backlogCount, servedPerNano)) {
      clearGrowth();
    } else if (backlogCount >= MIN_GROWTH_FACTOR * maxBacklogCount) {
      maxBacklogCount = backlogCount;
      if (servedPerNano > 0 || growthPeriodCount >= MIN_SERVED_GROWTH_PERIOD_COUNT) {
        growthPeriodCount++;
      }
    }
    if (growthPeriodCount < MIN_GROWTH_PERIOD_COUNT
        || backlogCount < servedPerNano * MIN_OVERLOADED_WAIT_NANOS) {
      return false;
    }
    clearGrowth();
    unusedPeriodCount = 0;
    return true;
  }

  private boolean isBacklog(long length, double servedPerNano) {
    return length >= minBacklogCount
        && length >= servedPerNano * (usualWaitNanos + MIN_BACKLOG_DELAY_NANOS);
  }

  private void clearGrowth() {
    maxBacklogCount = 0;
    growthPeriodCount = 0;
  }

  private boolean detectRecovery(long arrivedCount, long backlogCount, double servedPerNano) {
    boolean unused = refusalCount.sumThenReset() <= MAX_UNUSED_REFUSAL_SHARE * arrivedCount;
    unusedPeriodCount = unused ? unusedPeriodCount + 1 : 0;
    if (admissionQueue.hasWaiters()) {
      return false;
    }
    return unusedPeriodCount >= MAX_UNUSED_PERIOD_COUNT
        || (readers.arrivalsPerNano + writers.arrivalsPerNano
                < MAX_RECOVERED_SHARE * capacityPerNano
            && !isBacklog(backlogCount, servedPerNano));
  }

  private void setLimits(double servedPerNano) {
    // By Little's law, the queue has this length if each wait takes the target time.
    long targetLength = MIN_LIMIT + (long) (servedPerNano * (usualWaitNanos + targetDelayNanos));
    limit = overloaded ? targetLength : UNLIMITED;
    double minWork = MIN_LIMITED_SHARE * (readers.getOfferedWork() + writers.getOfferedWork());
    readers.isLimited = overloaded && readers.getOfferedWork() >= minWork;
    writers.isLimited = overloaded && writers.getOfferedWork() >= minWork;
  }
}
