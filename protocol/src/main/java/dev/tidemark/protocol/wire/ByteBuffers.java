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
}
