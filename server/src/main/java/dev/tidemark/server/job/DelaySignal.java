package dev.tidemark.server.job;

import dev.tidemark.server.state.DelayCounter;
import dev.tidemark.server.state.DelayCounter.Totals;

/**
 * Decides whether more of one kind of operation are late than would be without jobs. It learns that
 * baseline while the jobs are at their lowest rate, and slowly forgets it otherwise. Its throttle
 * guards it.
 */
final class DelaySignal {
  private static final double TOLERATED_FRACTION = 0.01;
  private static final double BASELINE_FACTOR = 1.5;

  /** A server with more late operations is overloaded, whatever the cause. */
  private static final double MAX_BASELINE = 0.2;

  private static final double LEARNING_WEIGHT = 0.1;
  private static final double FORGETTING_FACTOR = 0.998;

  /** Late operations come in bursts, so the allowance of this many periods may be saved. */
  private static final int MAX_SAVED_PERIOD_COUNT = 25;

  private final DelayCounter counter;
  private Totals periodStart;
  private double baselineFraction;
  private double savedLateCount;

  DelaySignal(DelayCounter counter) {
    this.counter = counter;
    periodStart = counter.getTotals();
  }

  boolean hasOperations() {
    return counter.getTotals().operationCount() > periodStart.operationCount();
  }

  /** Starts the next period, and returns whether too many operations were late in this one. */
  boolean endPeriod(boolean isBaseline) {
    Totals end = counter.getTotals();
    double operationCount = (double) (end.operationCount() - periodStart.operationCount());
    double lateCount = (double) (end.lateCount() - periodStart.lateCount());
    periodStart = end;
    if (operationCount == 0) {
      return false;
    }
    baselineFraction =
        isBaseline
            ? baselineFraction + LEARNING_WEIGHT * (lateCount / operationCount - baselineFraction)
            : baselineFraction * FORGETTING_FACTOR;
    double allowedCount =
        operationCount * BASELINE_FACTOR * Math.min(MAX_BASELINE, baselineFraction);
    double balance =
        savedLateCount + allowedCount + operationCount * TOLERATED_FRACTION - lateCount;
    savedLateCount = Math.clamp(balance, 0, MAX_SAVED_PERIOD_COUNT * allowedCount);
    return balance < 0;
  }
}
