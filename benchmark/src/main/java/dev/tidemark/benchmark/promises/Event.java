package dev.tidemark.benchmark.promises;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.protocol.CommitId;
import java.util.List;
import java.util.stream.Stream;

/**
 * One line of a record: what a client sent or received. Times are microseconds since 1970, so the
 * clients of one record need a common clock.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Reads.class),
  @JsonSubTypes.Type(Event.Attempt.class),
  @JsonSubTypes.Type(Event.Sent.class),
  @JsonSubTypes.Type(Event.Outcome.class),
  @JsonSubTypes.Type(Event.Conflict.class),
  @JsonSubTypes.Type(Event.DiskFull.class),
  @JsonSubTypes.Type(Event.Invalidation.class),
  @JsonSubTypes.Type(Event.Failure.class),
  @JsonSubTypes.Type(Event.Statistics.class)
})
sealed interface Event {
  /** The {@code attemptId} of an absent object, and the {@code tid} of an unsaved attempt. */
  long NONE = 0;

  /** How a transaction got its snapshot. */
  enum Source {
    BEGIN,
    LATEST,
    AT_LEAST,
    AT,
    /** {@code beginLatest} after all writers have stopped. */
    FINAL,
    /** A restored database; {@code snapshotTid} is the TID to which it was restored. */
    RESTORED
  }

  /**
   * How a transaction began.
   *
   * @param beginMicros taken before the call
   * @param minimumTid the highest TID that the client had saved, was told of, or asked for
   */
  record Begin(Source source, long beginMicros, long minimumTid, long snapshotTid) {}

  /** A version as it was returned. {@code attemptId} is -1 if its bytes are wrong. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Version(long oid, long startTid, long endTid, long attemptId, long balance) {}

  /**
   * Reads of whole account groups or of short-lived objects, whose balances add up to 0.
   *
   * @param readMicros taken before the first of these reads
   * @param returnMicros taken after the last of them, as is {@code watermarkTid}
   */
  record Reads(
      Begin begin, long readMicros, long returnMicros, long watermarkTid, List<Version> versions)
      implements Event {}

  /** A transaction's writes, recorded before it commits. {@code createdOids} are also stored. */
  record Attempt(
      long attemptId,
      long commitMicros,
      long snapshotTid,
      List<Long> storedOids,
      List<Long> createdOids,
      List<Long> deletedOids,
      List<Long> checkedOids)
      implements Event {
    List<Long> listWrittenOids() {
      return Stream.concat(storedOids.stream(), deletedOids.stream()).sorted().toList();
    }
  }

  /** A commit ID of an attempt, recorded before it is sent. */
  record Sent(long attemptId, CommitId commitId) implements Event {}

  /** An attempt's TID or {@link #NONE}; {@code call} names the API call that told it. */
  record Outcome(long attemptId, long tid, long micros, String call) implements Event {}

  /** A {@code ConflictException}, and the client's watermark after it. */
  record Conflict(long attemptId, List<Long> oids, long watermarkTid) implements Event {}

  /** A commit refused with {@code DISK_FULL}. From any other call, that is a {@link Failure}. */
  record DiskFull(long attemptId, long micros) implements Event {}

  /** A commit as reported by a listener or the change log, directly after {@code previousTid}. */
  record Invalidation(long previousTid, long tid, List<Long> oids) implements Event {}

  /** An exception other than a {@link Conflict} or {@link DiskFull}. */
  record Failure(String type, long micros, String message) implements Event {}

  /** A client's counters, since its previous such event; {@code openingEntryCount} in its first. */
  record Statistics(
      long openingEntryCount,
      long hitCount,
      long missCount,
      long crossedReplyCount,
      long reconnectionCount,
      long cacheResetCount,
      long cacheFaultCount)
      implements Event {}
}
