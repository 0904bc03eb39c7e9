package dev.tidemark.replication.microraft.peer;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.socket.PortAccess;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.*;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.*;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** TCP connections, with TLS if the settings have credentials, on one event loop of their own. */
public final class NettyPeerTransport implements PeerTransport, Scheduler, AutoCloseable {
  /** A connection with this much unsent data is closed. Flow control stays far below it. */
  private static final int MAX_UNSENT_BYTES = 32 << 20;

  private final LogSettings settings;
  private final @Nullable TlsCredentials credentials;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final EventLoopGroup group;
  private final EventLoop loop;

  public NettyPeerTransport(LogSettings settings) throws IOException {
    this.settings = settings;
    PortAccess access = settings.access();
    credentials = access == null ? null : access.credentials();
    loadLibraries(credentials != null);
    serverTls =
        credentials == null
            ? null
            : SslContextBuilder.forServer(credentials.getKeyManager())
                .trustManager(credentials.getTrustManager(Role.SERVER))
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
    // The trust manager checks the role; any server of the cluster may hold any address.
    clientTls =
        credentials == null
            ? null
            : SslContextBuilder.forClient()
                .keyManager(credentials.getKeyManager())
                .trustManager(credentials.getTrustManager(Role.SERVER))
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();

    group = createGroup(new DefaultThreadFactory("tidemark-raft-" + settings.memberId(), true));
    loop = group.next();
  }

  /**
   * Loads Netty's native libraries, so that a start can do that beside its other work. The lock
   * keeps two threads from initializing Netty's classes at once, which could deadlock.
   */
  public static synchronized void loadLibraries(boolean usesTls) {
    var _ = Epoll.isAvailable();
    ByteBufAllocator.DEFAULT.directBuffer().release();
    var _ = usesTls && OpenSsl.isAvailable();
  }

  /** Their successor is absent from Netty 4.1, which Spring Boot 3.5 gives an embedded server. */
  @SuppressWarnings("deprecation")
  private static EventLoopGroup createGroup(ThreadFactory threadFactory) {
    // A conditional expression would make the verifier load that successor, as their superclass.
    if (Epoll.isAvailable()) {
      return new EpollEventLoopGroup(1, threadFactory);
    }
    return new NioEventLoopGroup(1, threadFactory);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void listen(Supplier<FrameHandler> handlerFactory) throws IOException {
    Throwable failure =
        new ServerBootstrap()
            .group(loop)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(handlerFactory, serverTls, new SilentConnections()))
            .bind(settings.listenAddress())
            .awaitUninterruptibly()
            .cause();
    if (failure != null) {
      // Commands print the innermost I/O error, and Netty's names no address.
      InetSocketAddress address = settings.listenAddress();
      throw new BindException(
          "Cannot listen on %s:%s: %s"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()));
    }
  }

  @Override
  public void connect(String address, FrameHandler handler) {
    // Name resolution may block, which the event loop must not.
    var _ =
        CompletableFuture.supplyAsync(() -> resolveAddress(address), Thread::startVirtualThread)
            .thenAcceptAsync(resolved -> openChannel(resolved, handler), loop)
            .exceptionallyAsync(
                failure -> {
                  handler.onRefusal(address, failure);
                  handler.onClosed();
                  return null;
                },
                loop);
  }

  private void openChannel(InetSocketAddress address, FrameHandler handler) {
    var _ =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) settings.electionTimeout().toMillis() * 2)
            .handler(createInitializer(() -> handler, clientTls, null))
            .connect(address)
            .addListener(
                connect -> {
                  if (!connect.isSuccess()) {
                    loop.execute(handler::onClosed);
                  }
                });
  }

  private static InetSocketAddress resolveAddress(String address) {
    InetSocketAddress resolved = Addresses.resolve(address);
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("Unknown host " + resolved.getHostString());
    }
    return resolved;
  }

  private ChannelInitializer<Channel> createInitializer(
      Supplier<FrameHandler> handlerFactory,
      @Nullable SslContext tls,
      @Nullable SilentConnections limit) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65536, 1 << 20))
            .setOption(ChannelOption.TCP_NODELAY, true);
        FrameHandler handler = handlerFactory.get();
        PortAccess access = settings.access();
        if (access != null) {
          channel.pipeline().addLast(new UserCheck(access, handler));
        }
        channel.pipeline().addLast(new InputObserver(handler));
        if (tls != null) {
          SslHandler tlsHandler = tls.newHandler(channel.alloc());
          channel.pipeline().addLast(tlsHandler);
          channel
              .pipeline()
              .addLast(new TrustCheck(tlsHandler.engine(), Objects.requireNonNull(credentials)));
        }
        channel.pipeline().addLast(PeerCodec.createFrameDecoder());
        if (limit != null) {
          channel.pipeline().addLast(limit);
        }
        channel.pipeline().addLast(new SocketFrames(channel, handler));
      }
    };
  }

  /** Closes every connection and, except on the event loop, waits for the running task. */
  @Override
  public void close() {
    var termination = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      termination.awaitUninterruptibly();
    }
  }

  /** Precedes the decoders, which pass on nothing until a record or frame is complete. */
  private static final class InputObserver extends ChannelInboundHandlerAdapter {
    private final FrameHandler handler;

    InputObserver(FrameHandler handler) {
      this.handler = handler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      handler.onInput();
      context.fireChannelRead(bytes);
    }
  }

  private static final class SocketFrames extends SimpleChannelInboundHandler<ByteBuf>
      implements FrameChannel {
    private final Channel channel;
    private final FrameHandler handler;

    SocketFrames(Channel channel, FrameHandler handler) {
      this.channel = channel;
      this.handler = handler;
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return channel.alloc();
    }

    @Override
    public String getRemoteAddress() {
      return String.valueOf(channel.remoteAddress());
    }

    @Override
    public boolean isWritable() {
      return channel.isWritable();
    }

    @Override
    public long countRetransmissions() {
      return channel instanceof EpollSocketChannel socket && socket.isActive()
          ? socket.tcpInfo().totalRetrans()
          : 0;
    }

    @Override
    public void writeFrame(ByteBuf frame) {
      var _ = channel.write(frame, channel.voidPromise());
    }

    @Override
    public void flush() {
      channel.flush();
    }

    @Override
    public void close() {
      var _ = channel.close();
    }

    @Override
    public void resetConnection() {
      if (channel.isActive()) {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
      }
      close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      handler.onOpen(this);
    }

    /**
     * Sends the frames that have waited for the TLS handshake, before any input is delivered. Input
     * may close the connection, which would discard them, and a refused peer needs our hello.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        flush();
      }
      context.fireUserEventTriggered(event);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      handler.onFrame(frame);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      handler.onReadComplete();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handler.onClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof DecoderException) {
        handler.onRefusal(getRemoteAddress(), cause);
      }
      close();
    }
  }
}
