package dev.tidemark.server.session;

import dev.tidemark.protocol.BackwardStep;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.FoundCommit;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.session.read.PartSender;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.transport.control.ControlException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the durable change log for cursors that are behind the tail. Thread-safe; reads block. */
public final class CatchUpReader {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpReader.class);
  private static final int BATCH_BYTES = InvalidationRecords.MAX_BATCH_BYTES;

  private final ChangeLog changeLog;
  private final ChangeTail tail;
  private final Supplier<ReplicatedState> state;
  private final LongSupplier expiredTid;
  private final ServerCounters counters;

  /** A cache below this TID would need a damaged record, so it is reset instead. */
  private volatile long damagedThroughTid;

  /** Cursors move in step, so nearly all parts come from here. Any other is read again. */
  private volatile @Nullable Invalidations lastLargeBatch;

  public CatchUpReader(
      ChangeLog changeLog,
      ChangeTail tail,
      Supplier<ReplicatedState> state,
      LongSupplier expiredTid,
      ServerCounters counters) {
    this.changeLog = changeLog;
    this.tail = tail;
    this.state = state;
    this.expiredTid = expiredTid;
    this.counters = counters;
  }

  boolean canResumeFrom(long watermark) {
    return watermark >= Math.max(changeLog.getSummaryFloorTid(), damagedThroughTid);
  }

  /**
   * Returns the summary after {@code afterTid}, or null to use exact records. It does not block.
   */
  ChangeLog.@Nullable Summary findSummary(long afterTid) {
    return changeLog.readSummary(afterTid, tail.getLastTid());
  }

  /** Returns the next batch after {@code afterTid}, or null if it is no longer retained. */
  @Nullable Invalidations readBatch(long afterTid) {
    Invalidations batch = findLargeBatch(afterTid);
    if (batch == null) {
      batch =
          readIfIntact(afterTid, () -> changeLog.read(afterTid, tail.getLastTid(), BATCH_BYTES));
    }
    if (batch != null) {
      counters.catchUpBytes.add(batch.records().length);
    }
    return batch;
  }

  /**
   * Asks the peers for unexpired records that this server lacks.
   *
   * @throws ControlException if a peer that may have them is unavailable
   */
  @Nullable Invalidations readBatchFromPeers(long afterTid) {
    return readFromPeers(afterTid, tail.getLastTid(), BATCH_BYTES);
  }

  /** Returns the large batch after {@code afterTid} if it is in memory. It does not block. */
  @Nullable Invalidations findLargeBatch(long afterTid) {
    Invalidations batch = lastLargeBatch;
    return batch != null && batch.previousTid() == afterTid ? batch : null;
  }

  /** Returns {@code batch} in parts, or null if it is small enough to be sent whole. */
  @Nullable LargeBatch divideIfLarge(Invalidations batch, int frameBytes, boolean fromPeers) {
    if (batch.records().length <= 2 * frameBytes) {
      return null;
    }
    lastLargeBatch = batch;
    return new LargeBatch(
        new Invalidations(batch.previousTid(), batch.lastTid(), new byte[0]),
        batch.records().length,
        openParts(batch, fromPeers));
  }

  private PartSender.Source openParts(Invalidations batch, boolean fromPeers) {
    long afterTid = batch.previousTid();
    long lastTid = batch.lastTid();
    int totalBytes = batch.records().length;
    return (offset, byteCount) -> {
      Invalidations whole = findLargeBatch(afterTid);
      if (whole == null || whole.lastTid() != lastTid) {
        whole = readAgain(afterTid, lastTid, totalBytes, fromPeers);
      }
      if (whole == null || whole.lastTid() != lastTid || whole.records().length != totalBytes) {
        return null;
      }
      lastLargeBatch = whole;
      return Arrays.copyOfRange(whole.records(), offset, offset + byteCount);
    };
  }

  private @Nullable Invalidations readAgain(
      long afterTid, long lastTid, int totalBytes, boolean fromPeers) {
    try {
      return fromPeers
          ? readFromPeers(afterTid, lastTid, totalBytes)
          : readIfIntact(afterTid, () -> changeLog.read(afterTid, lastTid, totalBytes));
    } catch (ControlException _) {
      return null; // The client's next request reports the peer.
    }
  }

  private @Nullable Invalidations readFromPeers(long afterTid, long lastTid, int maxBytes) {
    return afterTid < getPeerFloorTid() || afterTid >= lastTid
        ? null
        : changeLog.readFromPeers(afterTid, lastTid, maxBytes);
  }

  /** No change log of a restored cluster has records from before the restore. */
  private long getPeerFloorTid() {
    return Math.max(expiredTid.getAsLong(), state.get().getFirstTid());
  }

  /** Returns the next parts of the summary after {@code afterTid}, or null if they are gone. */
  @Nullable List<ChangeLog.SummaryPart> readParts(long afterTid, ChangeLog.Summary summary) {
    return readIfIntact(afterTid, summary::readParts);
  }

  private <T> @Nullable T readIfIntact(long afterTid, Supplier<@Nullable T> read) {
    try {
      return read.get();
    } catch (DamagedRecordException e) {
      LOG.error("The change log is damaged after TID {}; older caches will be reset", afterTid, e);
      counters.damagedRecords.increment();
      damagedThroughTid = tail.getLastTid();
      return null;
    }
  }

  /**
   * Answers {@code request}, or returns nothing if this server lacks records that are unexpired.
   */
  Optional<Message> listCommitsLocally(ListCommits request) {
    if (request.maxTid() > tail.getLastTid()) {
      return Optional.of(
          new Refused(
              ErrorCode.INVALID_REQUEST,
              "maxTid is %s, but the last TID is %s"
                  .formatted(request.maxTid(), tail.getLastTid())));
    }
    CommitList local = CommitSearch.listCommits(changeLog, request);
    long peerFloorTid = getPeerFloorTid();
    return local.floorTid() > Math.max(request.afterTid(), peerFloorTid)
        ? Optional.empty()
        : Optional.of(
            new CommitList(
                Math.min(local.floorTid(), peerFloorTid),
                local.lastTid(),
                local.commits(),
                listBackwardSteps(request)));
  }

  private List<BackwardStep> listBackwardSteps(ListCommits request) {
    return request.afterTid() < request.maxTid() ? List.of() : state.get().listBackwardSteps();
  }

  /**
   * Follows an empty {@link #listCommitsLocally}, and answers as far as any server knows.
   *
   * @throws ControlException if a peer that may have the records is unavailable
   */
  CommitList listCommitsOnPeers(ListCommits request) {
    long peerFloorTid = getPeerFloorTid();
    long afterTid = Math.max(request.afterTid(), peerFloorTid);
    if (afterTid >= request.maxTid()) {
      return new CommitList(peerFloorTid, request.maxTid(), List.of(), listBackwardSteps(request));
    }
    CommitList list =
        changeLog.listCommitsOnPeers(
            new ListCommits(afterTid, request.maxTid(), request.maxCount(), request.filter()));
    if (list == null || list.floorTid() > Math.max(afterTid, changeLog.getExactFloorTid())) {
      list = CommitSearch.listCommits(changeLog, request);
    }
    return list.floorTid() > afterTid
        ? list
        : new CommitList(peerFloorTid, list.lastTid(), list.commits());
  }

  /** Returns the record of the commit {@code tid}, or nothing if this server lacks the records. */
  Optional<FoundCommit> findCommitLocally(long tid) {
    if (tid <= 0 || tid > tail.getLastTid()) {
      return Optional.of(describeCommit(null));
    }
    CommitRecord record = readIfIntact(tid - 1, () -> changeLog.findRecord(tid));
    boolean isKnown =
        record != null || (tid > damagedThroughTid && tid > changeLog.getExactFloorTid());
    return isKnown ? Optional.of(describeCommit(record)) : Optional.empty();
  }

  /**
   * Follows an empty {@link #findCommitLocally}, and answers as far as any server knows.
   *
   * @throws ControlException if a peer that may have the record is unavailable
   */
  FoundCommit findCommitOnPeers(long tid) {
    return describeCommit(tid > getPeerFloorTid() ? changeLog.findRecordOnPeers(tid) : null);
  }

  /**
   * Returns the lowest TID of this history from {@code minimumTid} on, or nothing if this server
   * lacks the records.
   */
  Optional<Long> findTidLocally(long minimumTid) {
    long tid = skipImpossibleTids(minimumTid);
    long lastTid = tail.getLastTid();
    if (tid <= 0 || tid >= lastTid) {
      return Optional.of(tid);
    }
    return Optional.ofNullable(readIfIntact(tid - 1, () -> changeLog.read(tid - 1, lastTid, 1)))
        .map(batch -> getFirstTid(batch, tid));
  }

  /**
   * Follows an empty {@link #findTidLocally}, and answers as far as any server knows.
   *
   * @throws ControlException if a peer that may have the records is unavailable
   */
  long findTidOnPeers(long minimumTid) {
    long tid = skipImpossibleTids(minimumTid);
    return getFirstTid(readFromPeers(tid - 1, tail.getLastTid(), 1), tid);
  }

  private long skipImpossibleTids(long minimumTid) {
    ReplicatedState current = state.get();
    return current.skipForeignResidues(current.skipAbandonedTids(minimumTid));
  }

  private static FoundCommit describeCommit(@Nullable CommitRecord found) {
    return new FoundCommit(
        found != null, found == null ? CommitRecord.EMPTY : found.selectDetails());
  }

  private static long getFirstTid(@Nullable Invalidations batch, long defaultTid) {
    return batch == null || batch.records().length == 0
        ? defaultTid
        : InvalidationRecords.getFirstTid(batch.records());
  }
}
