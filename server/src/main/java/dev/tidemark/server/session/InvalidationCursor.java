package dev.tidemark.server.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.transport.Connection;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * One connection's position in the change log, and the replies that must follow a TID (I6). The
 * cursor stops while the socket is full, so a slow client costs a position, not a queue, and misses
 * nothing (I5). The connection's scheduler owns it.
 */
final class InvalidationCursor {
  private static final int BATCH_BYTES = 64 << 10;

  private record Deferred(long requiredTid, long order, long requestId, Message message) {}

  private final Connection connection;
  private final SessionContext context;
  private final JobQueue jobs;
  private final Runnable onProgress;
  private final Queue<Message> readFromDisk = new ArrayDeque<>();
  private final PriorityQueue<Deferred> deferred =
      new PriorityQueue<>(
          Comparator.comparingLong(Deferred::requiredTid).thenComparingLong(Deferred::order));
  private long deferredCount;
  private volatile long sentTid;
  private boolean readingDisk;
  private boolean summariesAllowed = true;
  private boolean expired;
  private boolean socketFull;
  private boolean awaitingTurn;

  InvalidationCursor(
      Connection connection,
      SessionContext context,
      JobQueue jobs,
      long startTid,
      Runnable onProgress) {
    this.connection = connection;
    this.context = context;
    this.jobs = jobs;
    this.sentTid = startTid;
    this.onProgress = onProgress;
  }

  /** Any thread may call it. */
  long getSentTid() {
    return sentTid;
  }

  int getDeferredCount() {
    return deferred.size();
  }

  /**
   * Returns whether the cursor waits for the socket, the disk or its turn, rather than for a
   * commit.
   */
  boolean isBlocked() {
    return socketFull || readingDisk || awaitingTurn;
  }

  /** Returns whether the change log no longer holds the cursor's next record. */
  boolean isExpired() {
    return expired;
  }

  /** Queues {@code message} behind the invalidation of {@code requiredTid}. */
  void sendAfter(long requiredTid, long requestId, Message message) {
    deferred.add(new Deferred(requiredTid, deferredCount++, requestId, message));
  }

  /**
   * Sends one batch from memory, and leaves any more to the {@link JobQueue}. The caller flushes.
   */
  void advance() {
    long lastTid = context.tail().getLastTid();
    socketFull = !connection.isOrderedWritable();
    if (!socketFull && !awaitingTurn && readFromDisk.isEmpty()) {
      sendNextBatch();
    }
    if (!isBlocked() && !expired && (sentTid < lastTid || !readFromDisk.isEmpty())) {
      awaitingTurn = true;
      jobs.addStep(JobQueue.Kind.CATCH_UP, this::takeTurn);
    }
    // A pong must not split a summary, nor precede one that is being read.
    while (!deferred.isEmpty()
        && deferred.element().requiredTid() <= sentTid
        && !(summariesAllowed && (readingDisk || !readFromDisk.isEmpty()))) {
      Deferred reply = deferred.remove();
      summariesAllowed &= !(reply.message() instanceof Pong);
      Message versions = ContendedVersions.findVersions(reply.message(), context);
      if (versions != null) {
        connection.send(reply.requestId(), versions);
      }
      connection.send(reply.requestId(), reply.message());
    }
  }

  private void takeTurn() {
    awaitingTurn = false;
    if (connection.isOrderedWritable()) {
      sendNextBatch();
    }
    onProgress.run();
  }

  private void sendNextBatch() {
    Message next = readFromDisk.poll();
    if (next == null) {
      if (readingDisk || expired || sentTid >= context.tail().getLastTid()) {
        return;
      }
      next = context.tail().read(sentTid, BATCH_BYTES);
    }
    if (next == null) {
      readDisk();
      return;
    }
    connection.send(0, next);
    if (next instanceof Invalidations batch) {
      sentTid = batch.lastTid();
    } else if (next instanceof ChangeSummary summary && summary.last()) {
      sentTid = summary.lastTid();
    }
  }

  private void readDisk() {
    readingDisk = true;
    long afterTid = sentTid;
    boolean summaryAllowed = summariesAllowed;
    context
        .catchUpExecutor()
        .execute(
            () -> {
              List<Message> messages = context.catchUpReader().read(afterTid, summaryAllowed);
              connection.getScheduler().execute(() -> completeDiskRead(messages));
            });
  }

  private void completeDiskRead(List<Message> messages) {
    readingDisk = false;
    expired = messages.isEmpty();
    readFromDisk.addAll(messages);
    onProgress.run();
  }
}
