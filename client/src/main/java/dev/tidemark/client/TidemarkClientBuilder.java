package dev.tidemark.client;

import dev.tidemark.client.blocking.BlockingClient;
import dev.tidemark.client.blocking.BlockingTransaction;
import dev.tidemark.client.blocking.DescriptorCheck;
import dev.tidemark.client.blocking.Futures;
import dev.tidemark.client.blocking.Listeners;
import dev.tidemark.client.blocking.SharedTransport;
import dev.tidemark.client.blocking.StaticInitializers;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.SessionOptions;
import dev.tidemark.protocol.SiteNames;
import dev.tidemark.transport.ServerList;
import dev.tidemark.transport.socket.InlineScheduler;
import dev.tidemark.transport.socket.SocketTransport;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Configures a {@link TidemarkClient}. It needs the servers and a cache directory. */
public final class TidemarkClientBuilder {
  private static final Duration MIN_LEASE = Duration.ofMillis(100);
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  private List<String> servers = List.of();
  private @Nullable UUID databaseId;
  private @Nullable Path cacheDirectory;
  private boolean inMemoryCache;
  private long cacheSizeBytes = 4L << 30;
  private String name = "pid-" + ProcessHandle.current().pid();
  private String site = "";
  private Isolation isolation = Isolation.SNAPSHOT;
  private Priority priority = Priority.NORMAL;
  private Duration lease = Duration.ofSeconds(3);
  private Duration unavailableTimeout = Duration.ofSeconds(10);
  private Duration commitTimeout = Duration.ofSeconds(30);
  private Duration retryTimeout = Duration.ofSeconds(30);
  private Duration slowTransactionThreshold = Duration.ZERO;
  private boolean reservations = true;
  private boolean dedicatedThread;
  private @Nullable Boolean discoverServers;
  private @Nullable Integer cacheMaxEntryCount;
  private @Nullable Path certificateDirectory;
  private Duration checkpointInterval = Duration.ofMinutes(1);
  private Duration auditInterval = Duration.ofSeconds(30);
  private Duration rebalanceInterval = Duration.ofMinutes(1);
  private @Nullable LongConsumer watermarkObserver;

  TidemarkClientBuilder() {}

  /**
   * Sets the servers' addresses, as {@code host:port,...} or {@code ID@host:port,...}. With the ID
   * of a database, the client uses no other. Servers on other hosts require it unless they have
   * {@link #certificates}.
   */
  public TidemarkClientBuilder servers(String addresses) {
    ServerList list = ServerList.parseText(addresses);
    servers = list.addresses();
    databaseId = list.databaseId();
    return this;
  }

  /**
   * Sets whether the client also uses members that {@link #servers} omits. Default: only if it
   * names several, so that a single address pins the client to one server.
   */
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

  /** Sets the most versions in the cache's index. Default: one for each 512 bytes of capacity. */
  public TidemarkClientBuilder cacheMaxEntryCount(int entryCount) {
    cacheMaxEntryCount = entryCount;
    return this;
  }

  /**
   * Sets how often the disk cache stores its index. A crash loses the later entries. Zero turns
   * checkpoints off, also the one at close. Default: 1 min.
   */
  public TidemarkClientBuilder cacheCheckpointInterval(Duration interval) {
    checkpointInterval =
        interval.isZero()
            ? interval
            : checkRange("cacheCheckpointInterval", interval, Duration.ofMillis(10));
    return this;
  }

  /** Sets how often a server checks a small sample of the cache. Default: 30 s. */
  public TidemarkClientBuilder cacheAuditInterval(Duration interval) {
    auditInterval = checkRange("cacheAuditInterval", interval, Duration.ofMillis(10));
    return this;
  }

  /**
   * Sets how often, on average, a client that has left its preferred server tries to return to it.
   * Zero keeps it on its current server until that fails. Default: 1 min.
   */
  public TidemarkClientBuilder rebalanceInterval(Duration interval) {
    rebalanceInterval =
        interval.isZero()
            ? interval
            : checkRange("rebalanceInterval", interval, Duration.ofMillis(10));
    return this;
  }

  /**
   * Gives the client a network thread of its own, so that it and the JVM's other clients cannot
   * delay each other. Default: false.
   */
  public TidemarkClientBuilder dedicatedThread(boolean enabled) {
    dedicatedThread = enabled;
    return this;
  }

  /** Connects with mutual TLS, using the certificates in {@code directory}. */
  public TidemarkClientBuilder certificates(Path directory) {
    certificateDirectory = directory;
    return this;
  }

  /** Sets the name under which the servers list this client. */
  public TidemarkClientBuilder name(String clientName) {
    name = clientName;
    return this;
  }

  /**
   * Names the client's data center. It prefers the servers with the same {@code site}, and the
   * primary moves to the site with the most clients. Default: none.
   */
  public TidemarkClientBuilder site(String siteName) {
    site = SiteNames.parseName(siteName);
    return this;
  }

