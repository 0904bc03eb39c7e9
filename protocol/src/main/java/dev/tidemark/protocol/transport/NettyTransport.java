package dev.tidemark.protocol.transport;

import dev.tidemark.protocol.tls.TlsCredentials;
import dev.tidemark.protocol.wire.FrameReader;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.protocol.wire.ReassemblyBudget;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections on a fixed set of event loops: epoll on Linux, NIO elsewhere. Its threads are
 * daemons. Thread-safe.
 */
public final class NettyTransport implements Connector, AutoCloseable {
  /** A listening socket. Closing it leaves the accepted connections open. */
  public interface Listener extends AutoCloseable {
    int getPort();

    @Override
    void close();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final WriteBufferWaterMark WRITE_BUFFER_LIMIT =
      new WriteBufferWaterMark(128 << 10, 256 << 10);
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int ACCEPT_BACKLOG = 4096;

  /** Bounds the TLS handshakes that a request of an established connection waits for. */
  private static final int MAX_ACCEPTS_PER_ITERATION = 64;

  /**
   * Platform threads, so that a reconnection never queues behind the application's virtual ones.
   */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tidemark-resolver", true));

  private final EventLoopGroup group;
  private final List<Scheduler> schedulers;
  private final AtomicInteger nextSchedulerIndex = new AtomicInteger();
  private final long stallTimeoutNanos;

  /** Decoding copies a message once, so reassembly may take a third of the heap. */
  private final ReassemblyBudget budget =
      new ReassemblyBudget(Runtime.getRuntime().maxMemory() / 3);

  /** Creates a transport that logs the exceptions of scheduler tasks. */
  public NettyTransport(String threadName, int threadCount) {
    this(threadName, threadCount, failure -> LOGGER.error("An event loop task failed", failure));
  }

  /**
   * Creates a transport that passes the exceptions of scheduler tasks to {@code failureHandler}.
   */
  public NettyTransport(String threadName, int threadCount, Consumer<Throwable> failureHandler) {
    this(threadName, threadCount, failureHandler, Duration.ofSeconds(20));
  }

  NettyTransport(
      String threadName,
      int threadCount,
      Consumer<Throwable> failureHandler,
      Duration stallTimeout) {
    stallTimeoutNanos = stallTimeout.toNanos();
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(threadName, true),
            createIoHandlerFactory(PollingStrategy.DEFAULT_MICROS));
    List<Scheduler> created = new ArrayList<>();
    for (EventExecutor loop : group) {
      created.add(new EventLoopScheduler((EventLoop) loop, failureHandler));
    }
    schedulers = List.copyOf(created);
  }

  /**
   * Returns the handlers of event loops that poll for {@code defaultPollMicros} after each event,
   * unless other threads need their CPU.
   *
   * <p>The system property {@code tidemark.pollMicros} sets that time for all loops, which saves
   * wake-ups and costs CPU time. With {@code tidemark.reservedCpus} they also never yield. That
   * lowers the tail, but doubles a commit's latency if loops share cores, so set it only with a
   * core for each loop (journal/scheduling.md).
   */
  public static IoHandlerFactory createIoHandlerFactory(long defaultPollMicros) {
    long pollMicros = Long.getLong("tidemark.pollMicros", defaultPollMicros);
    boolean adaptive = !Boolean.getBoolean("tidemark.reservedCpus");
    if (!EPOLL) {
      return NioIoHandler.newFactory();
    }
    return pollMicros == 0
        ? EpollIoHandler.newFactory()
        : EpollIoHandler.newFactory(0, () -> new PollingStrategy(pollMicros, adaptive));
  }

  /** Returns the schedulers in turn. */
  public Scheduler getNextScheduler() {
    return schedulers.get(Math.floorMod(nextSchedulerIndex.getAndIncrement(), schedulers.size()));
  }

  /**
   * Returns a connector that uses these event loops, with TLS unless {@code credentials} is null.
   */
  public Connector createConnector(@Nullable TlsCredentials credentials) {
    return (address, scheduler, handler) ->
        connect(address, credentials, Dialer.HostResolver.SYSTEM, scheduler, handler);
  }

