package dev.tidemark.protocol.wire;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The unsent bytes of a message that exceeds one frame. It refers to the message's large arrays, so
 * each byte of those is copied once, when its chunk leaves.
 */
public final class EncodedMessage {
  private static final int MIN_SHARED_ARRAY_BYTES = 1024;
  private static final int MAX_COPIED_PART_BYTES = 64 << 10;

  private final Queue<ByteBuffer> parts = new ArrayDeque<>(4);
  private int totalBytes;
  private int availableBytes;
  private long heldBytes;

  private EncodedMessage() {}

  public static EncodedMessage encode(Message message) {
    EncodedMessage encoded = new EncodedMessage();
    PartWriter fields = encoded.new PartWriter();
    MessageEncoder.encode(message, fields);
    encoded.appendPart(fields.buffer.flip());
    encoded.totalBytes = encoded.availableBytes;
    return encoded;
  }

  /** Refers to the remaining bytes of {@code encoding}, without moving its position. */
  public static EncodedMessage wrap(ByteBuffer encoding) {
    EncodedMessage encoded = new EncodedMessage();
    encoded.appendPart(encoding.slice());
    encoded.totalBytes = encoded.availableBytes;
    return encoded;
  }

  /**
   * Encodes {@code header}, whose last field is an empty array, as if that array had {@code
   * arrayBytes}. The caller supplies those with {@link #appendPart}.
   */
  public static EncodedMessage encodeHeader(Message header, int arrayBytes) {
    FieldWriter fields = new FieldWriter();
    MessageEncoder.encode(header, fields);
    int lengthIndex = fields.buffer.position() - Integer.BYTES;
    Invariant.check(fields.buffer.getInt(lengthIndex) == 0, "a header ends with an empty array");
    EncodedMessage encoded = wrap(fields.buffer.putInt(lengthIndex, arrayBytes).flip());
    encoded.totalBytes = Math.addExact(encoded.totalBytes, arrayBytes);
    return encoded;
  }

  /** Decodes the concatenation of {@code chunks}, and removes each so that it can be collected. */
  public static Message decode(Queue<byte[]> chunks) {
    FieldReader fields = new FieldReader(chunks);
    return MessageDecoder.decode(MessageDecoder.decodeType(fields), fields);
  }

  /**
   * Returns the class of the message that starts with {@code typeByte} if it is an upload, which
   * its receiver takes only at the pace of a sink. Returns null for any other.
   */
  @SuppressWarnings("EnumOrdinal") // The wire carries the ordinal.
  public static @Nullable Class<? extends Message> findUploadType(byte typeByte) {
    if (typeByte == MessageType.VOTE.ordinal()) {
      return Vote.class;
    }
    return typeByte == MessageType.RESERVE.ordinal() ? Reserve.class : null;
  }

  /** Requires that nothing has been removed. */
  public boolean isUpload() {
    return findUploadType(parts.element().get(0)) != null;
  }

  public int getTotalBytes() {
    return totalBytes;
  }

  /** Returns the bytes that have been supplied and not removed. */
  public int getAvailableBytes() {
    return availableBytes;
  }

  /** Returns the size of the parts that are still reachable. */
  public long getHeldBytes() {
    return heldBytes;
  }

  public void appendPart(ByteBuffer part) {
    if (part.hasRemaining()) {
      parts.add(part);
      availableBytes = Math.addExact(availableBytes, part.remaining());
      heldBytes += part.capacity();
    }
  }

  public void discardParts() {
    parts.clear();
    availableBytes = 0;
    heldBytes = 0;
  }

  /** Moves the next {@code byteCount} available bytes to {@code destination}. */
  void transferTo(ByteBuffer destination, int byteCount) {
    availableBytes -= byteCount;
    for (int missingBytes = byteCount; missingBytes > 0; ) {
      ByteBuffer part = parts.element();
      missingBytes -= ByteBuffers.transferBytes(part, destination, missingBytes);
      if (!part.hasRemaining()) {
        heldBytes -= parts.remove().capacity();
      }
    }
  }

  private final class PartWriter extends FieldWriter {
    /** Parts of a bounded size need no copy when the message grows. */
    @Override
    ByteBuffer reserveBytes(int byteCount) {
      if (buffer.remaining() < byteCount && buffer.position() >= MAX_COPIED_PART_BYTES / 2) {
        appendPart(buffer.flip());
        buffer = ByteBuffer.allocate(MAX_COPIED_PART_BYTES);
      }
      return super.reserveBytes(byteCount);
    }

    @Override
    void appendArray(byte[] array) {
      if (array.length < MIN_SHARED_ARRAY_BYTES) {
        super.appendArray(array);
      } else {
        appendPart(buffer.flip());
        appendPart(ByteBuffer.wrap(array));
        buffer = ByteBuffer.allocate(64);
      }
    }
  }
}
