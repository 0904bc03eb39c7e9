package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Bulk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns messages into the outgoing bytes of one connection. Consecutive frames share a buffer, so a
 * flush is one system call. Confined to the connection's thread.
 */
public final class FrameWriter {
  private static final int INITIAL_BUFFER_BYTES = 16 << 10;

  private final ByteBufAllocator allocator;
  private final FieldWriter fields = new FieldWriter();
  private final @Nullable ChunkedMessage[] lanes = new ChunkedMessage[Frames.LANE_COUNT];
  private final ArrayDeque<ChunkedMessage> waitingForLane = new ArrayDeque<>();
  private long chunkedBytes;
  private int nextLane;

  /** Creates a writer whose first bytes are the preamble. */
  public FrameWriter(ByteBufAllocator allocator) {
    this.allocator = allocator;
    getBuffer().writeInt(Frames.MAGIC).writeShort(Frames.VERSION);
  }

  /** Appends a frame, or queues a large bulk message for {@link #writeChunk}. */
  public void write(long requestId, Message message) {
    if (message instanceof Bulk bulk && MessageEncoder.estimateBytes(bulk) > Frames.CHUNK_BYTES) {
      ChunkedMessage chunked = new ChunkedMessage(requestId, bulk);
      waitingForLane.add(chunked);
      chunkedBytes += chunked.getRemainingBytes();
      return;
    }
    int frameIndex = beginFrame(requestId);
    MessageEncoder.encode(message, fields);
    endFrame(frameIndex);
  }

  /** Appends one chunk, taking the lanes in turn. Requires {@link #getChunkedBytes} above 0. */
  public void writeChunk() {
    int lane;
    ChunkedMessage message;
    do {
      lane = nextLane;
      nextLane = (lane + 1) % lanes.length;
      message = lanes[lane] != null ? lanes[lane] : pollStartableMessage();
    } while (message == null);
    int byteCount = Math.min(Frames.CHUNK_BYTES, message.getRemainingBytes());
    boolean last = byteCount == message.getRemainingBytes();
    int frameIndex = beginFrame(message.requestId);
    fields
        .putEnum(MessageType.CHUNK)
        .buffer
        .writeByte(lane)
        .writeBoolean(last)
        .ensureWritable(byteCount);
    message.transferTo(fields.buffer, byteCount);
    endFrame(frameIndex);
    chunkedBytes -= byteCount;
    lanes[lane] = last ? null : message;
  }

  /** Returns the size of the frames that {@link #takeBuffer} would return. */
  public int getBufferedBytes() {
    return fields.buffer.readableBytes();
  }

  /** Returns the bytes of large messages that are not framed yet. */
  public long getChunkedBytes() {
    return chunkedBytes;
  }

  /** Hands the buffered frames to the caller, who must release them. */
  public ByteBuf takeBuffer() {
    ByteBuf frames = fields.buffer;
    fields.buffer = Unpooled.EMPTY_BUFFER;
    return frames;
  }

  /** Drops everything unsent. */
  public void discard() {
    takeBuffer().release();
    waitingForLane.clear();
    Arrays.fill(lanes, null);
    chunkedBytes = 0;
  }

  /** Takes the next message unless the lanes together would exceed the receiver's bound. */
  private @Nullable ChunkedMessage pollStartableMessage() {
    ChunkedMessage next = waitingForLane.peek();
    if (next == null) {
      return null;
    }
    long activeBytes = 0;
    for (ChunkedMessage active : lanes) {
      activeBytes += active == null ? 0 : active.totalBytes;
    }
    boolean fits = activeBytes == 0 || activeBytes + next.totalBytes <= Frames.MAX_MESSAGE_BYTES;
    return fits ? waitingForLane.remove() : null;
  }

  private int beginFrame(long requestId) {
    ByteBuf buffer = getBuffer();
    int frameIndex = buffer.writerIndex();
    buffer.writeInt(0).writeLong(requestId);
    return frameIndex;
  }

  private void endFrame(int frameIndex) {
    fields.buffer.setInt(frameIndex, fields.buffer.writerIndex() - frameIndex - Integer.BYTES);
  }

  private ByteBuf getBuffer() {
    if (fields.buffer.maxCapacity() == 0) {
      fields.buffer = allocator.ioBuffer(INITIAL_BUFFER_BYTES);
    }
    return fields.buffer;
  }
}
