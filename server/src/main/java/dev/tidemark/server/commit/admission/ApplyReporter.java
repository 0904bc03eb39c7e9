package dev.tidemark.server.commit.admission;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.ApplyProgress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Times this server's apply thread, and reports its progress to the primary's {@link ApplyWindow}.
 * Thread-safe.
 */
public final class ApplyReporter {
  /** Unreported work counts as backlog, so a busy member reports after this much apply time. */
  private static final long MAX_UNREPORTED_BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A member that is busy with a long entry reports this often, or it would count as dead. */
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int memberId;
  private final Scheduler scheduler;
  private final AdmissionStatistics statistics;
  private final BooleanSupplier serving;
  private final Consumer<ApplyProgress> sender;
  private volatile boolean applying;
  private long term;
  private long entryCount;
  private long startNanos;
  private long reportedBusyNanos;
  private boolean hasUnreportedCommit;
  private boolean reportQueued;
  private boolean timerScheduled;

  /** {@code sender} runs on {@code scheduler}. */
  public ApplyReporter(
      int memberId,
      Scheduler scheduler,
      AdmissionStatistics statistics,
      BooleanSupplier serving,
      Consumer<ApplyProgress> sender) {
    this.memberId = memberId;
    this.scheduler = scheduler;
    this.statistics = statistics;
    this.serving = serving;
    this.sender = sender;
  }

  public void startHeartbeats() {
    scheduler.schedule(
        HEARTBEAT_INTERVAL_NANOS,
        () -> {
          if (applying) {
            sendReport();
          }
          startHeartbeats();
        });
  }

  /** Runs the application of one entry, on the apply thread. */
  public void timeEntry(Runnable application) {
    long entryStartNanos = scheduler.getNanos();
    startNanos = entryStartNanos;
    applying = true;
    application.run();
    applying = false;
    addBusyTime();
    statistics.applyLatency.recordNanos(startNanos - entryStartNanos);
  }

  /** Records, inside {@link #timeEntry}, that the entry {@code sequence} of a term is published. */
  public synchronized void recordEntry(long entryTerm, long sequence) {
    addBusyTime();
    term = entryTerm;
    entryCount = sequence + 1;
  }

  /** Schedules a report of a recorded entry that has work. */
  public void requestReport() {
    boolean queuesReport;
    boolean startsTimer;
    synchronized (this) {
      hasUnreportedCommit = true;
      queuesReport =
          !reportQueued
              && statistics.applyNanos.get() - reportedBusyNanos >= MAX_UNREPORTED_BUSY_NANOS;
      reportQueued |= queuesReport;
      startsTimer = !reportQueued && !timerScheduled;
      timerScheduled |= startsTimer;
    }
    if (queuesReport) {
      scheduler.execute(this::sendReport);
    } else if (startsTimer) {
      scheduler.schedule(MAX_REPORT_DELAY_NANOS, this::sendDelayedReport);
    }
  }

  /** Sends a report now. Call it on the scheduler. */
  public void sendReport() {
    sender.accept(takeReport());
  }

  /** Returns the progress, which then counts as reported. */
  public ApplyProgress takeReport() {
    boolean isServing = serving.getAsBoolean();
    synchronized (this) {
      reportQueued = false;
      hasUnreportedCommit = false;
      reportedBusyNanos = statistics.applyNanos.get();
      return new ApplyProgress(memberId, term, entryCount, reportedBusyNanos, isServing);
    }
  }

  private void sendDelayedReport() {
    synchronized (this) {
      timerScheduled = false;
      if (!hasUnreportedCommit) {
        return;
      }
    }
    sendReport();
  }

  private void addBusyTime() {
    long nowNanos = scheduler.getNanos();
    statistics.applyNanos.addAndGet(nowNanos - startNanos);
    startNanos = nowNanos;
  }
}
