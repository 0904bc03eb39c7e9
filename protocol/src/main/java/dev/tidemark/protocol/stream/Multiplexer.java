package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.wire.EncodedMessage;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * One end of a connection's streams: it turns messages into frames as the receiver's credit allows,
 * and frames into messages and credit. It has no socket, thread or timer. Confined to the
 * connection's scheduler.
 *
 * <p>An end consumes every frame at once, and credit frames need no credit. So a lane never waits
 * for anything but the network and the remote scheduler. Only an upload also waits for its sink.
 */
public final class Multiplexer {
  /** Receives what arrives. */
  public interface Listener {
    void onMessage(long requestId, Message message);

    /** Reports a part of the message with {@code requestId}. */
    default void onChunk(long requestId) {}

    /** Returns the sink for an upload of {@code totalBytes}. */
    default TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      return new ReassemblingSink(message -> onMessage(requestId, message));
    }

    /** Asks for a flush of the frames that this end has added by itself. */
    default void onFramesAdded() {}
  }

  /** The credit that this end owes for one lane. */
  private static final class ReceiveLane {
    long receivedBytes;
    long creditedBytes;
    boolean requested;
  }

  private final FlowLimits limits;
  private final WindowPool pool;
  private final FrameWriter writer;
  private final Listener listener;
  private final LongSupplier clock;
  private final SendLane orderedOutput;
  private final SendLane bulkOutput;
  private final ReceiveLane orderedInput = new ReceiveLane();
  private final ReceiveLane bulkInput = new ReceiveLane();
  private final IncomingTransfers incomingTransfers;
  private final FrameReader.Visitor visitor = new FrameVisitor();
  private long acknowledgementCount;

  /**
   * Creates an end that writes its frames to {@code writer}.
   *
   * @param scheduler runs the tasks that sinks submit from other threads
   * @param clock monotonic nanoseconds, which only size the windows
   */
  public Multiplexer(
      FlowLimits limits,
      WindowPool pool,
      FrameWriter writer,
      Listener listener,
      Executor scheduler,
      LongSupplier clock) {
    this.limits = limits;
    this.pool = pool;
    this.writer = writer;
    this.listener = listener;
    this.clock = clock;
    orderedOutput = new SendLane(Lane.ORDERED, limits, pool, writer, clock);
    bulkOutput = new SendLane(Lane.BULK, limits, pool, writer, clock);
    incomingTransfers =
        new IncomingTransfers(limits, pool, writer, listener, scheduler, this::sendRefusal);
  }

  /** Measures the round trip, while little is in flight. Call it once the remote end is ready. */
  public void measureRoundTrip() {
    for (SendLane lane : List.of(orderedOutput, bulkOutput)) {
      if (!lane.getWindow().isRequestOpen()) {
        lane.requestCredit();
      }
    }
  }

  /** Writes {@code message} as a frame, or queues it for {@link #writeQueuedFrames}. */
  public void send(long requestId, Message message) {
    Lane lane = Lane.findLane(message);
    if (message instanceof Goodbye) {
      writeFinalFrames();
    }
    if (lane == null) {
      writer.tryWriteMessage(requestId, message, Frames.MAX_PAYLOAD_BYTES);
      return;
    }
    int frameBytes = writer.tryWriteMessage(requestId, message, limits.frameBytes());
    if (frameBytes == FrameWriter.TOO_LARGE) {
      getOutput(lane).addTransfer(requestId, EncodedMessage.encode(message), () -> {});
    } else {
      getOutput(lane).admitLastFrame(requestId, frameBytes);
    }
  }

  /** Sends a bulk message, and runs {@code onReleased} once it no longer reads {@code encoding}. */
  public void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased) {
    EncodedMessage message = EncodedMessage.wrap(encoding);
    if (message.getTotalBytes() > limits.frameBytes()) {
      bulkOutput.addTransfer(requestId, message, onReleased);
    } else {
      bulkOutput.admitLastFrame(requestId, writer.writeMessage(requestId, message));
      onReleased.run();
    }
  }

  /** Starts to send {@code header}, whose last array is empty, with {@code arrayBytes} in it. */
  public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
    return getOutput(Objects.requireNonNull(Lane.findLane(header)))
        .addTransfer(requestId, EncodedMessage.encodeHeader(header, arrayBytes), () -> {});
  }

  /** Drops a large bulk message whose last chunk is unsent, and returns whether there was one. */
  public boolean cancelTransfer(long requestId) {
    SendLane.Transfer transfer = bulkOutput.findTransfer(requestId);
    if (transfer != null) {
      transfer.cancel();
    }
    return transfer != null;
  }

  /** Consumes one frame of {@code input}. Returns false if it has not arrived completely. */
  public boolean receiveFrame(ByteBuffer input) {
    return FrameReader.readFrame(input, visitor);
  }

  /** Adds the queued frames that have credit, ordered ones first, up to one batch. */
  public void writeQueuedFrames() {
    while (hasBatchRoom() && orderedOutput.canWriteFrame()) {
      orderedOutput.writeNextFrame();
    }
    while (hasBatchRoom() && bulkOutput.canWriteFrame()) {
      bulkOutput.writeNextFrame();
    }
  }

  /** Adds the queued ordered frames before a close, after which no credit could arrive. */
  public void writeFinalFrames() {
    orderedOutput.writeFinalFrames();
  }

  /** Adds the credit that was requested, and other credit only if that causes no further write. */
  public void writeCredit() {
    writeCredit(Lane.ORDERED, orderedInput);
    writeCredit(Lane.BULK, bulkInput);
  }

  public boolean isCreditRequested() {
    return orderedInput.requested || bulkInput.requested;
  }

  public boolean hasSendableFrame() {
    return orderedOutput.canWriteFrame() || bulkOutput.canWriteFrame();
  }

  /** Returns whether a sender should produce another message for {@code lane}. */
  public boolean isWritable(Lane lane) {
    if (lane == Lane.ORDERED) {
      return orderedOutput.isIdle() && writer.getBufferedBytes() < 2 * limits.frameBytes();
    }
    return pool.isScarce()
        ? bulkOutput.isIdle() && hasBatchRoom()
        : bulkOutput.getBacklogBytes() < limits.getMaxBacklogBytes();
  }

  /** Returns how many bytes of {@code lane} could leave now. */
  public int getCredit(Lane lane) {
    return Math.max(0, getOutput(lane).getWindow().getCredit());
  }

  public boolean lacksCredit() {
    return getCredit(Lane.ORDERED) == 0 || getCredit(Lane.BULK) == 0;
  }

  /** Returns whether an {@link OutgoingTransfer} has started to need a part. */
  public boolean isPartNeeded() {
    return orderedOutput.isPartNeeded() || bulkOutput.isPartNeeded();
  }

  public void clearPartNeeded() {
    orderedOutput.clearPartNeeded();
    bulkOutput.clearPartNeeded();
  }

  public long getUnsentBytes() {
    return writer.getBufferedBytes()
        + orderedOutput.getBacklogBytes()
        + bulkOutput.getBacklogBytes();
  }

  /** Returns the unsent bytes of a bulk message and of those before it, or 0 if it was sent. */
  public long getUnsentBytesThrough(long requestId) {
    return bulkOutput.getUnsentBytesThrough(requestId);
  }

  /** Returns how many requests for credit the remote end has answered. */
  public long getAcknowledgementCount() {
    return acknowledgementCount;
  }

  /**
   * Returns the heap of the queued and the reassembled messages. One that its sender could not
   * divide counts up to a third of the pool, so that it can be sent at all.
   */
  public long getHeldBytes() {
    long maxMessageBytes = pool.getCapacityBytes() / 3;
    return orderedOutput.getHeldBytes(maxMessageBytes)
        + bulkOutput.getHeldBytes(maxMessageBytes)
        + incomingTransfers.getHeldBytes();
  }

  /** Returns a total that changes when the remote end has taken a frame or has sent a chunk. */
  public long getProgress() {
    return orderedOutput.getWindow().getCreditedBytes()
        + bulkOutput.getWindow().getCreditedBytes()
        + incomingTransfers.getChunkCount();
  }

  public boolean isReceivingTransfer() {
    return !incomingTransfers.isEmpty();
  }

  public boolean isReceivingOrderedTransfer() {
    return incomingTransfers.hasOrderedTransfer();
  }

  /** Returns whether the remote end has credit for a chunk that it has not sent. */
  public boolean isAwaitingChunk() {
    return incomingTransfers.isAwaitingChunk();
  }

  /** Drops every unsent and partly received message. */
  public void discardMessages() {
    orderedOutput.discardMessages();
    bulkOutput.discardMessages();
    incomingTransfers.discardTransfers();
  }

  private boolean hasBatchRoom() {
    return writer.getBufferedBytes() < limits.getWriteBatchBytes();
  }

  private void writeCredit(Lane lane, ReceiveLane input) {
    if (input.requested
        || (writer.getBufferedBytes() > 0
            && input.receivedBytes - input.creditedBytes >= limits.frameBytes() / 16)) {
      writer.writeCredit(lane, input.requested, input.receivedBytes);
      input.creditedBytes = input.receivedBytes;
      input.requested = false;
    }
  }

  private void sendRefusal(long requestId, Message refusal) {
    send(requestId, refusal);
    listener.onFramesAdded();
  }

  private SendLane getOutput(Lane lane) {
    return lane == Lane.ORDERED ? orderedOutput : bulkOutput;
  }

  private ReceiveLane getInput(Lane lane) {
    return lane == Lane.ORDERED ? orderedInput : bulkInput;
  }

  private final class FrameVisitor implements FrameReader.Visitor {
    @Override
    public void visitMessage(long requestId, Message message, int frameBytes) {
      Lane lane = Lane.findLane(message);
      if (lane != null) {
        getInput(lane).receivedBytes += frameBytes;
      }
      listener.onMessage(requestId, message);
    }

    @Override
    public void visitBegin(
        long requestId, int transferId, Lane lane, int totalBytes, byte typeByte) {
      incomingTransfers.beginTransfer(requestId, transferId, lane, totalBytes, typeByte);
    }

    @Override
    public void visitChunk(int transferId, byte[] chunk, int frameBytes) {
      getInput(incomingTransfers.getLane(transferId)).receivedBytes += frameBytes;
      incomingTransfers.addChunk(transferId, chunk);
    }

    @Override
    public void visitCancel(int transferId) {
      incomingTransfers.cancelTransfer(transferId);
    }

    @Override
    public void visitWindow(int transferId, int endOffset) {
      bulkOutput.extendWindow(transferId, endOffset);
    }

    @Override
    public void visitCreditRequest(Lane lane) {
      getInput(lane).requested = true;
    }

    @Override
    public void visitCredit(Lane lane, boolean requested, long receivedBytes) {
      SendLane output = getOutput(lane);
      output.getWindow().recordCredit(receivedBytes);
      if (requested) {
        output.getWindow().recordAnswer(clock.getAsLong());
        acknowledgementCount++;
      }
      output.requestCreditIfDue();
    }
  }
}
