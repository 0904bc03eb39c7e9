package dev.tidemark.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Configures a {@link TidemarkClient}. It needs the servers and a cache directory. */
public final class TidemarkClientBuilder {
  List<String> servers = List.of();
  @Nullable Path cacheDirectory;
  boolean inMemoryCache;
  long cacheSizeBytes = 4L << 30;
  String name = "pid-" + ProcessHandle.current().pid();
  Isolation isolation = Isolation.SNAPSHOT;
  Duration lease = Duration.ofSeconds(3);
  Duration unavailableTimeout = Duration.ofSeconds(10);
  Duration commitTimeout = Duration.ofSeconds(30);
  Duration retryTimeout = Duration.ofSeconds(30);
  boolean reservations = true;
  boolean discoverServers = true;
  LongConsumer watermarkObserver = _ -> {};

  TidemarkClientBuilder() {}

  /** Sets the servers' addresses, as comma-separated {@code host:port}. */
  public TidemarkClientBuilder servers(String addresses) {
    servers = Arrays.stream(addresses.split(",")).map(String::strip).toList();
    return this;
  }

  /** Sets whether the client also uses members that {@link #servers} omits. Default: true. */
  public TidemarkClientBuilder discoverServers(boolean enabled) {
    discoverServers = enabled;
    return this;
  }

  /** Sets the disk cache's directory. Several processes may share it. */
  public TidemarkClientBuilder cacheDirectory(Path directory) {
    cacheDirectory = directory;
    inMemoryCache = false;
    return this;
  }

  /** Keeps the cache in memory instead, so that it is lost when the client closes. */
  public TidemarkClientBuilder inMemoryCache() {
    cacheDirectory = null;
    inMemoryCache = true;
    return this;
  }

  /** Sets the cache's capacity. Default: 4 GiB. */
  public TidemarkClientBuilder cacheSizeBytes(long sizeBytes) {
    cacheSizeBytes = sizeBytes;
    return this;
  }

  /** Sets the name under which the servers list this client. */
  public TidemarkClientBuilder name(String clientName) {
    name = clientName;
    return this;
  }

  /** Sets the default isolation. Default: {@link Isolation#SNAPSHOT}. */
  public TidemarkClientBuilder isolation(Isolation defaultIsolation) {
    isolation = defaultIsolation;
    return this;
  }

  /** Sets how stale a new snapshot can be behind a silent partition. Default: 3 s. */
  public TidemarkClientBuilder lease(Duration duration) {
    lease = duration;
    return this;
  }

  /** Sets how long a call waits for a server. Default: 10 s. */
  public TidemarkClientBuilder unavailableTimeout(Duration timeout) {
    unavailableTimeout = timeout;
    return this;
  }

  /** Sets how long a commit waits for its outcome. Default: 30 s. */
  public TidemarkClientBuilder commitTimeout(Duration timeout) {
    commitTimeout = timeout;
    return this;
  }

  /** Sets how long {@code run} and {@code read} start new attempts. Default: 30 s. */
  public TidemarkClientBuilder retryTimeout(Duration timeout) {
    retryTimeout = timeout;
    return this;
  }

  /** Sets whether {@code run} reserves contended objects before it retries. Default: true. */
  public TidemarkClientBuilder reservations(boolean enabled) {
    reservations = enabled;
    return this;
  }

  /**
   * Calls {@code observer} with each new watermark, on the network thread, to measure visibility
   * lag. It must neither block nor call the client.
   */
  public TidemarkClientBuilder watermarkObserver(LongConsumer observer) {
    watermarkObserver = observer;
    return this;
  }

  /**
   * Opens the cache, and returns once a server has verified it.
   *
   * @throws UnavailableException if no server does so within {@code unavailableTimeout}
   */
  public TidemarkClient connect() {
    Objects.checkIndex(0, servers.size());
    throw new UnsupportedOperationException("This build contains only the client's interfaces");
  }
}
