package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.Message.Bulk;
import java.nio.ByteBuffer;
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
  private final ArrayDeque<ByteBuffer> parts = new ArrayDeque<>();
  private int remainingBytes;

  ChunkedMessage(long requestId, Bulk message) {
    this.requestId = requestId;
    MessageEncoder.encode(message, this);
    addPart(buffer.flip());
    totalBytes = remainingBytes;
  }

  @Override
  void appendArray(byte[] array) {
    if (array.length < MIN_SHARED_ARRAY_BYTES) {
      // Parts of a bounded size need no copy when they grow.
      if (buffer.position() >= MAX_COPIED_PART_BYTES) {
        addPart(buffer.flip());
        buffer = ByteBuffer.allocate(MAX_COPIED_PART_BYTES + 2 * MIN_SHARED_ARRAY_BYTES);
      }
      super.appendArray(array);
      return;
    }
    addPart(buffer.flip());
    addPart(ByteBuffer.wrap(array));
    buffer = ByteBuffer.allocate(64);
  }

  int getRemainingBytes() {
    return remainingBytes;
  }

  /** Moves the next {@code byteCount} bytes to {@code destination}. */
  void transferTo(ByteBuffer destination, int byteCount) {
    remainingBytes -= byteCount;
    for (int missingBytes = byteCount; missingBytes > 0; ) {
      ByteBuffer part = parts.element();
      missingBytes -= ByteBuffers.transferBytes(part, destination, missingBytes);
      if (!part.hasRemaining()) {
        parts.remove();
      }
    }
  }

  private void addPart(ByteBuffer part) {
    parts.add(part);
    remainingBytes = Math.addExact(remainingBytes, part.remaining());
  }
}
