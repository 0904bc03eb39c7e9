package dev.tidemark.storage.segment;

import dev.tidemark.base.io.Disk;
import dev.tidemark.storage.segment.StoreFile.Mode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/** The files, clock and threads of a {@link SegmentObjectStore}. */
public final class StoreEnvironment {
  /** Native file descriptors, and background threads. */
  public static final StoreEnvironment SYSTEM =
      new StoreEnvironment(Disk.SYSTEM, System::nanoTime, StoreEnvironment::openNativeFile, true);

  final Disk disk;
  final LongSupplier nanoClock;
  final boolean startsThreads;
  private final BiFunction<Path, Mode, StoreFile> opener;

  StoreEnvironment(
      Disk disk,
      LongSupplier nanoClock,
      BiFunction<Path, Mode, StoreFile> opener,
      boolean startsThreads) {
    this.disk = disk;
    this.nanoClock = nanoClock;
    this.opener = opener;
    this.startsThreads = startsThreads;
  }

  /**
   * Returns an environment in which equal calls give equal results. Its stores start no thread, and
   * belong to one thread, which calls {@link SegmentObjectStore#runBackgroundStep}.
   */
  public static StoreEnvironment createDeterministic(Disk disk, LongSupplier nanoClock) {
    return new StoreEnvironment(
        disk, nanoClock, (path, mode) -> DiskStoreFile.openFile(disk, path, mode), false);
  }

  StoreFile openFile(Path path, Mode mode) {
    return opener.apply(path, mode);
  }

  boolean fileExists(Path path) {
    try {
      return disk.fileExists(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static StoreFile openNativeFile(Path path, Mode mode) {
    return switch (mode) {
      case READ -> NativeFile.openFile(path);
      case WRITE -> NativeFile.openForWriting(path);
      case CREATE -> NativeFile.createFile(path);
    };
  }
}
