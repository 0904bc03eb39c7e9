package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.tls.HandshakeExecutor;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepted and outgoing TCP connections on a fixed set of {@link ServerEventLoop}s. Its threads are
 * daemons. Thread-safe.
 */
public final class ServerTransport implements Connector, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerTransport.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final long REFUSAL_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final String HANDSHAKE_OVERLOAD_REASON =
      "too many TLS handshakes are queued; the client will try again";

  /** So many connections above the limit may wait to be told the reason. Others just close. */
  static final int MAX_EXCESS_CONNECTIONS = 16;

  /** So many connections of other members are served above the limit. */
  private static final int MAX_EXCESS_MEMBER_CONNECTIONS = 64;

  private static final int MAX_HANDSHAKE_THREADS = 16;

  private final String threadName;
  private final Duration stallTimeout;
  private final List<ServerEventLoop> loops = new ArrayList<>();
  private final List<SocketListener> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextLoopIndex = new AtomicInteger();
  private final AtomicLong nextRefusalLogNanos = new AtomicLong(System.nanoTime());
  private final ExecutorService resolverExecutor =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("tidemark-resolver", task));

  private final HandshakePool handshakes =
      new HandshakePool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, MAX_HANDSHAKE_THREADS),
          System::nanoTime);
  private final WindowPool pool = WindowPool.createForHeap(Runtime.getRuntime().maxMemory());
  private final Map<ServerEventLoop, ConnectionSettings> settingsByLoop = new HashMap<>();

  /** Creates a transport that never polls, and logs the exceptions of scheduler tasks. */
  public ServerTransport(String threadName, int threadCount) {
    this(
        threadName,
        threadCount,
        false,
        failure -> LOGGER.error("An event loop task failed", failure));
  }

  /**
   * Creates a transport.
   *
   * @param polls whether an event loop polls for a moment before it sleeps
   * @param failureHandler receives the exceptions of scheduler tasks
   */
  public ServerTransport(
      String threadName, int threadCount, boolean polls, Consumer<Throwable> failureHandler) {
    this(
        threadName,
        threadCount,
        polls,
        failureHandler,
        FlowLimits.ACCEPTED,
        Duration.ofSeconds(20));
  }

  ServerTransport(
      String threadName,
      int threadCount,
      boolean polls,
      Consumer<Throwable> failureHandler,
      FlowLimits limits,
      Duration stallTimeout) {
    this.threadName = threadName;
    this.stallTimeout = stallTimeout;

    try {
      for (int index = 0; index < threadCount; index++) {
        loops.add(new ServerEventLoop(threadName + "-" + index, polls, failureHandler));
        settingsByLoop.put(loops.getLast(), new ConnectionSettings(limits, pool, stallTimeout));
      }
    } catch (IOException failure) {
      close();
      throw new UncheckedIOException(
          "Cannot start the thread " + threadName + ": " + failure.getMessage(), failure);
    }
  }

  /** Returns the schedulers in turn. */
  public Scheduler getNextScheduler() {
    return getNextLoop();
  }

  /** Returns a connector for this transport's schedulers, with TLS unless credentials are null. */
  public Connector createConnector(@Nullable TlsCredentials credentials) {
    return (address, scheduler, handler) ->
        new SocketDialer(address, scheduler, ((ServerEventLoop) scheduler)::connect, handler)
            .dial(credentials, SocketDialer.HostResolver.SYSTEM, resolverExecutor);
  }

  /** Connects without TLS. */
  @Override
  public Connection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    return createConnector(null).connect(address, scheduler, handler);
  }

  /**
   * Accepts connections on {@code address}; port 0 selects a free port. {@code acceptor} runs on
   * each new connection's scheduler.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public SocketListener listen(String address, Function<Connection, ConnectionHandler> acceptor) {
    return listen(address, null, Integer.MAX_VALUE, acceptor);
  }

  /**
   * Like {@link #listen(String, Function)}, for those whom {@code access} permits, if it is not
   * null. Connections beyond {@code maxConnections} are refused, unless they come from other
   * members.
   */
  public SocketListener listen(
      String address,
      @Nullable PortAccess access,
      int maxConnections,
      Function<Connection, ConnectionHandler> acceptor) {
    if (access != null && access.credentials() != null) {
      handshakes.startThreads();
    }
    Admission regular =
        new Admission(
            new Semaphore(maxConnections),
            access,
            (connection, _) -> acceptor.apply(connection),
            stallTimeout);
    Semaphore memberPermits = new Semaphore(MAX_EXCESS_MEMBER_CONNECTIONS);
    Admission excess =
        new Admission(
            new Semaphore(MAX_EXCESS_CONNECTIONS),
            access,
            (connection, permit) ->
                new ExcessHandler(
                    connection, maxConnections, () -> permit.tryExchange(memberPermits), acceptor),
            ExcessHandler.TIMEOUT);
    Semaphore refusalPermits = new Semaphore(MAX_EXCESS_CONNECTIONS);
    SocketListener listener =
        new SocketListener(
            address,
            threadName + "-accept",
            channel -> {
              String refusal =
                  access == null
                      ? null
                      : access.findUserRefusal(getLocalAddress(channel), getRemoteAddress(channel));
              boolean admitted =
                  refusal == null
                      ? tryAdmit(channel, regular) || tryAdmit(channel, excess)
                      : tryAdmit(channel, createRefusal(refusalPermits, refusal));
              if (!admitted) {
                closeChannel(channel);
              }
            });
    listeners.add(listener);
    return listener;
  }

  /** Closes every socket without an event for its handler, and waits for the threads to end. */
  @Override
  public void close() {
    listeners.forEach(SocketListener::close);
    loops.forEach(ServerEventLoop::requestClose);
    resolverExecutor.shutdownNow();
    handshakes.close();
    DaemonThreads.joinThreads(
        loops.stream().map(ServerEventLoop::getThread).toList(), CLOSE_TIMEOUT);
  }

  private ServerEventLoop getNextLoop() {
    return loops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), loops.size()));
  }

  private boolean tryAdmit(SocketChannel channel, Admission admission) {
    if (!admission.permits().tryAcquire()) {
      return false;
    }
    ServerEventLoop loop = getNextLoop();
    PortAccess access = admission.access();
    InetAddress localHost = getLocalAddress(channel).getAddress();
    InetSocketAddress remote = getRemoteAddress(channel);
    String remoteAddress = Addresses.format(remote);
    Permit permit = new Permit(admission.permits());
    SocketConnection connection =
        new SocketConnection(
            loop,
            remoteAddress,
            Objects.requireNonNull(settingsByLoop.get(loop))
                .withStallTimeout(admission.stallTimeout()),
            accepted -> {
              ConnectionHandler handler = admission.acceptor().apply(accepted, permit);
              return access == null
                  ? handler
                  : access.addDatabaseCheck(accepted, localHost, remote.getAddress(), handler);
            },
            reason -> {
              permit.releasePermit();
              logRefusal(remoteAddress, reason);
            });
    TlsCredentials credentials = access == null ? null : access.credentials();
    connection.setCredentials(credentials);
    try {
      // The certificate files can block, so they stay off the event loop.
      var engine = credentials == null ? null : credentials.createServerEngine();
      PolledSocket socket = loop.adopt(channel, connection::handleReadiness);
      loop.execute(() -> connection.start(socket, engine, createExecutor(connection)));
    } catch (IOException _) {
      permit.releasePermit(); // The transport or the connection is already closed.
    }
    return true;
  }

  private HandshakeExecutor createExecutor(SocketConnection connection) {
    Scheduler loop = connection.getScheduler();
    return (task, isUrgent) ->
        handshakes.submitTask(
            () -> {
              task.run();
              loop.execute(connection::resumeHandshake);
            },
            isUrgent,
            () -> loop.execute(() -> connection.abort(HANDSHAKE_OVERLOAD_REASON)));
  }

  private static Admission createRefusal(Semaphore permits, String reason) {
    return new Admission(
        permits,
        null,
        (connection, _) -> new RefusalHandler(connection, reason),
        ExcessHandler.TIMEOUT);
  }

  private static InetSocketAddress getLocalAddress(SocketChannel channel) {
    return (InetSocketAddress) channel.socket().getLocalSocketAddress();
  }

  private static InetSocketAddress getRemoteAddress(SocketChannel channel) {
    return (InetSocketAddress) channel.socket().getRemoteSocketAddress();
  }

  private static void closeChannel(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException _) {
      // It has carried no data.
    }
  }

  /** Logs at most one line in an interval, because anyone can cause a refusal. */
  private void logRefusal(String remoteAddress, String reason) {
    long dueNanos = nextRefusalLogNanos.get();
    long nowNanos = System.nanoTime();
    if ((reason.startsWith(ConnectionHandler.TLS_FAILURE_PREFIX)
            || reason.equals(HANDSHAKE_OVERLOAD_REASON)
            || reason.equals(ConnectionMemory.EVICTION_REASON))
        && nowNanos - dueNanos >= 0
        && nextRefusalLogNanos.compareAndSet(dueNanos, nowNanos + REFUSAL_LOG_INTERVAL_NANOS)) {
      LOGGER.warn(
          "Refused a connection from {}: {}", remoteAddress, reason.replaceAll("\\p{C}", "?"));
    }
  }

  private record Admission(
      Semaphore permits,
      @Nullable PortAccess access,
      BiFunction<Connection, Permit, ConnectionHandler> acceptor,
      Duration stallTimeout) {}

  /** The permit that one connection holds. The connection's scheduler owns it. */
  private static final class Permit {
    private Semaphore source;

    Permit(Semaphore source) {
      this.source = source;
    }

    /** Replaces this permit with one of {@code newSource}, if that has one. */
    boolean tryExchange(Semaphore newSource) {
      boolean acquired = newSource.tryAcquire();
      if (acquired) {
        releasePermit();
        source = newSource;
      }
      return acquired;
    }

    void releasePermit() {
      source.release();
    }
  }
}
