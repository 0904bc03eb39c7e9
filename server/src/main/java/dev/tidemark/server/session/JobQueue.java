package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Shares one event loop, which owns it, between requests and long jobs. A job is a chain of short
 * steps, which run in time slices between the loop's reads.
 *
 * <p>A slice is as long as it had to wait. So jobs get all of an otherwise idle loop, in slices
 * that delay no request noticeably, and half of a busy one, so that they cannot starve. The kinds
 * of jobs take turns, as do the jobs of one kind (journal/server-request-path.md).
 */
final class JobQueue {
  enum Kind {
    LOADS,
    FAN_OUT,
    CATCH_UP
  }

  /** The time after which a step should end. It is also the shortest slice. */
  static final long STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(60);

  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Ends a slice under a clock that is too coarse to do so. */
  private static final int MAX_STEPS_PER_SLICE = 256;

  private final Scheduler scheduler;
  private final List<Queue<Runnable>> stepsByKind =
      Arrays.stream(Kind.values()).<Queue<Runnable>>map(_ -> new ArrayDeque<>()).toList();
  private int stepCount;
  private int nextKindIndex;
  private boolean sliceScheduled;
  private long scheduledNanos;

  JobQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Queues the next step of a job. Each job queues at most one step at a time. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is only an index into stepsByKind.
  void addStep(Kind kind, Runnable step) {
    stepsByKind.get(kind.ordinal()).add(step);
    stepCount++;
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!sliceScheduled && stepCount > 0) {
      sliceScheduled = true;
      scheduledNanos = scheduler.getNanos();
      scheduler.executeAfterInput(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = scheduler.getNanos();
    long sliceNanos = Math.clamp(startNanos - scheduledNanos, STEP_NANOS, MAX_SLICE_NANOS);
    try {
      int runCount = 0;
      do {
        removeNextStep().run();
      } while (stepCount > 0
          && ++runCount < MAX_STEPS_PER_SLICE
          && scheduler.getNanos() - startNanos < sliceNanos);
    } finally {
      sliceScheduled = false;
      scheduleSlice();
    }
  }

  private Runnable removeNextStep() {
    while (true) {
      Runnable step = stepsByKind.get(nextKindIndex).poll();
      nextKindIndex = (nextKindIndex + 1) % stepsByKind.size();
      if (step != null) {
        stepCount--;
        return step;
      }
    }
  }
}
