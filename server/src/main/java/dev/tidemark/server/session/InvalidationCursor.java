package dev.tidemark.server.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ChangeSummary;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.server.popularity.Subscription;
import dev.tidemark.server.session.read.PartSender;
import dev.tidemark.server.session.read.ReadQueue;
import dev.tidemark.transport.Connection;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One connection's position in the change log, and the replies that must follow a TID (I6). The
 * cursor stops while the client gives no credit, so a slow client costs a position, not a queue,
 * and misses nothing (I5). The connection's scheduler owns it.
 */
final class InvalidationCursor {
  private static final int BATCH_BYTES = 64 << 10;

  private record Deferred(long requiredTid, long order, long requestId, Message message) {}

  private final Connection connection;
  private final SessionContext context;
  private final JobQueue jobs;
  private final ReadQueue.Client reads;
  private final Subscription subscription;
  private final Runnable onProgress;
  private final CatchUpStream catchUp;
  private final PriorityQueue<Deferred> deferred =
      new PriorityQueue<>(
          1, Comparator.comparingLong(Deferred::requiredTid).thenComparingLong(Deferred::order));
  private long deferredCount;
  private volatile long sentTid;
  private boolean summariesAllowed = true;
  private boolean laneFull;
  private boolean awaitingTurn;
  private boolean expired;

  /** Sends the large batch that follows {@link #sentTid}. */
  private @Nullable PartSender largeBatch;

  InvalidationCursor(
      Connection connection,
      SessionContext context,
      JobQueue jobs,
      ReadQueue.Client reads,
      Subscription subscription,
      long startTid,
      Runnable onProgress) {
    this.connection = connection;
    this.context = context;
    this.jobs = jobs;
    this.reads = reads;
    this.subscription = subscription;
    this.sentTid = startTid;
    this.onProgress = onProgress;
    this.catchUp = new CatchUpStream(connection, context, reads, onProgress);
  }

  /** Any thread may call it. */
  long getSentTid() {
    return sentTid;
  }

  int getDeferredCount() {
    return deferred.size();
  }

  /**
   * Returns whether the cursor waits for credit, the disk or its turn, rather than for a commit.
   */
  boolean isBlocked() {
    return laneFull || catchUp.isReading() || awaitingTurn;
  }

  /** Returns whether the change log no longer holds the cursor's next record. */
  boolean isExpired() {
    return expired || catchUp.isExpired();
  }

  long getHeldBytes() {
    return catchUp.getHeldBytes();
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
    if (!awaitingTurn && !catchUp.hasMessage() && canSend()) {
      sendNextBatch();
    }
    if (largeBatch != null) {
      largeBatch.sendNextPart();
    }
    laneFull = !canSend();
    if (laneFull) {
      catchUp.dropUnsendableMessages();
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
      if (versions != null && connection.isWritable(Lane.BULK)) {
        connection.send(reply.requestId(), versions);
      }
      connection.send(reply.requestId(), reply.message());
    }
  }

  /** Shows the client that its wait for the disk is no failure of this server. */
  void sendProgressIfReading() {
    if ((catchUp.isReading() && canSend()) || (largeBatch != null && largeBatch.isReading())) {
      connection.send(0, catchUp.createProgressMessage());
      connection.flush();
    }
  }

  /** Returns whether it has freed memory that the client was too slow to take. */
  boolean dropUnsendableMessages() {
    long heldBytes = catchUp.getHeldBytes();
    catchUp.dropUnsendableMessages();
    return catchUp.getHeldBytes() < heldBytes;
  }

  private boolean canSend() {
    return largeBatch == null && connection.isWritable(Lane.ORDERED);
  }

  private void takeTurn() {
    awaitingTurn = false;
    if (canSend()) {
      sendNextBatch();
    }
    onProgress.run();
  }

  private void sendNextBatch() {
    if (catchUp.hasMessage()) {
      CatchUpStream.Item item = catchUp.takeItem();
      sendMessage(item.message(), item.largeBatch());
    } else if (!catchUp.isReading() && !isExpired() && sentTid < context.tail().getLastTid()) {
      Invalidations batch = catchUp.isInSummary() ? null : readFromMemory();
      if (batch == null) {
        catchUp.requestRead(sentTid, summariesAllowed);
      } else {
        subscription.pushVersions(batch);
        sendMessage(
            batch, context.catchUpReader().divideIfLarge(batch, connection.getFrameBytes(), false));
      }
    }
  }

  private @Nullable Invalidations readFromMemory() {
    Invalidations batch = context.catchUpReader().findLargeBatch(sentTid);
    return batch != null ? batch : context.tail().read(sentTid, BATCH_BYTES);
  }

  private void startLargeBatch(LargeBatch batch) {
    largeBatch =
        new PartSender(
            connection,
            0,
            batch.header(),
            batch.recordBytes(),
            reads,
            batch.source(),
            complete -> {
              largeBatch = null;
              expired = !complete;
              if (complete) {
                sentTid = batch.header().lastTid();
              }
            },
            onProgress);
  }

  private void sendMessage(Message message, @Nullable LargeBatch parts) {
    if (parts != null) {
      startLargeBatch(parts);
      return;
    }
    connection.send(0, message);
    if (message instanceof Invalidations batch) {
      sentTid = batch.lastTid();
    } else if (message instanceof ChangeSummary summary && summary.last()) {
      sentTid = summary.lastTid();
    }
  }
}
