package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.FoundTid;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.session.read.PartSender;
import dev.tidemark.server.session.read.ReadQueue;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.control.ControlException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers one client's reads of the change log, apart from its stream. What this server lacks is
 * read from its peers in a queue of its own, so that a slow peer delays nothing else. The
 * connection's scheduler owns it.
 */
final class ChangeRequests {
  /** If {@code largeBatch} is not null, {@code message} is only its header. */
  private record Reply(Message message, @Nullable LargeBatch largeBatch) {}

  private final Connection connection;
  private final CatchUpReader reader;
  private final ReadQueues.Clients reads;
  private final RequestQueue queue;
  private final Runnable onProgress;
  private final Map<Long, PartSender> sendersByRequestId = new LinkedHashMap<>(0);

  /** {@code onProgress} must call {@link #sendParts} in a later task. */
  ChangeRequests(
      Connection connection,
      CatchUpReader reader,
      ReadQueues.Clients reads,
      RequestQueue queue,
      Runnable onProgress) {
    this.connection = connection;
    this.reader = reader;
    this.reads = reads;
    this.queue = queue;
    this.onProgress = onProgress;
  }

  void readChanges(long requestId, long afterTid) {
    addRequest(
        requestId,
        () -> Optional.ofNullable(reader.readBatch(afterTid)).map(Changes::new),
        () -> {
          Invalidations batch = reader.readBatchFromPeers(afterTid);
          return batch == null ? createExpiry(afterTid) : new Changes(batch);
        });
  }

  void findTid(long requestId, long minimumTid) {
    addRequest(
        requestId,
        () -> reader.findTidLocally(minimumTid).map(FoundTid::new),
        () -> new FoundTid(reader.findTidOnPeers(minimumTid)));
  }

  void findCommit(long requestId, long tid) {
    addRequest(
        requestId,
        () -> reader.findCommitLocally(tid).map(Message.class::cast),
        () -> reader.findCommitOnPeers(tid));
  }

  void listCommits(long requestId, ListCommits request) {
    addRequest(
        requestId,
        (long) Long.BYTES * request.filter().oids().length,
        () -> reader.listCommitsLocally(request),
        () -> reader.listCommitsOnPeers(request));
  }

  void sendParts() {
    if (!sendersByRequestId.isEmpty()) {
      sendersByRequestId.values().forEach(PartSender::sendNextPart);
    }
  }

  private void addRequest(
      long requestId, Supplier<Optional<Message>> localRead, Supplier<Message> peerRead) {
    addRequest(requestId, 0, localRead, peerRead);
  }

  private void addRequest(
      long requestId,
      long requestBytes,
      Supplier<Optional<Message>> localRead,
      Supplier<Message> peerRead) {
    queue.addTask(
        requestId,
        requestBytes,
        onEnded ->
            reads
                .changes()
                .submitRead(
                    InvalidationRecords.MAX_BATCH_BYTES,
                    () -> localRead.get().map(message -> prepareReply(message, false)),
                    reply ->
                        reply.ifPresentOrElse(
                            local -> sendReply(requestId, local, reads.changes(), onEnded),
                            () -> readFromPeers(requestId, peerRead, onEnded))));
  }

  private void readFromPeers(long requestId, Supplier<Message> peerRead, Runnable onEnded) {
    reads
        .peers()
        .submitRead(
            ReadQueues.PEER_READ_BYTES,
            () -> prepareReply(computeReply(peerRead), true),
            reply -> sendReply(requestId, reply, reads.peers(), onEnded));
  }

  /** Returns the result of {@code peerRead}, or a refusal if it needs an unavailable peer. */
  private static Message computeReply(Supplier<Message> peerRead) {
    try {
      return peerRead.get();
    } catch (ControlException failure) {
      return new Refused(failure.getCode(), String.valueOf(failure.getMessage()));
    }
  }

  private Reply prepareReply(Message message, boolean fromPeers) {
    LargeBatch large =
        message instanceof Changes(Invalidations batch)
            ? reader.divideIfLarge(batch, connection.getFrameBytes(), fromPeers)
            : null;
    return new Reply(large == null ? message : new Changes(large.header()), large);
  }

  private void sendReply(
      long requestId, Reply reply, ReadQueue.Client queueClient, Runnable onEnded) {
    LargeBatch batch = reply.largeBatch();
    if (batch == null) {
      connection.send(requestId, reply.message());
      onEnded.run();
      return;
    }
    Consumer<Boolean> onTransferEnded =
        complete -> {
          sendersByRequestId.remove(requestId);
          if (!complete) {
            connection.send(
                requestId,
                new Refused(
                    ErrorCode.UNAVAILABLE,
                    "The changes after TID "
                        + batch.header().previousTid()
                        + " became unreadable"));
          }
          onEnded.run();
        };
    sendersByRequestId.put(
        requestId,
        new PartSender(
            connection,
            requestId,
            reply.message(),
            batch.recordBytes(),
            queueClient,
            batch.source(),
            onTransferEnded,
            onProgress));
    onProgress.run();
  }

  private static Refused createExpiry(long afterTid) {
    return new Refused(
        ErrorCode.CHANGES_EXPIRED, "The changes after TID " + afterTid + " are not retained");
  }
}
