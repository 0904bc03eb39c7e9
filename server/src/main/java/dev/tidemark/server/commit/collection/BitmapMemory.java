package dev.tidemark.server.commit.collection;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;

/**
 * The native memory of one run's {@link OidBitmap}s. A run closes it when it ends. If the term ends
 * first, a background step may still use it, so it is freed once it is unreachable. Thread-safe.
 */
final class BitmapMemory implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  /** An automatic arena would count against the JVM's limit of direct memory. */
  private final Arena arena = Arena.ofShared();

  private final Cleaner.Cleanable cleanable = CLEANER.register(this, arena::close);

  MemorySegment allocateZeroed(int sizeBytes) {
    return arena.allocate(sizeBytes, Long.BYTES);
  }

  @Override
  public void close() {
    cleanable.clean();
  }
}
