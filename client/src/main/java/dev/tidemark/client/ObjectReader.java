package dev.tidemark.client;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes an object in place. */
@FunctionalInterface
public interface ObjectReader<R extends @Nullable Object> {
  /**
   * Called once, with bytes whose checksum is verified.
   *
   * @param startTid the TID that wrote the bytes, or {@link ObjectVersion#UNCOMMITTED}
   * @param data read-only, from its position to its limit, and for use during this call and on its
   *     thread. A view of the cache's memory throws after the call or on another thread; any other
   *     buffer is a copy. So it never shows another object's bytes
   */
  R read(long startTid, ByteBuffer data);
}
