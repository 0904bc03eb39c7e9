package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;

/**
 * Encodes the outgoing {@link Frames} of one connection. Consecutive frames share a buffer, so a
 * flush is one system call. Methods that append a frame which needs credit return its size.
 * Confined to the connection's scheduler.
 */
public final class FrameWriter {
  /** The result of {@link #tryWriteMessage} for a message that does not fit. */
  public static final int TOO_LARGE = -1;

  private final BufferCache buffers;
  private final BoundedWriter fields = new BoundedWriter();
  private final ByteBuffer emptyBuffer = ByteBuffer.allocate(0);

  /** The bytes at the start of the buffer that have been sent. */
  private int sentBytes;

  /** Creates a writer whose first bytes are the preamble. */
  public FrameWriter(BufferCache buffers) {
    this.buffers = buffers;
    Preamble.write(fields.buffer);
  }

  /** Appends {@code message} as one frame, unless its encoding exceeds {@code maxPayloadBytes}. */
  public int tryWriteMessage(long requestId, Message message, int maxPayloadBytes) {
    int frameIndex = beginFrame(requestId);
    if (fields.tryEncode(message, maxPayloadBytes)) {
      return endFrame(frameIndex);
    }
    fields.buffer.position(frameIndex);
    return TOO_LARGE;
  }

  /** Appends the whole of {@code message} as one frame. */
  public int writeMessage(long requestId, EncodedMessage message) {
    return endFrame(beginFrame(requestId), message, message.getTotalBytes());
  }

  /** Takes back the frame that was just appended, for a later {@link #writeFrame}. */
  public byte[] removeLastFrame(int frameBytes) {
    byte[] frame = new byte[frameBytes];
    int frameIndex = fields.buffer.position() - frameBytes;
    fields.buffer.get(frameIndex, frame).position(frameIndex);
    return frame;
  }

  public void writeFrame(byte[] frame) {
    fields.appendArray(frame);
  }

  public int writeBegin(
      long requestId, int transferId, Lane lane, EncodedMessage message, int byteCount) {
    int frameIndex = beginFrame(requestId);
    fields.putUnsignedByte(Frames.BEGIN).putInt(transferId).putEnum(lane);
    fields.putInt(message.getTotalBytes());
    return endFrame(frameIndex, message, byteCount);
  }

  public int writeChunk(long requestId, int transferId, EncodedMessage message, int byteCount) {
    int frameIndex = beginFrame(requestId);
    fields.putUnsignedByte(Frames.CHUNK).putInt(transferId);
    return endFrame(frameIndex, message, byteCount);
  }

  public void writeCancel(int transferId) {
    int frameIndex = beginFrame(0);
    fields.putUnsignedByte(Frames.CANCEL).putInt(transferId);
    endFrame(frameIndex);
  }

  public void writeWindow(int transferId, int endOffset) {
    int frameIndex = beginFrame(0);
    fields.putUnsignedByte(Frames.WINDOW).putInt(transferId).putInt(endOffset);
    endFrame(frameIndex);
  }

  public void writeCreditRequest(Lane lane) {
    int frameIndex = beginFrame(0);
    fields.putUnsignedByte(Frames.CREDIT_REQUEST).putEnum(lane);
    endFrame(frameIndex);
  }

  public void writeCredit(Lane lane, boolean requested, long receivedBytes) {
    int frameIndex = beginFrame(0);
    fields
        .putUnsignedByte(Frames.CREDIT)
        .putEnum(lane)
        .putBoolean(requested)
        .putLong(receivedBytes);
    endFrame(frameIndex);
  }

  /** Returns the size of the frames that have not been sent. */
  public int getBufferedBytes() {
    return fields.buffer.position() - sentBytes;
  }

  public int getHeldBytes() {
    return fields.buffer.capacity();
  }

  /** Removes as many of the buffered bytes as {@code channel} accepts, and returns that number. */
  public int drainTo(WritableByteChannel channel) throws IOException {
    ByteBuffer buffer = fields.buffer;
    int endIndex = buffer.position();
    int byteCount;
    try {
      byteCount = channel.write(buffer.limit(endIndex).position(sentBytes));
      sentBytes += byteCount;
    } finally {
      buffer.clear().position(endIndex);
    }
    if (sentBytes == endIndex) {
      discardFrames();
    } else if (sentBytes >= endIndex - sentBytes) {
      buffer.flip().position(sentBytes).compact();
      sentBytes = 0;
    }
    return byteCount;
  }

  /** Removes and returns all buffered bytes. */
  public byte[] takeBytes() {
    byte[] bytes = removeLastFrame(getBufferedBytes());
    discardFrames();
    return bytes;
  }

  /** Shrinks the buffer to the unsent frames. */
  public void trimBuffer() {
    int unsentBytes = getBufferedBytes();
    if (unsentBytes < fields.buffer.capacity()) {
      ByteBuffer trimmed = unsentBytes == 0 ? emptyBuffer : ByteBuffer.allocate(unsentBytes);
      trimmed.put(0, fields.buffer, sentBytes, unsentBytes).position(unsentBytes);
      discardFrames();
      fields.buffer = trimmed;
    }
  }

  public void discardFrames() {
    buffers.returnBuffer(fields.buffer);
    fields.buffer = emptyBuffer;
    sentBytes = 0;
  }

  private int beginFrame(long requestId) {
    int frameIndex = fields.buffer.position();
    fields.putInt(0).putLong(requestId);
    return frameIndex;
  }

  private int endFrame(int frameIndex, EncodedMessage message, int byteCount) {
    message.transferTo(fields.reserveBytes(byteCount), byteCount);
    return endFrame(frameIndex);
  }

  private int endFrame(int frameIndex) {
    int frameBytes = fields.buffer.position() - frameIndex;
    fields.buffer.putInt(frameIndex, frameBytes - Integer.BYTES);
    return frameBytes;
  }

  /** Borrows its buffer, and does not grow it for a message that exceeds its frame. */
  private final class BoundedWriter extends FieldWriter {
    private int startIndex;
    private int endIndex = Integer.MAX_VALUE;
    private boolean exceeded;

    boolean tryEncode(Message message, int maxBytes) {
      startIndex = buffer.position();
      endIndex = startIndex + maxBytes;
      try {
        MessageEncoder.encode(message, this);
        return !exceeded;
      } finally {
        endIndex = Integer.MAX_VALUE;
        exceeded = false;
      }
    }

    @Override
    ByteBuffer reserveBytes(int byteCount) {
      if (buffer.capacity() == 0) {
        buffer = buffers.takeBuffer(INITIAL_BUFFER_BYTES);
      } else if (byteCount > endIndex - buffer.position()) {
        // The remaining fields overwrite the earlier ones.
        exceeded = true;
        buffer.position(startIndex);
      }
      return super.reserveBytes(byteCount);
    }

    @Override
    void appendArray(byte[] array) {
      exceeded |= array.length > endIndex - buffer.position();
      if (!exceeded) {
        super.appendArray(array);
      }
    }
  }
}
