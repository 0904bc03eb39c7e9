package dev.tidemark.server.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.transport.Connection;
import java.util.Comparator;
import java.util.PriorityQueue;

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
  private final CatchUpStream catchUp;
  private final PriorityQueue<Deferred> deferred =
      new PriorityQueue<>(
          Comparator.comparingLong(Deferred::requiredTid).thenComparingLong(Deferred::order));
  private long deferredCount;
  private volatile long sentTid;
  private boolean summariesAllowed = true;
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
    this.catchUp = new CatchUpStream(connection, context, onProgress);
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
    return socketFull || catchUp.isReading() || awaitingTurn;
  }

  /** Returns whether the change log no longer holds the cursor's next record. */
  boolean isExpired() {
    return catchUp.isExpired();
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
    socketFull = !catchUp.canSend();
    if (!socketFull && !awaitingTurn && !catchUp.hasMessage()) {
      sendNextBatch();
    }
    if (!isBlocked() && !isExpired() && (sentTid < lastTid || catchUp.hasMessage())) {
      awaitingTurn = true;
      jobs.addStep(JobQueue.Kind.CATCH_UP, this::takeTurn);
    }
    // A pong must not split a summary, nor precede one that is being read.
    while (!deferred.isEmpty()
        && deferred.element().requiredTid() <= sentTid
        && !(summariesAllowed
            && (catchUp.isInSummary() || catchUp.isReading() || catchUp.hasMessage()))) {
      Deferred reply = deferred.remove();
      summariesAllowed &= !(reply.message() instanceof Pong);
      Message versions = ContendedVersions.findVersions(reply.message(), context);
      if (versions != null) {
        connection.send(reply.requestId(), versions);
      }
      connection.send(reply.requestId(), reply.message());
    }
  }

  /** Shows the client that its wait for memory or for the disk is no failure of this server. */
  void sendProgressIfReading() {
    if (catchUp.isReading() && connection.isWritable()) {
      connection.send(0, catchUp.createProgressMessage());
      connection.flush();
    }
  }

  void close() {
    catchUp.close();
  }

  private void takeTurn() {
    awaitingTurn = false;
    if (catchUp.canSend()) {
      sendNextBatch();
    }
    onProgress.run();
  }

  private void sendNextBatch() {
    if (catchUp.hasMessage()) {
      sendMessage(catchUp.takeMessage());
    } else if (!catchUp.isReading() && !isExpired() && sentTid < context.tail().getLastTid()) {
      Message batch = catchUp.isInSummary() ? null : context.tail().read(sentTid, BATCH_BYTES);
      if (batch == null) {
        catchUp.requestRead(sentTid, summariesAllowed);
      } else {
        sendMessage(batch);
      }
    }
  }

  private void sendMessage(Message message) {
    if (message instanceof Invalidations batch) {
      connection.send(0, context.largeRecords().internBatch(batch));
      sentTid = batch.lastTid();
      return;
    }
    connection.send(0, message);
    if (message instanceof ChangeSummary summary && summary.last()) {
      sentTid = summary.lastTid();
    }
  }
}
