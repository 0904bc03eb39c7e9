package dev.tidemark.client.cache;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens caches. These methods wait for the disk, so an event loop does not call them. */
public final class ObjectCaches {
  private static final int DISK_THREAD_COUNT = 4;

  /** Shared by all caches of this JVM, each of which has at most one task in its queue. */
  private static final SharedThreads DISK_THREADS =
      new SharedThreads("tidemark-cache", DISK_THREAD_COUNT);

  private ObjectCaches() {}

  /** Opens an empty cache that keeps all of its capacity off-heap in memory. */
  public static ObjectCache openInMemory(CacheLimits limits) {
    try {
      return openOnSharedThreads(null, limits);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open a cache in memory: " + e, e);
    }
  }

  /**
   * Opens the warmest slot of {@code directory} that no other cache is using.
   *
   * @throws UncheckedIOException if the directory cannot be created or written
   */
  public static ObjectCache openInDirectory(Path directory, CacheLimits limits) {
    try {
      CacheSlot slot = CacheSlot.lockWarmestSlot(directory);
      try {
        return openOnSharedThreads(slot, limits);
      } catch (IOException | RuntimeException e) {
        try (slot) {
          throw e;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open a cache in " + directory + ": " + e, e);
    }
  }

  /**
   * Opens a cache with no threads or randomness of its own.
   *
   * @param files where the cache is stored, or null to keep it in memory
   * @param diskExecutor runs all file operations after this call
   */
  public static ObjectCache open(
      @Nullable CacheFiles files,
      CacheLimits limits,
      Executor diskExecutor,
      RandomGenerator random) {
    try {
      return new LogStructuredCache(files, limits, diskExecutor, random);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the cache's record file: " + e, e);
    }
  }

  private static ObjectCache openOnSharedThreads(@Nullable CacheFiles files, CacheLimits limits)
      throws IOException {
    SharedThreads.Handle threads = DISK_THREADS.acquire();
    try {
      return new LogStructuredCache(files, limits, threads, createRandom());
    } catch (IOException | RuntimeException | Error e) {
      threads.close();
      throw e;
    }
  }

  private static RandomGenerator createRandom() {
    return new SplittableRandom(new SecureRandom().nextLong());
  }
}