  /** Connects without TLS. */
  @Override
  public Connection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    return connect(address, null, Dialer.HostResolver.SYSTEM, scheduler, handler);
  }

  Connection connect(
      String address,
      @Nullable TlsCredentials credentials,
      Dialer.HostResolver resolver,
      Scheduler scheduler,
      ConnectionHandler handler) {
    SocketChannel channel = openChannel(scheduler);
    NettyConnection connection =
        new NettyConnection(
            channel,
            scheduler,
            address,
            // Replies need no shared budget: the requests of this end bound them.
            new FrameReader(Frames.MAX_FRAME_BYTES_TO_CLIENT, new ReassemblyBudget(Long.MAX_VALUE)),
            _ -> handler,
            stallTimeoutNanos);
    connection.createHandler();
    connection.attach();
    // The name lookup and the certificate files can block, so they stay off the event loop.
    RESOLVER.execute(() -> Dialer.dial(channel, connection, credentials, resolver));
    return connection;
  }

  /**
   * Accepts connections on {@code address}; port 0 selects a free port. {@code acceptor} runs on
   * each new connection's scheduler.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public Listener listen(String address, Function<Connection, ConnectionHandler> acceptor) {
    return listen(address, null, Integer.MAX_VALUE, acceptor);
  }

  /**
   * Like {@link #listen(String, Function)}, with mutual TLS unless {@code credentials} is null.
   * Connections beyond {@code maxConnections} are closed at once.
   */
  public Listener listen(
      String address,
      @Nullable TlsCredentials credentials,
      int maxConnections,
      Function<Connection, ConnectionHandler> acceptor) {
    Semaphore permits = new Semaphore(maxConnections);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.RECVBUF_ALLOCATOR, createAcceptAllocator())
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    if (!permits.tryAcquire()) {
                      var _ = channel.close();
                      return;
                    }
                    channel.closeFuture().addListener(_ -> permits.release());
                    if (credentials != null) {
                      channel
                          .pipeline()
                          .addLast(credentials.getServerContext().newHandler(channel.alloc()));
                    }
                    acceptChannel(channel, acceptor);
                  }
                })
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String message =
          "Cannot listen on " + address + ": " + NettyConnection.describeFailure(bound.cause());
      throw new UncheckedIOException(message, new BindException(message));
    }
    return new Listener() {
      @Override
      public int getPort() {
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
      }

      @Override
      public void close() {
        if (bound.channel().isOpen()) {
          bound.channel().close().awaitUninterruptibly();
        }
      }
    };
  }

  /** Closes every connection and stops the threads. Waits for that unless called on one of them. */
  @Override
  public void close() {
    var terminated = group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    if (schedulers.stream()
        .noneMatch(scheduler -> ((EventLoopScheduler) scheduler).loop().inEventLoop())) {
      terminated.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  /**
   * By default Netty's epoll transport accepts one connection in each iteration of its loop. Under
   * the backlog of an outage that is about 30 a second, so clients time out in the accept queue
   * (journal/overload.md).
   */
  private static RecvByteBufAllocator createAcceptAllocator() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
  }

  private void acceptChannel(
      SocketChannel channel, Function<Connection, ConnectionHandler> acceptor) {
    configureChannel(channel);
    Scheduler scheduler =
        schedulers.stream()
            .filter(candidate -> ((EventLoopScheduler) candidate).loop().inEventLoop())
            .findFirst()
            .orElseThrow();
    new NettyConnection(
            channel,
            scheduler,
            Addresses.format(channel.remoteAddress()),
            new FrameReader(Frames.MAX_FRAME_BYTES_TO_SERVER, budget),
            acceptor,
            stallTimeoutNanos)
        .attach();
  }

  private static void configureChannel(SocketChannel channel) {
    channel
        .config()
        .setTcpNoDelay(true)
        .setKeepAlive(true)
        .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS)
        .setWriteBufferWaterMark(WRITE_BUFFER_LIMIT)
        // Most messages fit the minimum, so that one system call reads them.
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10));
  }

  /** Returns an unconnected channel that is registered with {@code scheduler}'s event loop. */
  static SocketChannel openChannel(Scheduler scheduler) {
    SocketChannel channel = EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    configureChannel(channel);
    var _ = ((EventLoopScheduler) scheduler).loop().register(channel);
    return channel;
  }
}
