package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.wire.EncodedMessage;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.protocol.wire.MalformedFrameException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * The partly received messages of one connection. An upload goes to a {@link TransferSink}, within
 * a window that is reserved before it is granted. Any other message is reassembled.
 */
final class IncomingTransfers {
  /** The heap of a chunk, beside its bytes. */
  private static final int CHUNK_OVERHEAD_BYTES = 32;

  private final class Transfer {
    final long requestId;
    final int transferId;
    final Lane lane;
    final int totalBytes;
    TransferSink sink = TransferSink.DISCARD;
    boolean reassembled;
    int receivedBytes;
    long heldBytes;

    /** What is reserved in the pool; 0 unless this is an accepted upload. */
    int windowBytes;

    int writtenBytes;
    int windowEndOffset = Integer.MAX_VALUE;
    boolean ended;

    Transfer(long requestId, int transferId, Lane lane, int totalBytes) {
      this.requestId = requestId;
      this.transferId = transferId;
      this.lane = lane;
      this.totalBytes = totalBytes;
    }

    void recordWritten(int byteCount) {
      writtenBytes += byteCount;
      if (ended) {
        releaseIfWritten();
      } else if (windowEndOffset < totalBytes
          && (writtenBytes + windowBytes - windowEndOffset >= windowBytes / 4)) {
        grantWindow();
      }
    }

    void grantWindow() {
      windowEndOffset = writtenBytes + windowBytes;
      writer.writeWindow(transferId, windowEndOffset);
      listener.onFramesAdded();
    }

    void releaseIfWritten() {
      if (windowBytes > 0 && writtenBytes == receivedBytes) {
        pool.releaseBytes(windowBytes);
        windowBytes = 0;
      }
    }
  }

  private final FlowLimits limits;
  private final WindowPool pool;
  private final FrameWriter writer;
  private final Multiplexer.Listener listener;
  private final Executor scheduler;
  private final BiConsumer<Long, Message> replySender;
  private final Map<Integer, Transfer> transfersById = new LinkedHashMap<>(0);
  private long heldBytes;
  private long chunkCount;

  IncomingTransfers(
      FlowLimits limits,
      WindowPool pool,
      FrameWriter writer,
      Multiplexer.Listener listener,
      Executor scheduler,
      BiConsumer<Long, Message> replySender) {
    this.limits = limits;
    this.pool = pool;
    this.writer = writer;
    this.listener = listener;
    this.scheduler = scheduler;
    this.replySender = replySender;
  }

  void beginTransfer(long requestId, int transferId, Lane lane, int totalBytes, byte typeByte) {
    if (totalBytes <= 0 || totalBytes > Frames.MAX_MESSAGE_BYTES) {
      throw new MalformedFrameException(
          "A message of %s bytes is outside 1 to %s"
              .formatted(totalBytes, Frames.MAX_MESSAGE_BYTES));
    }
    // The ordered lane adds one.
    if (transfersById.size() > FlowLimits.MAX_TRANSFERS || transfersById.containsKey(transferId)) {
      throw new MalformedFrameException(
          "Transfer %s cannot begin beside %s".formatted(transferId, transfersById.keySet()));
    }
    Transfer transfer = new Transfer(requestId, transferId, lane, totalBytes);
    transfersById.put(transferId, transfer);
    Class<? extends Message> uploadType = EncodedMessage.findUploadType(typeByte);
    if (uploadType != null) {
      beginUpload(transfer, uploadType);
    } else if (totalBytes <= limits.maxReassembledBytes()) {
      transfer.reassembled = true;
      transfer.sink = new ReassemblingSink(message -> listener.onMessage(requestId, message));
    } else {
      refuseTransfer(
          transfer,
          ErrorCode.INVALID_REQUEST,
          "The request has %s bytes; the limit is %s"
              .formatted(totalBytes, limits.maxReassembledBytes()));
    }
  }

  Lane getLane(int transferId) {
    return getTransfer(transferId).lane;
  }

  void addChunk(int transferId, byte[] chunk) {
    Transfer transfer = getTransfer(transferId);
    int allowedBytes =
        Math.min(transfer.totalBytes, transfer.windowEndOffset) - transfer.receivedBytes;
    if (chunk.length > allowedBytes) {
      throw new MalformedFrameException(
          "A chunk of %s bytes exceeds the %s that transfer %s may send"
              .formatted(chunk.length, allowedBytes, transferId));
    }
    chunkCount++;
    transfer.receivedBytes += chunk.length;
    listener.onChunk(transfer.requestId);
    if (transfer.windowBytes > 0) {
      int byteCount = chunk.length;
      transfer.sink.writeChunk(
          chunk, () -> scheduler.execute(() -> transfer.recordWritten(byteCount)));
    } else if (transfer.reassembled) {
      transfer.heldBytes += CHUNK_OVERHEAD_BYTES + chunk.length;
      heldBytes += CHUNK_OVERHEAD_BYTES + chunk.length;
      transfer.sink.writeChunk(chunk, () -> {});
    }
    if (transfer.receivedBytes == transfer.totalBytes) {
      endTransfer(transfer).complete();
    }
  }

  void cancelTransfer(int transferId) {
    endTransfer(getTransfer(transferId)).abort();
  }

  void discardTransfers() {
    List.copyOf(transfersById.keySet()).forEach(this::cancelTransfer);
  }

  /** Returns the heap of the messages that are being reassembled. */
  long getHeldBytes() {
    return heldBytes;
  }

  long getChunkCount() {
    return chunkCount;
  }

  boolean isEmpty() {
    return transfersById.isEmpty();
  }

  boolean hasOrderedTransfer() {
    return transfersById.values().stream().anyMatch(transfer -> transfer.lane == Lane.ORDERED);
  }

  /** Returns whether a transfer waits for its sender, and not for its sink. */
  boolean isAwaitingChunk() {
    return transfersById.values().stream()
        .anyMatch(transfer -> transfer.receivedBytes < transfer.windowEndOffset);
  }

  private void beginUpload(Transfer transfer, Class<? extends Message> type) {
    int windowBytes =
        Math.clamp(pool.getSpareBytes() / 4, limits.frameBytes(), limits.getMaxUploadWindowBytes());
    windowBytes = Math.min(windowBytes, transfer.totalBytes);
    if (!pool.tryReserveBytes(windowBytes)) {
      refuseTransfer(
          transfer,
          ErrorCode.OVERLOADED,
          "The server has no window of %s bytes free for an upload".formatted(windowBytes));
      return;
    }
    transfer.windowBytes = windowBytes;
    transfer.sink = listener.openSink(transfer.requestId, type, transfer.totalBytes);
    if (transfer.sink.equals(TransferSink.DISCARD)) {
      transfer.releaseIfWritten();
    } else {
      transfer.grantWindow();
    }
  }

  /** Its chunks are ignored until the sender cancels it. */
  private void refuseTransfer(Transfer transfer, ErrorCode code, String reason) {
    replySender.accept(transfer.requestId, new Refused(code, reason));
  }

  private Transfer getTransfer(int transferId) {
    Transfer transfer = transfersById.get(transferId);
    if (transfer == null) {
      throw new MalformedFrameException("Transfer " + transferId + " is not in progress");
    }
    return transfer;
  }

  private TransferSink endTransfer(Transfer transfer) {
    transfersById.remove(transfer.transferId);
    heldBytes -= transfer.heldBytes;
    transfer.ended = true;
    transfer.releaseIfWritten();
    return transfer.sink;
  }
}
