package dev.tidemark.server.session;

import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.server.session.read.ReadQueue;
import dev.tidemark.storage.ChangeLog.Summary;
import dev.tidemark.storage.ChangeLog.SummaryPart;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stream messages that one {@link InvalidationCursor} reads from disk: a batch of exact
 * records, or a summary, a few parts at a time. While memory is scarce, messages that the client is
 * slow to take are dropped and read again later, so such a client holds only a position. The
 * connection's scheduler owns it.
 */
final class CatchUpStream {
  /** What {@link Summary#readParts} usually returns at most. */
  private static final int SUMMARY_READ_BYTES = 2 << 20;

  /**
   * One message.
   *
   * @param remainder what follows {@code message} in its summary, if anything
   * @param largeBatch if not null, it is sent in place of {@code message}, which is its header
   */
  record Item(
      Message message,
      int sizeBytes,
      @Nullable Summary remainder,
      @Nullable LargeBatch largeBatch) {}

  private final Connection connection;
  private final ReadQueue.Client reads;
  private final SessionContext context;
  private final Runnable onProgress;
  private final Deque<Item> items = new ArrayDeque<>(0);

  /** The unsent remainder of the current summary. */
  private @Nullable Summary summary;

  private long afterTid;
  private boolean readRunning;
  private boolean expired;
  private long heldBytes;

  CatchUpStream(
      Connection connection, SessionContext context, ReadQueue.Client reads, Runnable onProgress) {
    this.connection = connection;
    this.reads = reads;
    this.context = context;
    this.onProgress = onProgress;
  }

  /** Returns whether a read waits for its turn or for the disk. */
  boolean isReading() {
    return readRunning;
  }

  boolean hasMessage() {
    return !items.isEmpty();
  }

  /** Returns whether the next stream message must be a part of a summary. */
  boolean isInSummary() {
    return summary != null;
  }

  long getHeldBytes() {
    return heldBytes;
  }

  /** Returns whether the change log no longer holds the next message. */
  boolean isExpired() {
    return expired;
  }

  /** Requests the messages after {@code sentTid}. Requires that there is no read and no message. */
  void requestRead(long sentTid, boolean summaryAllowed) {
    afterTid = sentTid;
    if (summary == null && summaryAllowed) {
      summary = context.catchUpReader().findSummary(sentTid);
    }
    readRunning = true;
    Summary position = summary;
    if (position == null) {
      reads.submitRead(
          InvalidationRecords.MAX_BATCH_BYTES, () -> readBatch(sentTid), this::completeRead);
    } else {
      reads.submitRead(SUMMARY_READ_BYTES, () -> readParts(sentTid, position), this::completeRead);
    }
  }

  /** Removes the next message, which the caller must send. */
  Item takeItem() {
    Item item = items.remove();
    if (summary != null) {
      context.counters().catchUpBytes.add(item.sizeBytes());
    }
    summary = item.remainder();
    heldBytes -= item.sizeBytes();
    return item;
  }

  /**
   * Returns a message without effect. In a summary it is an empty part, which a client counts as
   * progress; after a reconnection, the summary would start again.
   */
  Message createProgressMessage() {
    return summary == null
        ? new KeepAlive()
        : createPart(afterTid, summary, OidSet.createEmptyPart(), false);
  }

  /** While memory is scarce, keeps only the messages for which the client has credit. */
  void dropUnsendableMessages() {
    if (connection.getWindowPool().isScarce()) {
      int credit = connection.isWritable(Lane.ORDERED) ? connection.getCredit(Lane.ORDERED) : 0;
      while (!items.isEmpty() && heldBytes - items.getLast().sizeBytes() >= credit) {
        heldBytes -= items.removeLast().sizeBytes();
      }
    }
  }

  private List<Item> readBatch(long tid) {
    Invalidations batch = context.catchUpReader().readBatch(tid);
    if (batch == null) {
      return List.of();
    }
    LargeBatch large =
        context.catchUpReader().divideIfLarge(batch, connection.getFrameBytes(), false);
    return List.of(
        large == null
            ? new Item(batch, batch.records().length, null, null)
            : new Item(large.header(), 0, null, large));
  }

  private List<Item> readParts(long tid, Summary position) {
    List<SummaryPart> parts = context.catchUpReader().readParts(tid, position);
    if (parts == null) {
      return List.of();
    }
    return parts.stream()
        .map(
            part ->
                new Item(
                    createPart(tid, position, part.oids(), part.remainder() == null),
                    part.oids().length,
                    part.remainder(),
                    null))
        .toList();
  }

  private ChangeSummary createPart(long tid, Summary position, byte[] oids, boolean last) {
    UUID epochId = context.state().get().getHistoryPosition(position.lastTid()).epochId();
    return new ChangeSummary(tid, position.lastTid(), epochId, oids, last);
  }

  private void completeRead(List<Item> result) {
    readRunning = false;
    expired = result.isEmpty();
    items.addAll(result);
    heldBytes = result.stream().mapToLong(Item::sizeBytes).sum();
    dropUnsendableMessages();
    onProgress.run();
  }
}
