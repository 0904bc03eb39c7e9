package dev.tidemark.server.state;

import dev.tidemark.base.LatencyRecorder;
import dev.tidemark.server.commit.admission.AdmissionStatistics;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Totals since the server started. Thread-safe. */
public final class ServerCounters {
  public final LongAdder loads = new LongAdder();
  public final LongAdder diskLoads = new LongAdder();
  public final LongAdder appliedCommits = new LongAdder();
  public final LongAdder appliedWrites = new LongAdder();
  public final LongAdder conflicts = new LongAdder();
  public final LongAdder overloadRefusals = new LongAdder();
  public final LongAdder cacheFaults = new LongAdder();
  public final LongAdder damagedRecords = new LongAdder();
  public final LongAdder catchUpBytes = new LongAdder();
  public final LongAdder pushedVersions = new LongAdder();
  public final LongAdder pushedBytes = new LongAdder();
  public final LongAdder droppedPushes = new LongAdder();
  public final LatencyRecorder loadLatency = new LatencyRecorder();
  public final LatencyRecorder commitLatency = new LatencyRecorder();
  public final AdmissionStatistics admission = new AdmissionStatistics();

  /** Lease rounds, by their time beyond the fastest recent one. 99% of edits should take 20 ms. */
  public final DelayCounter roundDelays = new DelayCounter(Duration.ofMillis(8));

  /** Loads of single objects that wait for the disk. 99% of renders should take 5 ms. */
  public final DelayCounter diskLoadDelays = new DelayCounter(Duration.ofMillis(3));

  // The state after the latest ranking of popular objects.
  public volatile long popularObjectCount;
  public volatile long popularityBytes;
}
