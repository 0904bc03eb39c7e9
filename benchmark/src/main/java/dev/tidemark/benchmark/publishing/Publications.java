package dev.tidemark.benchmark.publishing;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Issues article numbers, and knows which articles a client can see, so that a render asks only for
 * those. Thread-safe; finding an article takes no lock.
 */
final class Publications {
  /**
   * A publication that has ended.
   *
   * @param tid the highest of this publication and of all with lower numbers
   */
  private record Outcome(long tid, boolean saved) {}

  private final int initialCount;
  private final AtomicInteger issuedCount;

  /** Outcomes that wait for that of a lower number. Guarded by this. */
  private final Map<Integer, Outcome> pending = new HashMap<>();

  /**
   * By number minus {@code initialCount}; valid below {@code endedCount}, which is written last.
   */
  private volatile Outcome[] outcomes = new Outcome[1024];

  private volatile int endedCount;
  private long highestTid;

  Publications(int initialCount) {
    this.initialCount = initialCount;
    issuedCount = new AtomicInteger(initialCount);
  }

  int issueNumber() {
    return issuedCount.getAndIncrement();
  }

  int getIssuedCount() {
    return issuedCount.get();
  }

  /** Must be called once for each issued number. */
  synchronized void recordOutcome(int number, boolean saved, long tid) {
    pending.put(number, new Outcome(tid, saved));
    int count = endedCount;
    for (Outcome next; (next = pending.remove(initialCount + count)) != null; count++) {
      Outcome[] grown = count < outcomes.length ? outcomes : Arrays.copyOf(outcomes, 2 * count);
      highestTid = Math.max(highestTid, next.tid);
      grown[count] = new Outcome(highestTid, next.saved);
      outcomes = grown;
    }
    endedCount = count;
  }

  /** Returns the saved article that is {@code age} older than the newest at {@code visibleTid}. */
  int findVisibleNumber(long visibleTid, int age) {
    int index = endedCount - 1;
    Outcome[] ended = outcomes;
    while (index >= 0 && ended[index].tid > visibleTid) {
      index--;
    }
    index -= age;
    while (index >= 0 && !ended[index].saved) {
      index--;
    }
    return initialCount + index;
  }
}
