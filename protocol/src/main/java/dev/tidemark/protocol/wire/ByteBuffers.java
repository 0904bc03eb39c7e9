package dev.tidemark.protocol.wire;

import java.nio.ByteBuffer;

/** Partial copies between buffers, which {@link ByteBuffer} lacks. */
public final class ByteBuffers {
  private ByteBuffers() {}

  /** Moves as many bytes as both buffers allow, at most {@code maxBytes}; returns their number. */
  public static int transferBytes(ByteBuffer source, ByteBuffer destination, int maxBytes) {
    int byteCount = Math.min(maxBytes, Math.min(source.remaining(), destination.remaining()));
    destination.put(destination.position(), source, source.position(), byteCount);
    destination.position(destination.position() + byteCount);
    source.position(source.position() + byteCount);
    return byteCount;
  }

  /** Returns a buffer of {@code capacity} with the remaining bytes of {@code buffer}. */
  public static ByteBuffer resizeBuffer(ByteBuffer buffer, int capacity) {
    return buffer.capacity() == capacity
        ? buffer
        : ByteBuffer.allocate(capacity).put(buffer).flip();
  }

  /** Returns a buffer that has room for only the remaining bytes of {@code buffer}. */
  public static ByteBuffer trimBuffer(ByteBuffer buffer) {
    return resizeBuffer(buffer, buffer.remaining());
  }
}
