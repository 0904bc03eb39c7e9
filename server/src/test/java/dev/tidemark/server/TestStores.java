package dev.tidemark.server;

import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.storage.segment.StoreEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The real object store and change log, each on a disk of its own in memory and without threads.
 */
public final class TestStores {
  private static final Path DIRECTORY = Path.of("/state");
  private static final SegmentSettings SETTINGS =
      new SegmentSettings(0.4, 1 << 20, 64 << 10, 16 << 10, Duration.ZERO, Duration.ofDays(1));

  /** The finest summaries span 65 ms. */
  private static final FileChangeLog.Sizes SIZES = new FileChangeLog.Sizes(1 << 20, 16, 1024);

  private TestStores() {}

  public static ObjectStore openStore() {
    return SegmentObjectStore.open(
        StoreEnvironment.createDeterministic(new MemoryDisk(0), () -> 0), DIRECTORY, SETTINGS);
  }

  /** Returns an empty log that continues after {@code initialTid}. */
  public static ChangeLog openChangeLog(long initialTid) {
    return FileChangeLog.open(new MemoryDisk(0), DIRECTORY, initialTid, SIZES);
  }
}
