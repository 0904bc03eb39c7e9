package dev.tidemark.protocol.transport;

import dev.tidemark.protocol.tls.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Establishes one outgoing connection, through each IP address of its host name in turn. */
final class Dialer {
  /** Looks up a host name, which may block. */
  interface HostResolver {
    HostResolver SYSTEM = host -> List.of(InetAddress.getAllByName(host));

    List<InetAddress> resolveHost(String host) throws UnknownHostException;
  }

  /** For every IP address but the last, so that the next is tried before a client gives up. */
  private static final int FALLBACK_TIMEOUT_MILLIS = 500;

  private final NettyConnection connection;
  private final InetSocketAddress target;
  private final Iterator<InetAddress> ipAddresses;
  private final @Nullable SslContext tls;

  private Dialer(
      NettyConnection connection, @Nullable TlsCredentials credentials, HostResolver resolver)
      throws UnknownHostException {
    this.connection = connection;
    target = Addresses.parse(connection.getRemoteAddress());
    ipAddresses = resolver.resolveHost(target.getHostString()).iterator();
    tls = credentials == null ? null : credentials.getClientContext();
  }

  /** Looks up the host and reads the certificate files, which may block, then starts to connect. */
  static void dial(
      Channel channel,
      NettyConnection connection,
      @Nullable TlsCredentials credentials,
      HostResolver resolver) {
    Scheduler scheduler = connection.getScheduler();
    try {
      Dialer dialer = new Dialer(connection, credentials, resolver);
      scheduler.execute(() -> dialer.connectNextAddress(channel));
    } catch (UnknownHostException _) {
      scheduler.execute(() -> reportFailure(connection, "unknown host"));
    } catch (IllegalArgumentException | UncheckedIOException invalid) {
      scheduler.execute(() -> reportFailure(connection, NettyConnection.describeFailure(invalid)));
    }
  }

  private void connectNextAddress(Channel channel) {
    InetSocketAddress address = new InetSocketAddress(ipAddresses.next(), target.getPort());
    if (ipAddresses.hasNext()) {
      channel.config().setConnectTimeoutMillis(FALLBACK_TIMEOUT_MILLIS);
    }
    if (tls != null && channel.isOpen()) {
      channel
          .pipeline()
          .addFirst(tls.newHandler(channel.alloc(), target.getHostString(), target.getPort()));
    }
    var _ =
        channel
            .connect(address)
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    handleFailure(result.cause());
                  }
                });
  }

  private void handleFailure(Throwable cause) {
    if (ipAddresses.hasNext() && !connection.isAborted()) {
      Channel replacement = NettyTransport.openChannel(connection.getScheduler());
      connection.replaceChannel(replacement);
      connectNextAddress(replacement);
    } else {
      reportFailure(connection, NettyConnection.describeFailure(cause));
    }
  }

  private static void reportFailure(NettyConnection connection, String reason) {
    connection.abort("Cannot connect to " + connection.getRemoteAddress() + ": " + reason);
  }
}
