package dev.tidemark.benchmark.setup;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a run's cluster, caches and record. Closing it, or ending the JVM, stops the cluster and
 * deletes the directory if it is temporary. Thread-safe.
 */
public final class WorkDirectory implements AutoCloseable {
  private final Path path;
  private final Thread shutdownHook = new Thread(this::release);
  private final List<PageCacheLimit> pageCacheLimits = new ArrayList<>();
  private final List<Path> otherDirectories = new ArrayList<>();
  private boolean temporary;
  private @Nullable LocalCluster cluster;

  /** Uses {@code directory}, or a new temporary directory if it is null. */
  public WorkDirectory(@Nullable Path directory) throws IOException {
    temporary = directory == null;
    path =
        directory == null
            ? Files.createTempDirectory("tidemark-")
            : Files.createDirectories(directory).toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path resolve(String name) {
    return path.resolve(name);
  }

  /** Creates a directory in {@code parent}, which is deleted when this one closes. */
  public synchronized Path createTemporaryDirectory(Path parent) throws IOException {
    otherDirectories.add(Files.createTempDirectory(parent, "tidemark-"));
    return otherDirectories.getLast();
  }

  /** Creates or reopens the cluster, and returns once it serves. */
  public LocalCluster startCluster(Consumer<LocalClusterBuilder> configuration) throws IOException {
    LocalClusterBuilder builder = LocalCluster.builder(resolve("cluster"));
    configuration.accept(builder);
    LocalCluster created = builder.create();
    synchronized (this) {
      cluster = created;
    }
    created.start();
    return created;
  }

  /** Prepares to limit a server's page cache. The server must end before this directory closes. */
  public synchronized PageCacheLimit createPageCacheLimit(ProcessHandle server) {
    pageCacheLimits.add(new PageCacheLimit(server));
    return pageCacheLimits.getLast();
  }

  /** Keeps the histories and server logs of a failed run, and says where they are. */
  public synchronized void preserve(Consumer<String> log) {
    temporary = false;
    log.accept("The histories and server logs are in " + path);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    release();
  }

  private synchronized void release() {
    if (cluster != null) {
      cluster.close();
    }
    if (temporary) {
      FileTrees.deleteTree(path);
    }
    otherDirectories.forEach(FileTrees::deleteTree);
    pageCacheLimits.forEach(PageCacheLimit::close);
  }
}
