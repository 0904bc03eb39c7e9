package dev.tidemark.server.session;

import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.server.ServerCounters;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.DamagedRecordException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the durable change log for cursors that are behind the tail. Thread-safe; reads block. */
public final class CatchUpReader {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpReader.class);
  private static final int BATCH_BYTES = 128 << 10;

  private final ChangeLog changeLog;
  private final ChangeTail tail;
  private final Supplier<ReplicatedState> state;
  private final ServerCounters counters;

  /** A cache below this TID would need a damaged record, so it is reset instead. */
  private volatile long damagedThroughTid;

  public CatchUpReader(
      ChangeLog changeLog,
      ChangeTail tail,
      Supplier<ReplicatedState> state,
      ServerCounters counters) {
    this.changeLog = changeLog;
    this.tail = tail;
    this.state = state;
    this.counters = counters;
  }

  boolean canResumeFrom(long watermark) {
    return watermark >= Math.max(changeLog.getSummaryFloorTid(), damagedThroughTid);
  }

  /**
   * Returns the next stream messages after {@code afterTid}: one batch, the parts of one summary,
   * or nothing if they are no longer retained.
   */
  List<Message> read(long afterTid, boolean summaryAllowed) {
    long maxTid = tail.getLastTid();
    try {
      ChangeLog.Summary summary = summaryAllowed ? changeLog.readSummary(afterTid, maxTid) : null;
      if (summary != null) {
        return toMessages(afterTid, summary);
      }
      Invalidations batch = changeLog.read(afterTid, maxTid, BATCH_BYTES);
      if (batch == null) {
        return List.of();
      }
      counters.catchUpBytes.add(batch.records().length);
      return List.of(batch);
    } catch (DamagedRecordException e) {
      LOG.error("The change log is damaged after TID {}; older caches will be reset", afterTid, e);
      counters.damagedRecords.increment();
      damagedThroughTid = maxTid;
      return List.of();
    }
  }

  /** Returns the lowest TID of this history from {@code minimumTid} on, as far as it is known. */
  long findTid(long minimumTid) {
    long tid = state.get().skipAbandonedTids(minimumTid);
    long lastTid = tail.getLastTid();
    if (tid <= 0 || tid >= lastTid) {
      return tid;
    }
    try {
      Invalidations batch = changeLog.read(tid - 1, lastTid, 1);
      return batch == null || batch.records().length == 0
          ? tid
          : InvalidationRecords.getFirstTid(batch.records());
    } catch (DamagedRecordException e) {
      LOG.error("The change log is damaged at TID {}", tid, e);
      counters.damagedRecords.increment();
      return tid;
    }
  }

  private List<Message> toMessages(long afterTid, ChangeLog.Summary summary) {
    UUID epochId = state.get().getHistoryPosition(summary.lastTid()).epochId();
    List<Message> messages = new ArrayList<>();
    for (byte[] part : summary.parts()) {
      boolean last = messages.size() + 1 == summary.parts().size();
      messages.add(new ChangeSummary(afterTid, summary.lastTid(), epochId, part, last));
      counters.catchUpBytes.add(part.length);
    }
    return messages;
  }
}
