package dev.tidemark.replication.microraft.peer;

import dev.tidemark.protocol.transport.Addresses;
import dev.tidemark.protocol.transport.NettyTransport;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.AppendReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteReply;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections between servers, all on one event loop, which owns this class. A request travels
 * on a connection that its sender opened and the reply on the same one, so a new server can answer
 * before it knows the membership. Connections open on demand and close when silent. Messages
 * without a connection are dropped, except for the latest request, which waits for the handshake.
 *
 * <p>A cloned machine may state its original's address. So a vote request is delivered only from
 * the process that answers at that address, and no other process displaces a member's connection.
 */
public final class PeerNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int SILENT_ELECTION_TIMEOUTS = 4;

  /** A connection with this much unsent data is closed. Flow control stays far below it. */
  private static final int MAX_UNSENT_BYTES = 32 << 20;

  /** Receives the events, on the event loop. */
  public interface Handler {
    /** Returns what this server states at the start of each connection. */
    Hello getHello();

    /** Decides on each connection, whichever side has opened it. */
    boolean acceptsPeer(Hello peer);

    void onMessage(Member sender, PeerMessage message);

    /** Ends a burst of messages. */
    void onReadComplete();

    /** Reports a new connection for requests; earlier requests may be lost. */
    void onConnected(int memberId);

    /** Reports that the connection on which {@code memberId} sent requests has closed. */
    void onRequesterLost(int memberId);
  }

  private final LogSettings settings;
  private final EventLoop loop;
  private final Handler handler;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final Map<Integer, Link> outboundLinks = new HashMap<>();
  private final Map<Integer, Link> inboundLinks = new HashMap<>();

  /** The process that last answered at each member's address. */
  private final Map<Integer, Long> processIdsByMember = new HashMap<>();

  private final List<Channel> unflushedChannels = new ArrayList<>();
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  public PeerNetwork(LogSettings settings, EventLoop loop, Handler handler) throws IOException {
    this.settings = settings;
    this.loop = loop;
    this.handler = handler;
    LogSettings.Tls tls = settings.tls();
    serverTls =
        tls == null
            ? null
            : SslContextBuilder.forServer(tls.keyManager())
                .trustManager(tls.trustManager())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
    // The trust manager checks the role; any server of the cluster may hold any address.
    clientTls =
        tls == null
            ? null
            : SslContextBuilder.forClient()
                .keyManager(tls.keyManager())
                .trustManager(tls.trustManager())
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();
  }

  /** Creates the single event loop. Shutting it down closes every connection. */
  public static EventLoopGroup createEventLoopGroup(String threadName) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(threadName, true), NettyTransport.createIoHandlerFactory(0));
  }

  public ChannelFuture listen() {
    return new ServerBootstrap()
        .group(loop)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(createInitializer(() -> new Link(null), serverTls))
        .bind(settings.listenAddress());
  }

  /** Returns whether requests reach {@code target}, and otherwise starts to connect. */
  public boolean ensureConnection(Member target) {
    Link link = outboundLinks.get(target.id());
    if (link == null || (link.closed && System.nanoTime() - link.createdNanos > REDIAL_NANOS)) {
      link = new Link(target);
      outboundLinks.put(target.id(), link);
      openConnection(link, target);
    }
    return link.peer != null && !link.closed;
  }

  public void sendMessage(Member target, PeerMessage message) {
    if (isReply(message)) {
      Link link = inboundLinks.get(target.id());
      if (link != null) {
        link.writeMessage(message);
      }
    } else {
      boolean connected = ensureConnection(target);
      Link link = Objects.requireNonNull(outboundLinks.get(target.id()));
      if (connected) {
        link.writeMessage(message);
      } else {
        link.waitingRequest = message;
      }
    }
  }

  /** Closes the connections whose peers the handler no longer accepts. */
  public void closeRefusedConnections() {
    Stream.concat(inboundLinks.values().stream(), outboundLinks.values().stream())
        .filter(link -> link.peer != null && !link.closed && !handler.acceptsPeer(link.peer))
        .toList()
        .forEach(Link::close);
  }

  public void flush() {
    while (!unflushedChannels.isEmpty()) {
      unflushedChannels.removeLast().flush();
    }
  }

  /** Returns whether {@code peer} answers at its address, and otherwise starts to find out. */
  private boolean confirmAddress(Hello peer) {
    if (Objects.equals(processIdsByMember.get(peer.sender().id()), peer.processId())) {
      return true;
    }
    ensureConnection(peer.sender());
    return false;
  }

  private static boolean isReply(PeerMessage message) {
    return message instanceof AppendReply || message instanceof VoteReply;
  }

  private void openConnection(Link link, Member target) {
    // Name resolution may block, which the event loop must not.
    var _ =
        CompletableFuture.supplyAsync(
                () -> resolveAddress(target.peerAddress()), Thread::startVirtualThread)
            .whenCompleteAsync(
                (address, failure) -> {
                  if (failure != null) {
                    logRefusal(target.peerAddress(), failure);
                    link.closed = true;
                    return;
                  }
                  var _ =
                      new Bootstrap()
                          .group(loop)
                          .channel(
                              Epoll.isAvailable()
                                  ? EpollSocketChannel.class
                                  : NioSocketChannel.class)
                          .option(
                              ChannelOption.CONNECT_TIMEOUT_MILLIS,
                              (int) settings.electionTimeout().toMillis() * 2)
                          .handler(createInitializer(() -> link, clientTls))
                          .connect(address)
                          .addListener(connect -> link.closed |= !connect.isSuccess());
                },
                loop);
  }

  private static InetSocketAddress resolveAddress(String address) {
    InetSocketAddress resolved = Addresses.resolve(address);
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("Unknown host " + resolved.getHostString());
    }
    return resolved;
  }

  private ChannelInitializer<Channel> createInitializer(
      Supplier<Link> linkFactory, @Nullable SslContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES))
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4096, 65536, 1 << 20))
            .setOption(ChannelOption.TCP_NODELAY, true);
        long silenceMillis = settings.electionTimeout().toMillis() * SILENT_ELECTION_TIMEOUTS;
        channel.pipeline().addLast(new ReadTimeoutHandler(silenceMillis, TimeUnit.MILLISECONDS));
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(PeerCodec.createFrameDecoder(), linkFactory.get());
      }
    };
  }

  private void logRefusal(Object address, Throwable cause) {
    long now = System.nanoTime();
    if (now - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = now;
      LOG.warn("No replication connection with {}: {}", address, cause.toString());
    }
  }

  /** One connection. {@code target} is null if the peer opened it. */
  private final class Link extends SimpleChannelInboundHandler<ByteBuf> {
    private final @Nullable Member target;
    private final long createdNanos = System.nanoTime();
    private @Nullable Channel channel;
    private @Nullable Hello peer;
    private @Nullable PeerMessage waitingRequest;
    private @Nullable VoteRequest unconfirmedRequest;
    private boolean closed;

    Link(@Nullable Member target) {
      this.target = target;
    }

    void writeMessage(PeerMessage message) {
      Channel open = Objects.requireNonNull(channel);
      if (!open.isWritable()) {
        close();
        return;
      }
      var _ = open.write(PeerCodec.encodeMessage(open.alloc(), message), open.voidPromise());
      if (!unflushedChannels.contains(open)) {
        unflushedChannels.add(open);
      }
    }

    private void close() {
      closed = true;
      var _ = Objects.requireNonNull(channel).close();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      channel = context.channel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ =
          context.writeAndFlush(
              PeerCodec.encodeHello(context.alloc(), settings.databaseId(), handler.getHello()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (closed) {
        return;
      }
      if (peer == null) {
        acceptHello(PeerCodec.decodeHello(frame, settings.databaseId()));
      } else {
        deliverMessage(peer, PeerCodec.decodeMessage(frame));
      }
    }

    private void deliverMessage(Hello sender, PeerMessage message) {
      unconfirmedRequest = null;
      if (message instanceof VoteRequest request && !confirmAddress(sender)) {
        unconfirmedRequest = request;
      } else {
        handler.onMessage(sender.sender(), message);
      }
    }

    private void acceptHello(Hello hello) {
      Member member = hello.sender();
      boolean expected =
          target == null ? member.id() != settings.memberId() : member.isSameServer(target);
      if (!expected || !handler.acceptsPeer(hello)) {
        throw new CorruptedFrameException(
            "The membership has no member %s at %s; that server was removed or cloned"
                .formatted(member.id(), member.peerAddress()));
      }
      Link inbound = inboundLinks.get(member.id());
      if (target == null) {
        acceptInbound(hello, inbound);
        return;
      }
      peer = hello;
      processIdsByMember.put(member.id(), hello.processId());
      if (waitingRequest != null) {
        writeMessage(waitingRequest);
      }
      handler.onConnected(member.id());
      if (inbound != null && !inbound.closed && inbound.unconfirmedRequest != null) {
        inbound.deliverMessage(Objects.requireNonNull(inbound.peer), inbound.unconfirmedRequest);
      }
    }

    private void acceptInbound(Hello hello, @Nullable Link replaced) {
      if (replaced != null
          && Objects.requireNonNull(replaced.peer).processId() != hello.processId()
          && !confirmAddress(hello)) {
        // A restarted member is confirmed by the time that it connects again.
        close();
        return;
      }
      peer = hello;
      inboundLinks.put(hello.sender().id(), this);
      if (replaced != null) {
        replaced.close();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      handler.onReadComplete();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closed = true;
      if (peer != null && inboundLinks.remove(peer.sender().id(), this)) {
        handler.onRequesterLost(peer.sender().id());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof DecoderException || cause instanceof IndexOutOfBoundsException) {
        logRefusal(context.channel().remoteAddress(), cause);
      }
      close();
    }
  }
}