  /** Sets the default isolation. Default: {@link Isolation#SNAPSHOT}. */
  public TidemarkClientBuilder isolation(Isolation defaultIsolation) {
    isolation = defaultIsolation;
    return this;
  }

  /** Sets the default priority of commits. Default: {@link Priority#NORMAL}. */
  public TidemarkClientBuilder priority(Priority defaultPriority) {
    priority = defaultPriority;
    return this;
  }

  /** Sets how stale a new snapshot can be behind a silent partition. Default: 3 s. */
  public TidemarkClientBuilder lease(Duration duration) {
    lease = checkRange("lease", duration, MIN_LEASE);
    return this;
  }

  /** Sets how long a call waits for a server. Default: 10 s. */
  public TidemarkClientBuilder unavailableTimeout(Duration timeout) {
    unavailableTimeout = checkRange("unavailableTimeout", timeout, Duration.ofMillis(1));
    return this;
  }

  /** Sets how long a commit waits for its outcome. Default: 30 s. */
  public TidemarkClientBuilder commitTimeout(Duration timeout) {
    commitTimeout = checkRange("commitTimeout", timeout, Duration.ofMillis(1));
    return this;
  }

  /** Sets how long {@code run} and {@code read} start new attempts. Default: 30 s. */
  public TidemarkClientBuilder retryTimeout(Duration timeout) {
    retryTimeout = checkRange("retryTimeout", timeout, Duration.ZERO);
    return this;
  }

  /**
   * Logs a warning with the {@link TransactionStatistics} of each transaction that takes this long,
   * up to 10 a second. Default: zero, for no log, since only the application knows which of its
   * transactions should be short (journal/diagnosis.md).
   */
  public TidemarkClientBuilder slowTransactionThreshold(Duration threshold) {
    slowTransactionThreshold = checkRange("slowTransactionThreshold", threshold, Duration.ZERO);
    return this;
  }

  /**
   * Sets whether retries reserve contended objects first, with or without {@code run}. Default:
   * true.
   */
  public TidemarkClientBuilder reservations(boolean enabled) {
    reservations = enabled;
    return this;
  }

  /**
   * Calls {@code observer} with each new watermark, on the client's event loop, to measure
   * visibility lag. It must neither block nor call the client.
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
    if (servers.isEmpty()) {
      throw new IllegalStateException("Call servers(\"host:port,...\") before connect()");
    }
    DescriptorCheck.initializeNativeLookup();
    StaticInitializers.initializeClasses();
    BlockingTransaction.linkUnknownOutcome();
    SessionOptions sessionOptions =
        new SessionOptions(
            name,
            site,
            servers,
            databaseId,
            Objects.requireNonNullElse(discoverServers, servers.size() > 1),
            lease,
            unavailableTimeout,
            commitTimeout,
            checkpointInterval,
            auditInterval,
            rebalanceInterval);
    TlsCredentials credentials =
        certificateDirectory == null ? null : TlsCredentials.load(certificateDirectory);
    ObjectCache cache = openCache();
    SocketTransport transport =
        dedicatedThread ? new SocketTransport("tidemark-dedicated", 1) : SharedTransport.acquire();
    Runnable releaseTransport = dedicatedThread ? transport::close : SharedTransport::release;
    Runnable releaseResources =
        () -> {
          try (cache) {
            releaseTransport.run();
          }
        };
    InlineScheduler scheduler;
    try {
      scheduler = transport.createScheduler();
    } catch (UncheckedIOException e) {
      releaseResources.run();
      throw new UnavailableException(e.getMessage() + "; try again");
    }
    Listeners listeners = new Listeners(watermarkObserver, scheduler.getLoopExecutor());
    ClientCore core =
        new ClientCore(
            sessionOptions,
            scheduler,
            transport.createConnector(credentials, databaseId),
            new SecureRandom(),
            cache,
            listeners);
    BlockingClient client =
        new BlockingClient(
            core,
            new BlockingClient.Options(
                isolation,
                priority,
                retryTimeout,
                reservations,
                cacheSizeBytes,
                slowTransactionThreshold),
            listeners,
            releaseResources);
    try {
      Futures.await(core.chooseSnapshot());
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  private ObjectCache openCache() {
    CacheLimits limits = CacheLimits.ofCapacity(cacheSizeBytes);
    if (cacheMaxEntryCount != null) {
      limits = limits.withMaxEntryCount(cacheMaxEntryCount);
    }
    if (inMemoryCache) {
      return ObjectCaches.openInMemory(limits);
    }
    if (cacheDirectory == null) {
      throw new IllegalStateException(
          "Call cacheDirectory(path) or inMemoryCache() before connect()");
    }
    return ObjectCaches.openInDirectory(cacheDirectory, limits);
  }

  private static Duration checkRange(String setting, Duration value, Duration minimum) {
    if (value.compareTo(minimum) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "%s is %s; it must be from %s ms to %s days"
              .formatted(setting, value, minimum.toMillis(), MAX_DURATION.toDays()));
    }
    return value;
  }
}
