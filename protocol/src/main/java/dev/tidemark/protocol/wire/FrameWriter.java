package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Bulk;
import dev.tidemark.protocol.Message.Invalidations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns messages into the outgoing bytes of one connection. Consecutive frames share a buffer, so a
 * flush is one system call. Confined to the connection's thread.
 */
public final class FrameWriter {
  /** A larger buffer is dropped when it is empty. A chunk beside some frames fits this size. */
  private static final int MAX_RETAINED_BYTES = 192 << 10;

  /** The sender of a larger message charges it to a budget of its own. */
  private static final int MAX_COUNTED_MESSAGE_BYTES = 512 << 10;

  private final FieldWriter fields = new FieldWriter();
  private final @Nullable ChunkedMessage[] lanes = new ChunkedMessage[Frames.LANE_COUNT];
  private final ArrayDeque<ChunkedMessage> waitingForLane = new ArrayDeque<>();
  private long chunkedBytes;
  private long countedMessageBytes;
  private int nextLane;

  /** The bytes at the start of the buffer that have been sent. */
  private int sentBytes;

  /** The unsent records of a large invalidation. Other connections send the same array. */
  private @Nullable ByteBuffer sharedRecords;

  /** The unsent bytes of the buffer that precede {@link #sharedRecords}. */
  private int precedingBytes;

  /** Creates a writer whose first bytes are the preamble. */
  public FrameWriter() {
    Preamble.write(fields.buffer);
  }

  /**
   * Appends a frame, or queues a large bulk message for {@link #writeChunk}. The records of a large
   * invalidation are not copied, unless {@link #hasSharedArray} is already true.
   */
  public void write(long requestId, Message message) {
    if (message instanceof Bulk bulk && MessageEncoder.estimateBytes(bulk) > Frames.CHUNK_BYTES) {
      ChunkedMessage chunked = new ChunkedMessage(requestId, bulk);
      waitingForLane.add(chunked);
      chunkedBytes += chunked.getRemainingBytes();
      countedMessageBytes += getCountedBytes(chunked);
      return;
    }
    int frameIndex = beginFrame(requestId);
    if (message instanceof Invalidations batch
        && batch.records().length > Frames.LARGE_FRAME_BYTES
        && !hasSharedArray()) {
      MessageEncoder.encodeInvalidationsHeader(batch, fields.putEnum(MessageType.INVALIDATIONS));
      endFrame(frameIndex, batch.records().length);
      precedingBytes = getBufferedBytes();
      sharedRecords = ByteBuffer.wrap(batch.records());
    } else {
      MessageEncoder.encode(message, fields);
      endFrame(frameIndex, 0);
    }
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
    fields.putEnum(MessageType.CHUNK).putUnsignedByte(lane).putBoolean(last);
    message.transferTo(fields.reserveBytes(byteCount), byteCount);
    endFrame(frameIndex, 0);
    chunkedBytes -= byteCount;
    countedMessageBytes -= last ? getCountedBytes(message) : 0;
    lanes[lane] = last ? null : message;
  }

  /** Returns the size of the frames that have not been sent. */
  public int getBufferedBytes() {
    return fields.buffer.position()
        - sentBytes
        + (sharedRecords == null ? 0 : sharedRecords.remaining());
  }

  public boolean hasSharedArray() {
    return sharedRecords != null;
  }

  /** Returns the array that an unsent frame refers to, which {@link #getHeldBytes} excludes. */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps the whole array.
  public byte @Nullable [] getSharedArray() {
    return sharedRecords == null ? null : sharedRecords.array();
  }

  /** Returns the bytes of large messages that are not framed yet. */
  public long getChunkedBytes() {
    return chunkedBytes;
  }

  /** Returns the size of the buffer and of the smaller chunked messages. */
  public long getHeldBytes() {
    return fields.buffer.capacity() + countedMessageBytes;
  }

  /** Shrinks the buffer to the unsent frames. */
  public void trimBuffer() {
    ByteBuffer unsent = ByteBuffers.trimBuffer(fields.buffer.flip().position(sentBytes));
    fields.buffer = unsent.position(unsent.limit());
    sentBytes = 0;
  }

  /** Removes as many of the buffered bytes as {@code channel} accepts, and returns that number. */
  public int drainTo(WritableByteChannel channel) throws IOException {
    int byteCount = 0;
    ByteBuffer records = sharedRecords;
    if (records != null) {
      if (precedingBytes > 0) {
        byteCount = drainBuffer(channel, precedingBytes);
        precedingBytes -= byteCount;
      }
      if (precedingBytes == 0) {
        byteCount += channel.write(records);
      }
      if (records.hasRemaining()) {
        return byteCount;
      }
      sharedRecords = null;
    }
    return byteCount + drainBuffer(channel, getBufferedBytes());
  }

  private int drainBuffer(WritableByteChannel channel, int maxBytes) throws IOException {
    ByteBuffer buffer = fields.buffer;
    int endIndex = buffer.position();
    int byteCount;
    try {
      byteCount = channel.write(buffer.limit(sentBytes + maxBytes).position(sentBytes));
      sentBytes += byteCount;
    } finally {
      buffer.clear().position(endIndex);
    }
    if (sentBytes == endIndex && buffer.capacity() > MAX_RETAINED_BYTES) {
      fields.buffer = ByteBuffer.allocate(FieldWriter.INITIAL_BUFFER_BYTES);
      sentBytes = 0;
    } else if (sentBytes >= endIndex - sentBytes) {
      buffer.flip().position(sentBytes).compact();
      sentBytes = 0;
    }
    return byteCount;
  }

  /** Removes and returns all buffered bytes. */
  public byte[] takeBytes() {
    byte[] bytes = new byte[getBufferedBytes()];
    ByteBuffer destination = ByteBuffer.wrap(bytes);
    ByteBuffer unsent = fields.buffer.flip().position(sentBytes);
    if (sharedRecords != null) {
      ByteBuffers.transferBytes(unsent, destination, precedingBytes);
      destination.put(sharedRecords);
      sharedRecords = null;
    }
    destination.put(unsent);
    fields.buffer.clear();
    sentBytes = 0;
    return bytes;
  }

  /** Drops everything unsent. */
  public void discard() {
    fields.buffer = ByteBuffer.allocate(0);
    sentBytes = 0;
    sharedRecords = null;
    waitingForLane.clear();
    Arrays.fill(lanes, null);
    chunkedBytes = 0;
    countedMessageBytes = 0;
  }

  private static int getCountedBytes(ChunkedMessage message) {
    return message.totalBytes <= MAX_COUNTED_MESSAGE_BYTES ? message.totalBytes : 0;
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
    int frameIndex = fields.buffer.position();
    fields.putInt(0).putLong(requestId);
    return frameIndex;
  }

  private void endFrame(int frameIndex, int sharedBytes) {
    fields.buffer.putInt(
        frameIndex, fields.buffer.position() - frameIndex - Integer.BYTES + sharedBytes);
  }
}
