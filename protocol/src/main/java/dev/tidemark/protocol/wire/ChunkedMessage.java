package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message.Bulk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * A large message on its way out. It refers to the message's large arrays, so each byte of those is
 * copied once, when its chunk leaves.
 */
final class ChunkedMessage extends FieldWriter {
  private static final int MIN_SHARED_ARRAY_BYTES = 1024;
  private static final int MAX_COPIED_PART_BYTES = 64 << 10;

  final long requestId;
  final int totalBytes;
  private final ArrayDeque<ByteBuf> parts = new ArrayDeque<>();
  private int remainingBytes;

  ChunkedMessage(long requestId, Bulk message) {
    this.requestId = requestId;
    buffer = Unpooled.buffer();
    MessageEncoder.encode(message, this);
    addPart(buffer);
    totalBytes = remainingBytes;
  }

  @Override
  void appendArray(byte[] array) {
    if (array.length < MIN_SHARED_ARRAY_BYTES) {
      buffer.writeBytes(array);
      // Netty grows a large buffer by 4 MiB at a time, which would make the copying quadratic.
      if (buffer.readableBytes() >= MAX_COPIED_PART_BYTES) {
        addPart(buffer);
        buffer = Unpooled.buffer(MAX_COPIED_PART_BYTES + 2 * MIN_SHARED_ARRAY_BYTES);
      }
      return;
    }
    addPart(buffer);
    addPart(Unpooled.wrappedBuffer(array));
    buffer = Unpooled.buffer(64);
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  /** Moves the next {@code byteCount} bytes to {@code destination}. */
  void transferTo(ByteBuf destination, int byteCount) {
    remainingBytes -= byteCount;
    for (int missingBytes = byteCount; missingBytes > 0; ) {
      ByteBuf part = parts.element();
      int length = Math.min(missingBytes, part.readableBytes());
      destination.writeBytes(part, length);
      missingBytes -= length;
      if (!part.isReadable()) {
        parts.remove().release();
      }
    }
  }

  private void addPart(ByteBuf part) {
    parts.add(part);
    remainingBytes = Math.addExact(remainingBytes, part.readableBytes());
  }
}
