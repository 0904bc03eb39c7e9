package dev.tidemark.server.commit.admission;

import dev.tidemark.base.LatencyRecorder;
import java.util.concurrent.atomic.AtomicLong;

/** The state of a server's flow control for commits, for its metrics. Thread-safe. */
public final class AdmissionStatistics {
  /** The requests in the primary's queues now. */
  public final AtomicLong queuedCount = new AtomicLong();

  /** The total time that served requests have spent in those queues. */
  public final AtomicLong queueNanos = new AtomicLong();

  /** The requests that were refused because they had queued too long. */
  public final AtomicLong shedCount = new AtomicLong();

  /** The total time that this server has spent applying log entries. */
  public final AtomicLong applyNanos = new AtomicLong();

  /** On the primary, the estimated time until the pacing members have applied the log. */
  public final AtomicLong applyBacklogNanos = new AtomicLong();

  /** The heap that the primary's active requests hold now. */
  public final AtomicLong poolBytes = new AtomicLong();

  public final AtomicLong peakPoolBytes = new AtomicLong();

  /** The application of each log entry. */
  public final LatencyRecorder applyLatency = new LatencyRecorder();

  /** On the primary, from the proposal of each entry until its application starts. */
  public final LatencyRecorder replicationLatency = new LatencyRecorder();

  void recordPoolBytes(long addedBytes) {
    long usedBytes = poolBytes.addAndGet(addedBytes);
    if (usedBytes > peakPoolBytes.get()) {
      peakPoolBytes.set(usedBytes);
    }
  }
}
