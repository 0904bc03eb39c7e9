package dev.tidemark.client.session;

import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.WaitListener;
import dev.tidemark.protocol.Version;
import java.time.Duration;

/**
 * The sources of {@link TransactionStatistics}. They belong to the transaction's thread, and to the
 * session's scheduler while that thread waits for a reply.
 */
public final class TransactionCounters {
  public long hitCount;
  public long missCount;
  public long roundTripCount;
  public long receivedBytes;
  public long sentBytes;
  private long startNanos;
  private int retryCount;
  private long loadWaitNanos;
  private long commitWaitNanos;
  private long snapshotWaitNanos;
  private long retryWaitNanos;

  public TransactionCounters(long startNanos) {
    this.startNanos = startNanos;
  }

  public void addReceivedVersion(Version version) {
    byte[] envelope = version.envelope();
    receivedBytes += envelope == null ? 0 : envelope.length;
  }

  public void addWait(WaitListener.Cause cause, long nanos) {
    if (cause == WaitListener.Cause.LOAD) {
      loadWaitNanos += nanos;
    } else if (cause == WaitListener.Cause.COMMIT) {
      commitWaitNanos += nanos;
    } else {
      snapshotWaitNanos += nanos;
    }
  }

  /** Adds a wait after this attempt that ended in a failure instead of the next attempt. */
  public void addRetryWait(long nanos) {
    retryWaitNanos += nanos;
  }

  /** Includes the wait for the snapshot in the elapsed time. */
  public void startEarlier(long nanos) {
    startNanos -= nanos;
  }

  /** Continues the counts of the attempt that failed at {@code failureNanos}. */
  public void addEarlierAttempt(TransactionCounters earlier, long failureNanos) {
    hitCount += earlier.hitCount;
    missCount += earlier.missCount;
    roundTripCount += earlier.roundTripCount;
    receivedBytes += earlier.receivedBytes;
    sentBytes += earlier.sentBytes;
    loadWaitNanos += earlier.loadWaitNanos;
    commitWaitNanos += earlier.commitWaitNanos;
    snapshotWaitNanos += earlier.snapshotWaitNanos;
    retryWaitNanos = earlier.retryWaitNanos + Math.max(0, startNanos - failureNanos);
    retryCount = earlier.retryCount + 1;
    startNanos = earlier.startNanos;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public TransactionStatistics createStatistics(long nowNanos) {
    return new TransactionStatistics(
        Duration.ofNanos(nowNanos - startNanos),
        hitCount,
        missCount,
        roundTripCount,
        receivedBytes,
        sentBytes,
        retryCount,
        Duration.ofNanos(loadWaitNanos),
        Duration.ofNanos(commitWaitNanos),
        Duration.ofNanos(snapshotWaitNanos),
        Duration.ofNanos(retryWaitNanos));
  }
}
