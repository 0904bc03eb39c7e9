package dev.tidemark.server.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.admin.HistoryCommands;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.replica.Resources;
import dev.tidemark.server.site.SiteMonitor;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.storage.segment.Libc;
import dev.tidemark.storage.segment.SpaceReserve;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.socket.ServerTransport;
import dev.tidemark.transport.socket.SocketListener;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running server: the protocol core with real files, sockets and threads. Thread-safe. */
public final class TidemarkServer implements AutoCloseable {
  /** With fewer, one polling event loop is a large share of the host. */
  private static final int MIN_POLLING_CPU_COUNT = 8;

  /** Stands between an accepted connection and the core; tests inject faults with it. */
  public interface Interceptor {
    ConnectionHandler accept(Connection connection, Function<Connection, ConnectionHandler> core);

    /** Returns the disk space that the server is to see. */
    default DiskSpace adjustDiskSpace(DiskSpace actual) {
      return actual;
    }

    /** Returns the wall clock that the server is to see. */
    default InstantSource getClock() {
      return InstantSource.system();
    }

    /** Returns the highest format level that the server is to support. */
    default int getMaxFormatLevel() {
      return FormatLevels.MAX;
    }
  }

  private static final Duration DISK_SPACE_INTERVAL = Duration.ofMillis(20);
  private static final Duration LOG_SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
  private static final int SPACE_RESERVE_DIVISOR = 4;

  private final Resources resources = new Resources();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final FullDisks.Registration spaceWaits;
  private final NodeResources node;
  private final ReplicaHolder replicaHolder;
  private final MemberCommands memberCommands;

  /**
   * Opens the data directory and the ports. The server {@link #isServing serves} somewhat later.
   */
  public static TidemarkServer start(ServerConfig config) throws IOException {
    return start(config, (connection, core) -> core.apply(connection));
  }

  public static TidemarkServer start(ServerConfig config, Interceptor interceptor)
      throws IOException {
    return new TidemarkServer(config, interceptor);
  }

  private TidemarkServer(ServerConfig config, Interceptor interceptor) throws IOException {
    config.checkListenAddresses();
    TlsCredentials credentials = loadCredentials(config);
    PortAccess access = config.createPortAccess(credentials);
    try {
      DataDirectory directory =
          resources.add(DataDirectory.open(config, interceptor.getMaxFormatLevel()));
      if (credentials != null && directory.getClusterKind() != ClusterKind.STANDALONE) {
        checkCertificate(
            () ->
                credentials.requireMemberCertificate(
                    Addresses.parse(config.getSelf().clientAddress())));
      }
      spaceWaits = FullDisks.registerDirectory(directory.getPath(), Libc.listDiskFullMessages());
      resources.add(spaceWaits);
      FileMonitor fileMonitor =
          resources.add(new FileMonitor(directory, cause -> reportFailure(directory, cause)));
      checkPortIsFree(config.getListenAddress());
      checkPortIsFree(config.getPeerListenAddress());
      String metricsAddress = config.findMetricsAddress().orElse(null);
      if (metricsAddress != null) {
        checkPortIsFree(metricsAddress);
      }
      ServerTransport clientTransport =
          resources.add(
              new ServerTransport(
                  "tidemark-io",
                  config.getEventLoopCount(),
                  Runtime.getRuntime().availableProcessors() >= MIN_POLLING_CPU_COUNT,
                  failure::complete));
      CompletableFuture<Function<Connection, ConnectionHandler>> acceptor =
          new CompletableFuture<>();
      Supplier<SocketListener> listen =
          () ->
              clientTransport.listen(
                  config.getListenAddress(),
                  access,
                  getConnectionLimit(config),
                  connection -> DeferredHandler.accept(connection, acceptor));
      // Clients that have no other server gather during recovery and share the first barrier. Later
      // ones would queue behind the backlog of the first (journal/failure-scenarios.md).
      SocketListener earlyListener =
          directory.getClusterKind() == ClusterKind.STANDALONE ? resources.add(listen.get()) : null;
      ServerTransport commitTransport =
          resources.add(new ServerTransport("tidemark-commit", 1, false, failure::complete));
      Resources replicaSlot = resources.add(new Resources());
      ReplicatedLog log =
          resources.add(
              new MicroRaftLog(
                  config.createLogSettings(
                      directory.getLogDirectory(),
                      directory.getClusterKind(),
                      directory.isBootstrapPending(),
                      credentials)));
      node =
          new NodeResources(
              config,
              directory,
              log,
              commitTransport.createConnector(credentials).selectDatabase(access.databaseId()),
              commitTransport.getNextScheduler(),
              sampleDiskSpace(config, directory, interceptor),
              interceptor.getClock(),
              new AdminCommands(),
              fileMonitor::reportFailure);
      replicaHolder = replicaSlot.add(new ReplicaHolder(node));
      memberCommands = new MemberCommands(node, this::getCore);
      memberCommands.register();
      HistoryCommands.register(node.adminCommands(), this::getReplica);
      SiteMonitor sites = resources.add(new SiteMonitor(node, this::getCore));
      StatusCommands status =
          new StatusCommands(node, this::getReplica, sites, () -> replicaHolder.findCopyStatus());
      status.register();
      RecoveryFence fence = new RecoveryFence(node, () -> getCore().getState());
      fence.registerCommands();
      fence.checkNotSuperseded();
      log.start(replicaHolder, replicaHolder.getPosition());
      directory.completeBootstrap();
      fence.checkNotSuperseded();
      resources.add(fileMonitor.startChecks(this::getCore));
      resources.add(fence.startRequests());
      sites.startChecks(status::getStatus);
      if (credentials != null) {
        resources.add(new RevocationMonitor(credentials, node, this::getCore));
      }
      acceptor.complete(connection -> interceptor.accept(connection, getCore()::accept));
      // The port closes before the core does.
      resources.add(earlyListener == null ? listen.get() : earlyListener);
      if (metricsAddress != null) {
        resources.add(
            new MonitoringServer(
                metricsAddress,
                access,
                status::getStatus,
                this::getCore,
                replicaHolder.getBackupService()));
      }
    } catch (IOException | RuntimeException startFailure) {
      resources.close();
      throw startFailure;
    }
  }

