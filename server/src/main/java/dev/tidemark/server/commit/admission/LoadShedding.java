package dev.tidemark.server.commit.admission;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import java.util.concurrent.TimeUnit;

/**
 * When any of the primary's queues sheds a request (F4). A long wait alone is no overload: a job
 * waits behind its own commits, and everyone waits during an election or for one long transaction.
 * So waits are measured by a {@link ServiceClock}, and requests are shed only while many clients
 * are delayed (journal/commit-admission.md).
 */
public final class LoadShedding {
  public static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  static final int MIN_DELAYED_CLIENTS = 8;

  /** A commit passes two queues, and its refusal is due within a second. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** An expensive request may wait for about 128 of its kind, since it is expensive to repeat. */
  private static final long WAIT_NANOS_PER_WORK = 128_000;

  private static final int RETRY_AFTER_MILLIS = 500;

  private LoadShedding() {}

  public static boolean isDelayed(long serviceWaitNanos) {
    return serviceWaitNanos > MAX_WAIT_NANOS / 2;
  }

  public static boolean isOverloaded(long delayedClientCount) {
    return delayedClientCount >= MIN_DELAYED_CLIENTS;
  }

  /** Returns whether an overloaded queue sheds a request of {@code work} after this wait. */
  public static boolean isOverdue(long serviceWaitNanos, long work) {
    return serviceWaitNanos > Math.max(MAX_WAIT_NANOS, WAIT_NANOS_PER_WORK * work);
  }

  /** {@code resource} names what the clients are waiting for. */
  public static Refused createRefusal(String resource, long clientCount) {
    return new Refused(
        ErrorCode.QUEUE_TIMEOUT,
        "The cluster is overloaded: "
            + clientCount
            + " clients have a backlog for "
            + resource
            + ". Nothing was saved",
        RETRY_AFTER_MILLIS);
  }
}
