package dev.tidemark.server.context;

import dev.tidemark.replication.ReplicatedLog;
import java.time.Duration;

/**
 * The tunable behaviour of a {@link ServerCore}.
 *
 * @param historyRetention how long superseded versions stay readable without a pin
 * @param maxSnapshotAge how long a client's open snapshot can hold them
 * @param pinGrace how long a pin outlives the last ping that reported it
 * @param exactChangeRetention how long exact invalidations, and so commit outcomes, are kept
 * @param summaryRetention how long a cache can stay away and still be verified
 * @param commitIdLifetime how long a commit ID can commit, and so how long its fence is kept
 * @param voteTimeout how long a granted vote holds its locks without a finish
 * @param reservationTimeout how long a reservation holds its locks without a vote
 * @param maxFanOutDelay the longest that invalidations wait to share a socket write
 * @param checkpointInterval the longest time between checkpoints
 * @param checkpointBytes the applied log that starts a checkpoint sooner, which bounds a replay
 * @param minFreeBytes the free disk space below which commits are refused
 * @param changeTailBytes the size of the change log's in-memory tail
 * @param maxInlineCommitBytes the size above which a commit is logged in parts
 * @param heapBytes the size of the heap, of which commits get shares
 * @param site the label of the server's data center, or empty
 */
public record ServerSettings(
    Duration historyRetention,
    Duration maxSnapshotAge,
    Duration pinGrace,
    Duration exactChangeRetention,
    Duration summaryRetention,
    Duration commitIdLifetime,
    Duration voteTimeout,
    Duration reservationTimeout,
    Duration maxFanOutDelay,
    Duration checkpointInterval,
    long checkpointBytes,
    long minFreeBytes,
    int changeTailBytes,
    int maxInlineCommitBytes,
    long heapBytes,
    String site) {

  public static final ServerSettings DEFAULTS =
      new ServerSettings(
          Duration.ofHours(25),
          Duration.ofHours(6),
          Duration.ofSeconds(15),
          Duration.ofHours(25),
          Duration.ofDays(30),
          Duration.ofMinutes(5),
          Duration.ofSeconds(2),
          Duration.ofMillis(500),
          Duration.ofMillis(30),
          Duration.ofSeconds(5),
          128L << 20,
          1L << 30,
          8 << 20,
          ReplicatedLog.MAX_ENTRY_BYTES / 4,
          4L << 30,
          "");

  public ServerSettings withHistoryRetention(Duration retention) {
    return new ServerSettings(
        retention,
        maxSnapshotAge,
        pinGrace,
        exactChangeRetention,
        summaryRetention,
        commitIdLifetime,
        voteTimeout,
        reservationTimeout,
        maxFanOutDelay,
        checkpointInterval,
        checkpointBytes,
        minFreeBytes,
        changeTailBytes,
        maxInlineCommitBytes,
        heapBytes,
        site);
  }

  /** Returns the free disk space that the log for a lagging member must leave. */
  public long getLowSpaceBytes() {
    return 4 * minFreeBytes;
  }
}
