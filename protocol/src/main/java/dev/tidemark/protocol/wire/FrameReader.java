package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the incoming bytes of one connection into messages. Its memory follows the bytes that have
 * arrived, never a length that the remote end merely claims. Confined to the connection's thread.
 */
public final class FrameReader {
  private final int maxFrameBytes;
  private final ReassemblyBudget budget;
  private final List<List<byte[]>> lanes =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(Frames.LANE_COUNT).toList();
  private long reassemblyBytes;
  private long chunkCount;
  private long requestId;

  public FrameReader(int maxFrameBytes, ReassemblyBudget budget) {
    this.maxFrameBytes = maxFrameBytes;
    this.budget = budget;
  }

  /** Consumes and checks the preamble; returns false if it has not arrived completely. */
  public static boolean readPreamble(ByteBuf input) {
    if (input.readableBytes() < Frames.PREAMBLE_BYTES) {
      return false;
    }
    if (input.readInt() != Frames.MAGIC) {
      throw new MalformedFrameException(
          "The remote end does not speak the Tidemark protocol, or only one end uses TLS");
    }
    int version = input.readUnsignedShort();
    if (version != Frames.VERSION) {
      throw new MalformedFrameException(
          ErrorCode.UNSUPPORTED_VERSION,
          "Protocol version %s is not supported; expected version %s. Use the same release of Tidemark for servers, clients and commands"
              .formatted(version, Frames.VERSION));
    }
    return true;
  }

  /**
   * Consumes frames until a message is complete. Returns null if more input is needed.
   *
   * @throws MalformedFrameException after which the reader must be discarded
   */
  public @Nullable Message read(ByteBuf input) {
    while (input.readableBytes() >= Integer.BYTES) {
      int length = input.getInt(input.readerIndex());
      if (length < 0 || length > maxFrameBytes) {
        throw new MalformedFrameException(
            "Frame length "
                + Integer.toUnsignedString(length)
                + " exceeds the limit of "
                + maxFrameBytes
                + " bytes");
      }
      if (input.readableBytes() - Integer.BYTES < length) {
        return null;
      }
      FieldReader fields = new FieldReader(input.skipBytes(Integer.BYTES), length);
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
    lanes.forEach(List::clear);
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
    List<byte[]> chunks = lanes.get(lane);
    chunks.add(fields.readArray(byteCount));
    if (!last) {
      return null;
    }
    ByteBuf joined = Unpooled.wrappedBuffer(chunks.size(), chunks.toArray(byte[][]::new));
    chunks.clear();
    releaseBytes(joined.readableBytes());
    try {
      FieldReader message = new FieldReader(joined, joined.readableBytes());
      return MessageDecoder.decode(MessageDecoder.decodeType(message), message);
    } finally {
      joined.release();
    }
  }

  private void releaseBytes(long byteCount) {
    budget.release(byteCount);
    reassemblyBytes -= byteCount;
  }
}
