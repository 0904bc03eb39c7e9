package dev.tidemark.server.copy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * The log entries that this server keeps for members that copy the state from any server. The
 * primary may change during a copy, and its successor must still have the entries that follow the
 * copy. Thread-safe.
 */
public final class LogHolds {
  public static final String COMMAND = "copy.retain";

  /** The index that releases a member's hold. */
  static final long NO_INDEX = Long.MAX_VALUE;

  /** The body of {@link #COMMAND}: the member needs the entries from {@code index}. */
  public record HoldRequest(int memberId, long index) {}

  private record Hold(Runnable release, long renewalNanos) {}

  private final LongFunction<Runnable> retainLogFrom;
  private final Map<Integer, Hold> holdsByMemberId = new HashMap<>();

  /** {@code retainLogFrom} takes an index and returns the action that releases it. */
  public LogHolds(LongFunction<Runnable> retainLogFrom) {
    this.retainLogFrom = retainLogFrom;
  }

  public synchronized void replaceHold(HoldRequest request) {
    Hold previous =
        request.index() == NO_INDEX
            ? holdsByMemberId.remove(request.memberId())
            : holdsByMemberId.put(
                request.memberId(),
                new Hold(retainLogFrom.apply(request.index()), System.nanoTime()));
    if (previous != null) {
      previous.release().run();
    }
  }

  /** Releases the holds whose owners match {@code memberIdFilter}. */
  public synchronized void releaseHolds(IntPredicate memberIdFilter) {
    List.copyOf(holdsByMemberId.keySet()).stream()
        .filter(memberIdFilter::test)
        .forEach(memberId -> replaceHold(new HoldRequest(memberId, NO_INDEX)));
  }

  /** Releases the holds that were not renewed for {@code idleTimeout}; zero releases all. */
  public synchronized void releaseIdleHolds(Duration idleTimeout) {
    long nowNanos = System.nanoTime();
    Map.copyOf(holdsByMemberId)
        .forEach(
            (memberId, hold) -> {
              if (nowNanos - hold.renewalNanos() >= idleTimeout.toNanos()) {
                replaceHold(new HoldRequest(memberId, NO_INDEX));
              }
            });
  }
}
