package dev.tidemark.benchmark.setup;

import dev.tidemark.base.Units;
import dev.tidemark.benchmark.driver.ProcessUsage;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Limits the page cache of one server, through a child of this process's memory cgroup (version 1).
 * A cgroup limits all memory together, so a thread keeps its limit at the server's other memory
 * plus the page cache's share. Thread-safe.
 */
public final class PageCacheLimit implements AutoCloseable {
  /** A cold server's data is at least this many times as large as its caches. */
  public static final int DATA_TO_CACHE_RATIO = 10;

  /** With less, a burst of allocations between two adjustments would end the server. */
  private static final long MIN_PAGE_CACHE_BYTES = 32 << 20;

  private static final Path HIERARCHY = Path.of("/sys/fs/cgroup/memory");
  private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(50);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final Path cgroup;
  private boolean closed;

  /**
   * Moves {@code server} and its descendants to a new cgroup, without a limit. Pages count for the
   * cgroup that first used them, so call this before the server has data.
   */
  public PageCacheLimit(ProcessHandle server) {
    try {
      cgroup = Files.createDirectory(findOwnCgroup().resolve("tidemark-" + server.pid()));
      moveProcess(server);
    } catch (IOException failure) {
      throw new CommandException(
          ExitCode.USAGE,
          "--cold needs a writable memory cgroup under %s (%s); limit the servers' memory by other means, and use --servers"
              .formatted(HIERARCHY, failure),
          failure);
    }
    for (ProcessHandle child : server.descendants().toList()) {
      try {
        moveProcess(child);
      } catch (IOException failure) {
        if (child.isAlive()) {
          throw new UncheckedIOException(failure);
        }
      }
    }
  }

  /**
   * Returns the page cache of a cold server.
   *
   * @param ownCacheBytes the capacity of the caches in the server's own memory
   */
  public static long computePageCacheBytes(
      long dataBytes, long ownCacheBytes, Consumer<String> log) {
    long pageCacheBytes = dataBytes / DATA_TO_CACHE_RATIO - ownCacheBytes;
    Options.require(
        pageCacheBytes >= MIN_PAGE_CACHE_BYTES,
        "--cold needs at least %s of data, but the database has %s; populate more"
            .formatted(
                Units.formatBytes(DATA_TO_CACHE_RATIO * (ownCacheBytes + MIN_PAGE_CACHE_BYTES)),
                Units.formatBytes(dataBytes)));
    log.accept(
        "cold: each server has %s of data, %s of own caches and %s of page cache"
            .formatted(
                Units.formatBytes(dataBytes),
                Units.formatBytes(ownCacheBytes),
                Units.formatBytes(pageCacheBytes)));
    return pageCacheBytes;
  }

  /** Evicts all but {@code pageCacheBytes} of the page cache, and keeps it at that size. */
  public void enforce(long pageCacheBytes) {
    // The kernel refuses a limit while it cannot evict enough, as before dirty pages are written.
    long startNanos = System.nanoTime();
    while (!tryAdjustLimit(pageCacheBytes)) {
      if (System.nanoTime() - startNanos > EXIT_TIMEOUT.toNanos()) {
        throw new CommandException(
            ExitCode.FAILURE,
            "The kernel refuses to limit the page cache of %s to %s"
                .formatted(cgroup, Units.formatBytes(pageCacheBytes)));
      }
      LockSupport.parkNanos(ADJUSTMENT_INTERVAL.toNanos());
    }
    Thread.ofPlatform()
        .name("page-cache-limit")
        .daemon()
        .start(
            () -> {
              while (!isClosed()) {
                LockSupport.parkNanos(ADJUSTMENT_INTERVAL.toNanos());
                tryAdjustLimit(pageCacheBytes);
              }
            });
  }

  /** Deletes the cgroup, once the server's processes have exited. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    long startNanos = System.nanoTime();
    try {
      while (!Files.readString(cgroup.resolve("tasks")).isEmpty()
          && System.nanoTime() - startNanos < EXIT_TIMEOUT.toNanos()) {
        LockSupport.parkNanos(ADJUSTMENT_INTERVAL.toNanos());
      }
      Files.delete(cgroup);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private boolean tryAdjustLimit(long pageCacheBytes) {
    try {
      List<String> statistics = Files.readAllLines(cgroup.resolve("memory.stat"));
      long otherBytes =
          ProcessUsage.findCounter(statistics, "rss ")
              + ProcessUsage.findCounter(statistics, "shmem ")
              + Long.parseLong(
                  Files.readString(cgroup.resolve("memory.kmem.usage_in_bytes")).strip());
      Files.writeString(
          cgroup.resolve("memory.limit_in_bytes"), Long.toString(otherBytes + pageCacheBytes));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void moveProcess(ProcessHandle process) throws IOException {
    Files.writeString(cgroup.resolve("cgroup.procs"), Long.toString(process.pid()));
  }

  private static Path findOwnCgroup() throws IOException {
    String controller = ":memory:/";
    return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
        .filter(line -> line.contains(controller))
        .map(line -> line.substring(line.indexOf(controller) + controller.length()))
        .map(HIERARCHY::resolve)
        .findFirst()
        .orElseThrow(() -> new IOException("/proc/self/cgroup lists no memory controller"));
  }
}