  public Replica getReplica() {
    return replicaHolder.getReplica();
  }

  public ServerCore getCore() {
    return getReplica().getCore();
  }

  public boolean isServing() {
    return getCore().isServing();
  }

  /** Completes with the first error, such as a failed fsync, after which the server must stop. */
  public CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  /**
   * Hands over its clients and primary role, takes a last checkpoint, so that the next start
   * replays little, deposits its disk marker if necessary, and releases everything.
   */
  @Override
  public void close() {
    spaceWaits.close();
    if (closed.compareAndSet(false, true) && !failure.isDone()) {
      resources.add(this::prepareLogShutdown);
      resources.add(() -> getCore().takeCheckpoint());
      resources.add(memberCommands::prepareShutdown);
    }
    resources.close();
  }

  /** A stalled or failed log must not prevent the shutdown. */
  private void prepareLogShutdown() {
    CompletableFuture.anyOf(node.log().prepareShutdown(), failure)
        .completeOnTimeout(null, LOG_SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized void reportFailure(DataDirectory directory, Throwable cause) {
    spaceWaits.close();
    if (!failure.isDone() && !closed.get()) {
      DamageRecovery.recordDamage(directory.getState(), cause);
      directory.recordRemoval(cause);
    }
    failure.complete(cause);
  }

  private static @Nullable TlsCredentials loadCredentials(ServerConfig config) {
    Path directory = config.findCertificateDirectory().orElse(null);
    TlsCredentials credentials = ConnectionOptions.loadCredentials(directory);
    if (credentials != null) {
      checkCertificate(credentials::requireServerCertificate);
    }
    return credentials;
  }

  private static void checkCertificate(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException refused) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(refused.getMessage()), refused);
    }
  }

  /** Leaves file descriptors for the store and the log, whose failure would stop the server. */
  private static int getConnectionLimit(ServerConfig config) {
    long descriptorLimit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return (int) Math.min(config.get(Settings.MAX_CONNECTIONS), descriptorLimit / 2);
  }

  /** Fails before the replicated log starts, so that a wrong port never disturbs the cluster. */
  private static void checkPortIsFree(String address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(Addresses.resolve(address));
    } catch (BindException refused) {
      throw new CommandException(
          ExitCode.IN_USE, "Cannot listen on " + address + ": " + refused.getMessage(), refused);
    }
  }

  /** Keeps the system calls off the commit path. */
  private Supplier<DiskSpace> sampleDiskSpace(
      ServerConfig config, DataDirectory directory, Interceptor interceptor) {
    SpaceReserve reserve =
        resources.add(
            new SpaceReserve(
                directory.getPath(), config.get(Settings.MIN_FREE_SPACE) / SPACE_RESERVE_DIVISOR));
    Supplier<DiskSpace> source =
        () -> {
          DiskSpace reported = directory.getDiskSpace();
          // A disk can also run out of inodes, which its free bytes do not show.
          DiskSpace actual =
              spaceWaits.hasWaitingWrites() ? new DiskSpace(0, reported.totalBytes()) : reported;
          try {
            reserve.updateAllocation(actual.freeBytes());
          } catch (UncheckedIOException allocationFailure) {
            failure.complete(allocationFailure);
          }
          return interceptor.adjustDiskSpace(actual);
        };
    AtomicReference<DiskSpace> latest = new AtomicReference<>(source.get());
    ScheduledExecutorService sampler =
        resources.add(
            Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("tidemark-disk-space").daemon().factory()));
    long intervalMillis = DISK_SPACE_INTERVAL.toMillis();
    var _ =
        sampler.scheduleWithFixedDelay(
            () -> latest.set(source.get()), intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    return () -> Objects.requireNonNull(latest.get());
  }
}
