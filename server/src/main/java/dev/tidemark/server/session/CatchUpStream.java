package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.OidSet;
import dev.tidemark.server.session.MemoryBudget.Reservation;
import dev.tidemark.storage.ChangeLog.Summary;
import dev.tidemark.storage.ChangeLog.SummaryPart;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The stream messages that one {@link InvalidationCursor} reads from disk: a batch of exact
 * records, or a summary, a few parts at a time. Each read waits for its memory. While others wait,
 * messages that the client is slow to take are dropped and read again later, so such a client holds
 * only a position. The connection's scheduler owns it.
 */
final class CatchUpStream {
  private static final long CONTENDED_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** {@code remainder} is what follows {@code message} in its summary, if anything. */
  private record Item(Message message, int sizeBytes, @Nullable Summary remainder) {}

  private final Connection connection;
  private final Scheduler scheduler;
  private final SessionContext context;
  private final Runnable onProgress;
  private final Queue<Item> items = new ArrayDeque<>();

  /** The unsent remainder of the current summary. */
  private @Nullable Summary summary;

  /** Exists from the request of a read until its last item is sent or dropped. */
  private @Nullable Reservation reservation;

  private long afterTid;
  private boolean readRunning;
  private boolean expired;
  private boolean closed;

  CatchUpStream(Connection connection, SessionContext context, Runnable onProgress) {
    this.connection = connection;
    this.scheduler = connection.getScheduler();
    this.context = context;
    this.onProgress = onProgress;
  }

  /** Returns whether a read waits for memory or for the disk. */
  boolean isReading() {
    return reservation != null && items.isEmpty();
  }

  boolean hasMessage() {
    return !items.isEmpty();
  }

  /** Returns whether the next stream message must be a part of a summary. */
  boolean isInSummary() {
    return summary != null;
  }

  /** Returns whether the connection has room for the next stream message. */
  boolean canSend() {
    return isInSummary() ? connection.isWritable() : connection.isOrderedWritable();
  }

  /** Returns whether the change log no longer holds the next message. */
  boolean isExpired() {
    return expired;
  }

  /** Requests the messages after {@code sentTid}. Requires that there is no read and no message. */
  void requestRead(long sentTid, boolean summaryAllowed) {
    if (closed) {
      return;
    }
    afterTid = sentTid;
    if (summary == null && summaryAllowed) {
      summary = context.catchUpReader().findSummary(sentTid);
    }
    MemoryBudget budget =
        summary == null ? context.budgets().exactRecords : context.budgets().summaries;
    reservation =
        budget.reserveMemory(
            budget.getChangeReadBytes(), () -> scheduler.execute(this::startReadIfGranted));
    startReadIfGranted();
  }

  /** Removes the next message, which the caller must send. */
  Message takeMessage() {
    Item item = items.remove();
    if (summary != null) {
      context.counters().catchUpBytes.add(item.sizeBytes());
    }
    summary = item.remainder();
    if (items.isEmpty()) {
      releaseMemory();
    }
    return item.message();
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

  void close() {
    closed = true;
    if (!readRunning) {
      releaseMemory();
    }
  }

  private void startReadIfGranted() {
    Reservation granted = reservation;
    if (granted == null || !granted.isGranted() || readRunning || hasMessage()) {
      return;
    }
    readRunning = true;
    long tid = afterTid;
    Summary position = summary;
    context
        .catchUpExecutor()
        .execute(
            () -> {
              List<Item> result = position == null ? readBatch(tid) : readParts(tid, position);
              scheduler.execute(() -> completeRead(granted, result));
            });
  }

  private List<Item> readBatch(long tid) {
    Invalidations batch = context.catchUpReader().readBatch(tid);
    return batch == null ? List.of() : List.of(new Item(batch, batch.records().length, null));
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
                    part.remainder()))
        .toList();
  }

  private ChangeSummary createPart(long tid, Summary position, byte[] oids, boolean last) {
    UUID epochId = context.state().get().getHistoryPosition(position.lastTid()).epochId();
    return new ChangeSummary(tid, position.lastTid(), epochId, oids, last);
  }

  private void completeRead(Reservation granted, List<Item> result) {
    readRunning = false;
    expired = result.isEmpty();
    if (closed || expired) {
      releaseMemory();
    } else {
      items.addAll(result);
      granted.setSize(result.stream().mapToLong(Item::sizeBytes).sum());
      scheduleContentionCheck(granted);
    }
    onProgress.run();
  }

  private void scheduleContentionCheck(Reservation granted) {
    scheduler.schedule(
        CONTENDED_HOLD_NANOS,
        () -> {
          if (!granted.equals(reservation)) {
            return;
          }
          if (canSend() || !granted.isContended()) {
            scheduleContentionCheck(granted);
          } else {
            releaseMemory();
            onProgress.run();
          }
        });
  }

  private void releaseMemory() {
    items.clear();
    if (reservation != null) {
      reservation.releaseMemory();
      reservation = null;
    }
  }
}
