package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the incoming bytes of one connection into messages. Its memory follows the bytes that have
 * arrived, never a length that the remote end merely claims. Confined to the connection's thread.
 */
public final class FrameReader {
  private final int maxFrameBytes;
  private final ReassemblyBudget budget;
  private final List<Queue<byte[]>> lanes =
      Stream.<Queue<byte[]>>generate(ArrayDeque::new).limit(Frames.LANE_COUNT).toList();
  private long reassemblyBytes;
  private long chunkCount;
  private long requestId;

  public FrameReader(int maxFrameBytes, ReassemblyBudget budget) {
    this.maxFrameBytes = maxFrameBytes;
    this.budget = budget;
  }

  /**
   * Consumes frames until a message is complete. Returns null if more input is needed.
   *
   * @throws MalformedFrameException after which the reader must be discarded
   */
  public @Nullable Message read(ByteBuffer input) {
    while (input.remaining() >= Integer.BYTES) {
      int length = input.getInt(input.position());
      if (length < 0 || length > maxFrameBytes) {
        throw new MalformedFrameException(
            "Frame length "
                + Integer.toUnsignedString(length)
                + " exceeds the limit of "
                + maxFrameBytes
                + " bytes");
      }
      if (input.remaining() - Integer.BYTES < length) {
        return null;
      }
      FieldReader fields = new FieldReader(input, input.getInt());
      requestId = fields.getLong();
      MessageType type = MessageDecoder.decodeType(fields);
      Message message =
          type == MessageType.CHUNK ? readChunk(fields) : MessageDecoder.decode(type, fields);
      if (message != null) {
        return message;
      }
    }
    return null;
  }

  /** Returns the request ID of the message that {@link #read} returned last. */
  public long getRequestId() {
    return requestId;
  }

  public boolean isReassembling() {
    return reassemblyBytes > 0;
  }

  public boolean isMemoryScarce() {
    return budget.isUnderPressure();
  }

  /** Returns the number of chunks received, as a measure of progress. */
  public long getChunkCount() {
    return chunkCount;
  }

  /** Drops partly received messages. */
  public void discard() {
    lanes.forEach(Queue::clear);
    releaseBytes(reassemblyBytes);
  }

  private @Nullable Message readChunk(FieldReader fields) {
    int lane = fields.getUnsignedByte();
    boolean last = fields.getBoolean();
    int byteCount = fields.getRemainingBytes();
    if (lane >= Frames.LANE_COUNT
        || (last ? byteCount > Frames.CHUNK_BYTES : byteCount != Frames.CHUNK_BYTES)) {
      throw new MalformedFrameException("Invalid chunk of " + byteCount + " bytes in lane " + lane);
    }
    if (reassemblyBytes + byteCount > Frames.MAX_MESSAGE_BYTES) {
      throw new MalformedFrameException(
          "Chunked messages exceed the limit of " + Frames.MAX_MESSAGE_BYTES + " bytes");
    }
    budget.acquire(byteCount, reassemblyBytes);
    reassemblyBytes += byteCount;
    chunkCount++;
    Queue<byte[]> chunks = lanes.get(lane);
    chunks.add(fields.readArray(byteCount));
    if (!last) {
      return null;
    }
    FieldReader message = new FieldReader(chunks);
    int messageBytes = message.getRemainingBytes();
    try {
      return MessageDecoder.decode(MessageDecoder.decodeType(message), message);
    } finally {
      chunks.clear();
      releaseBytes(messageBytes);
    }
  }

  private void releaseBytes(long byteCount) {
    budget.release(byteCount);
    reassemblyBytes -= byteCount;
  }
}
