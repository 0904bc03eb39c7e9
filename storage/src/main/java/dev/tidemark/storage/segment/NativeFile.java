package dev.tidemark.storage.segment;

import dev.tidemark.base.io.FileWatch;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.Libc.CFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file descriptor with non-blocking reads and explicit write-back. Unlike a channel, it is not
 * closed by an interrupt. The owner keeps buffers alive during a call and closes it after the last.
 */
final class NativeFile implements StoreFile {
  private static final Logger logger = LoggerFactory.getLogger(NativeFile.class);
  private static final CFunction OPEN = CFunction.findFunction("open", true);
  private static final CFunction PREAD = CFunction.findFunction("pread", false);
  private static final CFunction PWRITE = CFunction.findFunction("pwrite", false);
  private static final CFunction FDATASYNC = CFunction.findFunction("fdatasync", true);
  private static final CFunction FTRUNCATE = CFunction.findFunction("ftruncate", true);
  private static final CFunction FALLOCATE = CFunction.findFunction("fallocate", true);
  private static final CFunction FADVISE = CFunction.findFunction("posix_fadvise", true);
  private static final CFunction SYNC_FILE_RANGE = CFunction.findFunction("sync_file_range", true);

  /** musl has it only since 1.2.5. Without it, every load goes to a load thread. */
  private static final @Nullable CFunction PREADV2 =
      CFunction.findOptionalFunction("preadv2", false);

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int O_RDWR = 0x2;
  private static final int O_CREAT_EXCL = 0xc0;
  private static final int FILE_MODE = 0666;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int RWF_NOWAIT = 8;
  private static final int SYNC_FILE_RANGE_WRITE = 2;
  private static final int SYNC_FILE_RANGE_WAIT_AFTER = 4;

  private final Path path;
  private final long descriptor;

  private NativeFile(Path path, int flags) {
    this.path = path;
    try (Arena arena = Arena.ofConfined()) {
      long name = Libc.allocatePath(arena, path);
      long result;
      do {
        result = OPEN.call(name, flags, FILE_MODE);
      } while (awaitSpace(result));
      if (result == -Libc.ENOENT && flags == O_RDONLY_CLOEXEC) {
        throw new DamagedRecordException("File " + path + " is missing");
      }
      descriptor = OPEN.checkResult(result, path);
    }
  }

  static NativeFile openFile(Path path) {
    return new NativeFile(path, O_RDONLY_CLOEXEC);
  }

  static NativeFile createFile(Path path) {
    NativeFile file = new NativeFile(path, O_RDONLY_CLOEXEC | O_RDWR | O_CREAT_EXCL);
    FileWatch.recordCreation(path);
    return file;
  }

  static NativeFile openForWriting(Path path) {
    return new NativeFile(path, O_RDONLY_CLOEXEC | O_RDWR);
  }

  @Override
  public void truncateFile(long sizeBytes) {
    FTRUNCATE.checkResult(FTRUNCATE.call(descriptor, sizeBytes), path);
  }

  /** Allocates blocks without writing them, if the file system supports that and has them. */
  void tryAllocate(long sizeBytes) {
    FALLOCATE.call(descriptor, 0, 0, sizeBytes);
  }

  @Override
  public void disableReadahead() {
    FADVISE.call(descriptor, 0, 0, POSIX_FADV_RANDOM);
  }

  @Override
  public void prefetchBytes(long offset, long length) {
    FADVISE.call(descriptor, offset, length, POSIX_FADV_WILLNEED);
  }

  @Override
  public long readBytes(MemorySegment target, long offset) {
    long byteCount = 0;
    while (byteCount < target.byteSize()) {
      long result =
          PREAD.call(
              descriptor,
              target.address() + byteCount,
              target.byteSize() - byteCount,
              offset + byteCount);
      // File systems report their own failed checksums as EBADMSG or EUCLEAN.
      if (result == -Libc.EIO || result == -Libc.EBADMSG || result == -Libc.EUCLEAN) {
        logger.warn(
            "Cannot read {} at offset {}: {}",
            path,
            offset + byteCount,
            Libc.describeError(-result));
        break;
      }
      if (PREAD.checkResult(result, path) == 0) {
        break;
      }
      byteCount += result;
    }
    return byteCount;
  }

  @Override
  public long readResidentBytes(MemorySegment target, long offset) {
    if (PREADV2 == null) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment vector = arena.allocate(ValueLayout.JAVA_LONG, 2);
      vector.setAtIndex(ValueLayout.JAVA_LONG, 0, target.address());
      vector.setAtIndex(ValueLayout.JAVA_LONG, 1, target.byteSize());
      // The blocking read that follows a failure reports any real error.
      return Math.max(0, PREADV2.call(arena, descriptor, vector.address(), 1, offset, RWF_NOWAIT));
    }
  }

  @Override
  public void writeBytes(MemorySegment source, long offset) {
    for (long byteCount = 0; byteCount < source.byteSize(); ) {
      long result =
          PWRITE.call(
              descriptor,
              source.address() + byteCount,
              source.byteSize() - byteCount,
              offset + byteCount);
      if (!awaitSpace(result)) {
        byteCount += PWRITE.checkResult(result, path);
      }
    }
  }

  /** Returns whether a call with this {@code result} found the disk full and is to be repeated. */
  private boolean awaitSpace(long result) {
    return (result == -Libc.ENOSPC || result == -Libc.EDQUOT) && FullDisks.awaitSpace(path);
  }

  @Override
  public void startWriteBack(long offset, long length, boolean wait) {
    int flags = SYNC_FILE_RANGE_WRITE | (wait ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
    SYNC_FILE_RANGE.checkResult(SYNC_FILE_RANGE.call(descriptor, offset, length, flags), path);
  }

  @Override
  public void syncData() {
    FDATASYNC.checkResult(FDATASYNC.call(descriptor), path);
  }

  @Override
  public void close() {
    Libc.closeDescriptor(descriptor);
  }
}
