package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.wire.EncodedMessage;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one {@link Lane} that wait for credit, and the round-robin scheduler that frames
 * them. In the bulk lane, the queue of single frames alternates with the transfers, which take
 * turns. In the ordered lane, everything is in one queue.
 */
final class SendLane {
  /** The heap of a queued frame, beside its bytes. */
  private static final int ENTRY_BYTES = 48;

  sealed interface Entry {}

  private record Frame(long requestId, byte[] bytes) implements Entry {}

  /** A message that exceeds one frame. */
  final class Transfer implements Entry, OutgoingTransfer {
    private final long requestId;
    private final EncodedMessage message;
    private final Runnable onEnded;

    /** Whether it counts as backlog. The supplier of a transfer in parts paces itself. */
    private final boolean whole;

    private int transferId;
    private int sentBytes;

    /** The offset up to which the receiver has memory. */
    private int windowEndOffset;

    /** Whether it has more than its header. */
    private boolean started;

    private boolean partAwaited;
    private boolean ended;

    private Transfer(long requestId, EncodedMessage message, Runnable onEnded) {
      this.requestId = requestId;
      this.message = message;
      this.onEnded = onEnded;
      this.whole = message.getAvailableBytes() == message.getTotalBytes();
      this.started = whole;
      this.windowEndOffset = message.isUpload() ? limits.frameBytes() : Integer.MAX_VALUE;
    }

    @Override
    public boolean needsPart() {
      partAwaited =
          started && message.getAvailableBytes() > (pool.isScarce() ? 0 : limits.frameBytes());
      return !partAwaited;
    }

    @Override
    public void writePart(ByteBuffer part) {
      if (!ended) {
        started = true;
        message.appendPart(part);
      }
    }

    @Override
    public void cancel() {
      if (!ended) {
        if (sentBytes > 0) {
          writer.writeCancel(transferId);
        }
        endTransfer(this);
      }
    }

    private int getSendableBytes() {
      // A bulk header waits for the first part, which saves a write.
      if (!started && lane == Lane.BULK) {
        return 0;
      }
      return Math.min(message.getAvailableBytes(), windowEndOffset - sentBytes);
    }
  }

  private final Lane lane;
  private final FlowLimits limits;
  private final WindowPool pool;
  private final FrameWriter writer;
  private final SendWindow window;
  private final LongSupplier clock;
  private final Queue<Entry> queue = new ArrayDeque<>(0);

  /** Of the bulk lane. The first has the next turn. */
  private final Queue<Transfer> activeTransfers = new ArrayDeque<>(0);

  /** Those that wait for room among {@link #activeTransfers}. */
  private final Queue<Transfer> waitingTransfers = new ArrayDeque<>(0);

  /** Every transfer that has not ended. */
  private final Set<Transfer> transfers = new LinkedHashSet<>(0);

  private long queuedFrameBytes;
  private long wholeTransferBytes;
  private int startedTransferCount;

  /** The bytes of single frames since the last chunk. */
  private int frameTurnBytes;

  private boolean partNeeded;

  SendLane(Lane lane, FlowLimits limits, WindowPool pool, FrameWriter writer, LongSupplier clock) {
    this.pool = pool;
    this.lane = lane;
    this.limits = limits;
    this.writer = writer;
    this.clock = clock;
    this.window = new SendWindow(limits.frameBytes());
  }

  SendWindow getWindow() {
    return window;
  }

  /** Leaves the frame that was just written in place if it may be sent, and otherwise queues it. */
  void admitLastFrame(long requestId, int frameBytes) {
    boolean mayPass =
        lane == Lane.ORDERED
            || (writer.getBufferedBytes() - frameBytes < limits.getWriteBatchBytes()
                && !hasSendableTransfer());
    if (mayPass && queue.isEmpty() && window.getCredit() > 0) {
      recordFrame(frameBytes);
    } else {
      queue.add(new Frame(requestId, writer.removeLastFrame(frameBytes)));
      queuedFrameBytes += frameBytes;
    }
  }

  /** {@code onEnded} runs once the transfer no longer refers to {@code message}. */
  Transfer addTransfer(long requestId, EncodedMessage message, Runnable onEnded) {
    Transfer transfer = new Transfer(requestId, message, onEnded);
    transfers.add(transfer);
    wholeTransferBytes += transfer.whole ? message.getTotalBytes() : 0;
    if (lane == Lane.ORDERED) {
      queue.add(transfer);
    } else if (activeTransfers.size() < FlowLimits.MAX_TRANSFERS) {
      activeTransfers.add(transfer);
    } else {
      waitingTransfers.add(transfer);
    }
    return transfer;
  }

  @Nullable Transfer findTransfer(long requestId) {
    for (Transfer transfer : transfers) {
      if (transfer.requestId == requestId) {
        return transfer;
      }
    }
    return null;
  }

  /** Ignores a transfer that has ended. */
  void extendWindow(int transferId, int endOffset) {
    for (Transfer transfer : activeTransfers) {
      if (transfer.transferId == transferId) {
        transfer.windowEndOffset = Math.max(transfer.windowEndOffset, endOffset);
      }
    }
  }

  boolean canWriteFrame() {
    return window.getCredit() > 0 && (isQueueSendable() || hasSendableTransfer());
  }

  /** Writes the queue without credit, up to about a frame of the largest size. */
  void writeFinalFrames() {
    while (isQueueSendable() && writer.getBufferedBytes() < Frames.MAX_PAYLOAD_BYTES) {
      writeNextFrame();
    }
  }

