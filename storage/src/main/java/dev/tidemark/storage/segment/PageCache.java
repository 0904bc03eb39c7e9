package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.segment.Libc.CFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** Evicts files from the kernel's page cache, which needs no privilege. */
public final class PageCache {
  private static final CFunction OPEN = CFunction.findFunction("open", true);
  private static final CFunction FDATASYNC = CFunction.findFunction("fdatasync", true);
  private static final CFunction FADVISE = CFunction.findFunction("posix_fadvise", true);
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Syncs and evicts the files below {@code root}, except those that are deleted meanwhile. */
  public static void evictFiles(Path root) throws IOException {
    for (Path file : Disk.SYSTEM.listFiles(root)) {
      evictFile(file);
    }
  }

  /**
   * Syncs and evicts {@code file}, if it exists, so that its next read shows what the device has.
   */
  public static void evictFile(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      long descriptor = OPEN.call(Libc.allocatePath(arena, file), O_RDONLY);
      if (descriptor >= 0) {
        FDATASYNC.call(descriptor);
        FADVISE.call(descriptor, 0, 0, POSIX_FADV_DONTNEED);
        Libc.closeDescriptor(descriptor);
      }
    }
  }
}
