package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message;
import java.nio.ByteBuffer;

/** Decodes {@link Frames}. It allocates only for bytes that have arrived. */
public final class FrameReader {
  /** Receives frames. {@code frameBytes} is what a frame has taken of its lane's credit. */
  public interface Visitor {
    void visitMessage(long requestId, Message message, int frameBytes);

    /** Precedes {@link #visitChunk} with the first chunk, whose first byte is {@code typeByte}. */
    void visitBegin(long requestId, int transferId, Lane lane, int totalBytes, byte typeByte);

    void visitChunk(int transferId, byte[] chunk, int frameBytes);

    void visitCancel(int transferId);

    void visitWindow(int transferId, int endOffset);

    void visitCreditRequest(Lane lane);

    void visitCredit(Lane lane, boolean requested, long receivedBytes);
  }

  private FrameReader() {}

  /**
   * Consumes one frame of {@code input}. Returns false if it has not arrived completely.
   *
   * @throws MalformedFrameException after which the connection must be closed
   */
  public static boolean readFrame(ByteBuffer input, Visitor visitor) {
    if (input.remaining() < Integer.BYTES) {
      return false;
    }
    int length = input.getInt(input.position());
    int maxLength = Frames.MAX_FRAME_BYTES - Integer.BYTES;
    if (length < 0 || length > maxLength) {
      throw new MalformedFrameException(
          "Frame length %s exceeds the limit of %s bytes"
              .formatted(Integer.toUnsignedString(length), maxLength));
    }
    int frameBytes = Integer.BYTES + length;
    if (input.remaining() < frameBytes) {
      return false;
    }
    FieldReader fields = new FieldReader(input, input.getInt());
    long requestId = fields.getLong();
    int type = length > Long.BYTES ? Byte.toUnsignedInt(input.get(input.position())) : 0;
    if (type < Frames.BEGIN) {
      Message message = MessageDecoder.decode(MessageDecoder.decodeType(fields), fields);
      visitor.visitMessage(requestId, message, frameBytes);
    } else {
      readStreamFrame(requestId, fields, frameBytes, visitor);
    }
    return true;
  }

  private static void readStreamFrame(
      long requestId, FieldReader fields, int frameBytes, Visitor visitor) {
    int type = fields.getUnsignedByte();
    switch (type) {
      case Frames.BEGIN -> {
        int transferId = fields.getInt();
        Lane lane = readLane(fields);
        int totalBytes = fields.getInt();
        byte[] chunk = readChunk(fields);
        visitor.visitBegin(requestId, transferId, lane, totalBytes, chunk[0]);
        visitor.visitChunk(transferId, chunk, frameBytes);
      }
      case Frames.CHUNK -> visitor.visitChunk(fields.getInt(), readChunk(fields), frameBytes);
      case Frames.CANCEL -> visitor.visitCancel(fields.getInt());
      case Frames.WINDOW -> visitor.visitWindow(fields.getInt(), fields.getInt());
      case Frames.CREDIT_REQUEST -> visitor.visitCreditRequest(readLane(fields));
      case Frames.CREDIT ->
          visitor.visitCredit(readLane(fields), fields.getBoolean(), fields.getLong());
      default -> throw new MalformedFrameException("Unknown frame type " + type);
    }
    if (fields.getRemainingBytes() > 0) {
      throw new MalformedFrameException(
          "%s bytes follow the frame of type %s".formatted(fields.getRemainingBytes(), type));
    }
  }

  private static Lane readLane(FieldReader fields) {
    return fields.getEnum(Lane.values());
  }

  private static byte[] readChunk(FieldReader fields) {
    return fields.readArray(Math.max(1, fields.getRemainingBytes()));
  }
}
