package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.MalformedFrameException;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.server.commit.admission.LoadShedding;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.commit.spool.SpoolException;
import dev.tidemark.server.commit.spool.SpoolWriter;
import dev.tidemark.server.commit.validation.CommitCost;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Puts each arriving vote and reservation into the {@link Spool}, on any server. A small one stays
 * decoded, and the others are kept as bytes. Thread-safe.
 */
final class RequestReceiver {
  /** A larger request is not decoded on an event loop, whose other connections would wait. */
  private static final int MAX_DECODED_BYTES = 256 << 10;

  private static final long FULL_DISK_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Gets exactly one call, on any thread. */
  interface Listener {
    void onReceived(ReceivedRequest request);

    void onRefused(Refused refusal);
  }

  private final CommitContext context;
  private final Spool spool;
  private volatile long lastFullDiskNanos;

  RequestReceiver(CommitContext context) {
    this.context = context;
    this.spool = context.spool();
    this.lastFullDiskNanos = context.scheduler().getNanos() - FULL_DISK_MEMORY_NANOS;
  }

  /** Returns whether a request has just been refused because this server's disk is full. */
  boolean isDiskFull() {
    return context.scheduler().getNanos() - lastFullDiskNanos < FULL_DISK_MEMORY_NANOS;
  }

  /** If {@code decodes}, the caller's thread also checks a small request, for the primary. */
  void receiveMessage(PrimaryRequest message, boolean decodes, Listener listener) {
    RequestSize size = RequestSize.measure(message);
    // Finishes, aborts, renewals, releases and queries free resources, so none is refused.
    if (!(message instanceof Vote) && size.equals(RequestSize.EMPTY)) {
      listener.onReceived(ReceivedRequest.createUncharged(message, null));
      return;
    }
    long ownerId =
        message instanceof Vote vote ? vote.commitId().clientId() : ((Reserve) message).clientId();
    ReceivedRequest request = tryKeepDecoded(message, size, ownerId, decodes);
    if (request != null) {
      listener.onReceived(request);
      return;
    }
    // A file costs far more than a small commit, so files for all would prolong the overload.
    int clientCount = isSheddable(message) ? spool.countCongestedOwners() : 0;
    if (LoadShedding.isOverloaded(clientCount)) {
      context.counters().admission.shedCount.incrementAndGet();
      listener.onRefused(LoadShedding.createRefusal("the server's spool", clientCount));
    } else {
      spoolMessage(MessageCodec.encode(message), ownerId, listener);
    }
  }

  /** Returns the sink for an encoded vote or reservation of {@code totalBytes}. */
  TransferSink openUpload(long ownerId, int totalBytes, Listener listener) {
    try {
      return createWriter(spool.allocateBuffer(ownerId, totalBytes), listener);
    } catch (SpoolException e) {
      refuseRequest(e, listener);
      return TransferSink.DISCARD;
    }
  }

  private static boolean isSheddable(PrimaryRequest message) {
    return message instanceof Vote vote
        ? !vote.batch() && vote.reservationId() == 0
        : !((Reserve) message).batch();
  }

  private @Nullable ReceivedRequest tryKeepDecoded(
      PrimaryRequest message, RequestSize size, long ownerId, boolean decodes) {
    long heapBytes = CommitCost.computeHeapBytes(size, List.of());
    if (heapBytes > MAX_DECODED_BYTES) {
      return null;
    }
    ReceivedRequest request = new ReceivedRequest(message, size, null, null, 0, () -> {});
    boolean isEarly = message instanceof Vote vote && !context.hasApplied(vote.snapshotTid());
    return decodes && !isEarly
        ? request.tryDecode(context, ownerId, 0)
        : request.tryCharge(spool, ownerId, heapBytes, null);
  }

  private void spoolMessage(byte[] encoded, long ownerId, Listener listener) {
    try {
      spool.chargeUnwrittenMessage(ownerId, encoded.length);
    } catch (SpoolException e) {
      refuseRequest(e, listener);
      return;
    }
    Runnable onWritten = () -> spool.releaseHeap(ownerId, encoded.length);
    TransferSink sink = openUpload(ownerId, encoded.length, listener);
    sink.writeChunk(encoded, onWritten);
    sink.complete();
  }

  private SpoolWriter createWriter(SpoolBuffer buffer, Listener listener) {
    return new SpoolWriter(
        buffer, written -> readOutline(written, listener), e -> listener.onRefused(e.toRefusal()));
  }

  private static void readOutline(SpoolBuffer buffer, Listener listener) {
    MessageCodec.Outline outline;
    try {
      outline = MessageCodec.decodeOutline(buffer.viewBytes());
    } catch (MalformedFrameException e) {
      buffer.release();
      listener.onRefused(
          new Refused(ErrorCode.INVALID_REQUEST, "The request is malformed: " + e.getMessage()));
      return;
    }
    listener.onReceived(
        new ReceivedRequest(
            (PrimaryRequest) outline.header(), outline.size(), buffer, null, 0, buffer::release));
  }

  private void refuseRequest(SpoolException cause, Listener listener) {
    if (cause.toRefusal().code() == ErrorCode.DISK_FULL) {
      lastFullDiskNanos = context.scheduler().getNanos();
    }
    listener.onRefused(context.createSpoolRefusal(cause));
  }
}
