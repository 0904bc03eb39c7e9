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
   * @param data read-only, from its position to its limit, and valid only during this call and on
   *     its thread
   */
  R read(long startTid, ByteBuffer data);
}
