package dev.tidemark.protocol.wire;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one unused buffer, which the connections of one scheduler borrow in turn. So an idle
 * connection holds none, and a busy one allocates none.
 */
public final class BufferCache {
  private static final int MAX_CACHED_BYTES = 4 * Frames.MAX_PAYLOAD_BYTES;

  private @Nullable ByteBuffer cached;

  /** Returns an empty buffer with room for at least {@code minBytes}. */
  public ByteBuffer takeBuffer(int minBytes) {
    ByteBuffer buffer = cached;
    if (buffer == null || buffer.capacity() < minBytes) {
      return ByteBuffer.allocate(minBytes);
    }
    cached = null;
    return buffer.clear();
  }

  public void returnBuffer(ByteBuffer buffer) {
    if (buffer.capacity() <= MAX_CACHED_BYTES
        && (cached == null || cached.capacity() < buffer.capacity())) {
      cached = buffer;
    }
  }
}