  /** Requires {@link #canWriteFrame}. */
  void writeNextFrame() {
    if (!isQueueSendable() || (frameTurnBytes >= window.getChunkBytes() && hasSendableTransfer())) {
      frameTurnBytes = 0;
      writeChunk(selectTransfer());
    } else if (queue.element() instanceof Frame(long _, byte[] bytes)) {
      queue.remove();
      queuedFrameBytes -= bytes.length;
      frameTurnBytes = Math.min(frameTurnBytes + bytes.length, limits.frameBytes());
      writer.writeFrame(bytes);
      recordFrame(bytes.length);
    } else {
      writeChunk((Transfer) queue.element());
    }
  }

  void requestCreditIfDue() {
    if (window.isRequestDue()) {
      requestCredit();
    }
  }

  void requestCredit() {
    window.recordRequest(clock.getAsLong());
    writer.writeCreditRequest(lane);
  }

  /** Returns whether a new message would leave at once. */
  boolean isIdle() {
    return queue.isEmpty() && window.getCredit() > 0 && !hasSendableTransfer();
  }

  /** Returns the unsent bytes, other than those of transfers in parts. */
  long getBacklogBytes() {
    return queuedFrameBytes + wholeTransferBytes;
  }

  /**
   * Counts the earlier frames for a frame, and the earlier transfers for a transfer. It adds one
   * byte for each turn that a transfer awaits, so that the chunks of later transfers lower the
   * result too. Those turns are finite: their count only falls until the transfer's own next chunk.
   */
  long getUnsentBytesThrough(long requestId) {
    long unsentBytes = 0;
    for (Transfer transfer : transfers) {
      unsentBytes += transfer.message.getTotalBytes() - transfer.sentBytes;
      if (transfer.requestId == requestId) {
        return unsentBytes + countPrecedingTurns(transfer);
      }
    }
    unsentBytes = 0;
    for (Entry entry : queue) {
      if (entry instanceof Frame frame) {
        unsentBytes += frame.bytes().length;
        if (frame.requestId() == requestId) {
          return unsentBytes;
        }
      }
    }
    return 0;
  }

  /**
   * Returns the heap of the unsent messages, each of which counts up to {@code maxMessageBytes}.
   */
  long getHeldBytes(long maxMessageBytes) {
    long heldBytes = queuedFrameBytes + (long) ENTRY_BYTES * queue.size();
    if (!transfers.isEmpty()) {
      for (Transfer transfer : transfers) {
        heldBytes += Math.min(maxMessageBytes, transfer.message.getHeldBytes());
      }
    }
    return heldBytes;
  }

  /** Returns whether the supplier of a transfer should hear that it needs a part. */
  boolean isPartNeeded() {
    return partNeeded;
  }

  void clearPartNeeded() {
    partNeeded = false;
  }

  void discardMessages() {
    queue.clear();
    waitingTransfers.clear();
    queuedFrameBytes = 0;
    List.copyOf(transfers).forEach(this::endTransfer);
  }

  private boolean isQueueSendable() {
    Entry first = queue.peek();
    return first instanceof Transfer transfer ? transfer.getSendableBytes() > 0 : first != null;
  }

  private boolean hasSendableTransfer() {
    if (activeTransfers.isEmpty()) {
      return false;
    }
    for (Transfer transfer : activeTransfers) {
      if (transfer.getSendableBytes() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 if {@code transfer} awaits a window, a part or admission, and not its turn. */
  private int countPrecedingTurns(Transfer transfer) {
    int turnCount = 0;
    for (Transfer active : activeTransfers) {
      if (active.equals(transfer)) {
        return transfer.getSendableBytes() > 0 ? turnCount : 0;
      }
      turnCount++;
    }
    return 0;
  }

  private Transfer selectTransfer() {
    Transfer transfer;
    do {
      transfer = activeTransfers.remove();
      activeTransfers.add(transfer);
    } while (transfer.getSendableBytes() == 0);
    return transfer;
  }

  private void writeChunk(Transfer transfer) {
    EncodedMessage message = transfer.message;
    int byteCount = Math.min(window.getChunkBytes(), transfer.getSendableBytes());
    if (transfer.sentBytes == 0) {
      // The lanes number their transfers apart: one with even IDs, the other with odd ones.
      transfer.transferId = 2 * ++startedTransferCount + (lane == Lane.BULK ? 1 : 0);
      recordFrame(
          writer.writeBegin(transfer.requestId, transfer.transferId, lane, message, byteCount));
    } else {
      recordFrame(writer.writeChunk(transfer.requestId, transfer.transferId, message, byteCount));
    }
    transfer.sentBytes += byteCount;
    wholeTransferBytes -= transfer.whole ? byteCount : 0;
    if (transfer.sentBytes == message.getTotalBytes()) {
      endTransfer(transfer);
    } else if (transfer.partAwaited && transfer.needsPart()) {
      partNeeded = true;
    }
  }

  private void recordFrame(int frameBytes) {
    window.recordFrame(frameBytes);
    requestCreditIfDue();
  }

  private void endTransfer(Transfer transfer) {
    transfer.ended = true;
    wholeTransferBytes -= transfer.whole ? transfer.message.getAvailableBytes() : 0;
    transfer.message.discardParts();
    transfers.remove(transfer);
    if (lane == Lane.ORDERED) {
      queue.remove(transfer);
    } else if (!activeTransfers.remove(transfer)) {
      waitingTransfers.remove(transfer);
    } else if (!waitingTransfers.isEmpty()) {
      activeTransfers.add(waitingTransfers.remove());
    }
    transfer.onEnded.run();
  }
}
