package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.transport.Addresses;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Establishes one outgoing connection, through each IP address of its host name in turn. Every
 * failure, a shortage of descriptors or threads included, only closes that connection. Confined to
 * its scheduler.
 */
final class SocketDialer {
  /** Looks up a host name, which may block. */
  interface HostResolver {
    HostResolver SYSTEM = host -> List.of(InetAddress.getAllByName(host));

    List<InetAddress> resolveHost(String host) throws UnknownHostException;
  }

  /** Starts to connect a socket, whose readiness runs {@code readinessTask} on the scheduler. */
  interface SocketOpener {
    PolledSocket connect(InetSocketAddress address, Runnable readinessTask) throws IOException;
  }

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** For every IP address but the last, so that the next is tried before a client gives up. */
  private static final Duration FALLBACK_TIMEOUT = Duration.ofMillis(500);

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  private final Scheduler scheduler;
  private final SocketOpener opener;
  private final SocketConnection connection;
  private final boolean requiresOwnListener;
  private final Queue<InetSocketAddress> untriedAddresses = new ArrayDeque<>();
  private @Nullable SSLEngine engine;
  private @Nullable PolledSocket connectingSocket;
  private @Nullable InetSocketAddress connectingAddress;

  SocketDialer(
      String address, Scheduler scheduler, SocketOpener opener, ConnectionHandler handler) {
    this(address, scheduler, opener, handler, /* requiresOwnListener= */ false);
  }

  /** With {@code requiresOwnListener}, it sends nothing to another user's socket on this host. */
  SocketDialer(
      String address,
      Scheduler scheduler,
      SocketOpener opener,
      ConnectionHandler handler,
      boolean requiresOwnListener) {
    this.requiresOwnListener = requiresOwnListener;
    this.opener = opener;
    this.scheduler = scheduler;
    connection =
        new SocketConnection(
            scheduler,
            address,
            new ConnectionSettings(
                FlowLimits.OUTGOING, WindowPool.createUnlimited(), STALL_TIMEOUT),
            _ -> handler,
            _ -> closeConnectingSocket());
    connection.createHandler();
  }

  /** Starts to connect. The name lookup and the certificate files use {@code blockingExecutor}. */
  Connection dial(
      @Nullable TlsCredentials credentials, HostResolver resolver, Executor blockingExecutor) {
    connection.setCredentials(credentials);
    try {
      InetSocketAddress target = Addresses.parse(connection.getRemoteAddress());
      InetAddress literal = parseLiteral(target.getHostString());
      if (literal != null && credentials == null) {
        prepareAddresses(target, null, _ -> List.of(literal));
      } else {
        blockingExecutor.execute(() -> prepareAddresses(target, credentials, resolver));
      }
    } catch (IllegalArgumentException | RejectedExecutionException | OutOfMemoryError failure) {
      reportFailure(SocketConnection.describeFailure(failure));
    }
    return connection;
  }

  /** Runs on any thread. */
  private void prepareAddresses(
      InetSocketAddress target, @Nullable TlsCredentials credentials, HostResolver resolver) {
    try {
      String host = target.getHostString();
      List<InetAddress> ipAddresses = resolver.resolveHost(host);
      SSLEngine created =
          credentials == null ? null : credentials.createClientEngine(host, target.getPort());
      scheduler.execute(
          () -> {
            engine = created;
            for (InetAddress ipAddress : ipAddresses) {
              untriedAddresses.add(new InetSocketAddress(ipAddress, target.getPort()));
            }
            connectNextAddress("unknown host");
          });
    } catch (UnknownHostException _) {
      scheduler.execute(() -> reportFailure("unknown host"));
    } catch (RuntimeException failure) {
      scheduler.execute(() -> reportFailure(SocketConnection.describeFailure(failure)));
    }
  }

  private void connectNextAddress(String lastFailure) {
    closeConnectingSocket();
    InetSocketAddress address = untriedAddresses.poll();
    if (address == null || connection.isClosed()) {
      reportFailure(lastFailure);
      return;
    }
    try {
      PolledSocket socket = opener.connect(address, this::handleReadiness);
      connectingSocket = socket;
      connectingAddress = address;
      Duration timeout = untriedAddresses.isEmpty() ? CONNECT_TIMEOUT : FALLBACK_TIMEOUT;
      scheduler.schedule(
          timeout.toNanos(),
          () -> {
            if (socket.equals(connectingSocket)) {
              connectNextAddress("no answer within " + timeout.toMillis() + " ms");
            }
          });
      handleReadiness();
    } catch (IOException failure) {
      connectNextAddress(SocketConnection.describeFailure(failure));
    }
  }

  private void handleReadiness() {
    PolledSocket socket = connectingSocket;
    if (socket == null || connection.isClosed()) {
      connection.handleReadiness();
      return;
    }
    try {
      if (socket.finishConnect()) {
        if (requiresOwnListener) {
          checkListenerOwner(Objects.requireNonNull(connectingAddress));
        }
        socket.setInterest(false, false);
        connectingSocket = null;
        connection.start(socket, engine);
      } else {
        socket.setInterest(false, true);
      }
    } catch (IOException failure) {
      connectNextAddress(SocketConnection.describeFailure(failure));
    }
  }

  /** A server on another host requires the database's ID itself. */
  private static void checkListenerOwner(InetSocketAddress address) throws IOException {
    InetAddress host = address.getAddress();
    if (!Libc.isSupported()
        || !(host.isLoopbackAddress()
            || host.isAnyLocalAddress()
            || NetworkInterface.getByInetAddress(host) != null)) {
      return;
    }
    String remedy = ". To use that server, name its database as ID@host:port, or use certificates";
    int userId;
    try {
      userId = SocketOwners.getListenerOwner(address);
    } catch (IOException failure) {
      throw new IOException("its user is unknown: " + failure.getMessage() + remedy, failure);
    }
    if (!SocketOwners.isOwnUserOrRoot(userId)) {
      throw new IOException("it belongs to user " + Integer.toUnsignedString(userId) + remedy);
    }
  }

  private void closeConnectingSocket() {
    PolledSocket socket = connectingSocket;
    connectingSocket = null;
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException _) {
      // It has carried no data.
    }
  }

  private void reportFailure(String reason) {
    connection.abort("Cannot connect to " + connection.getRemoteAddress() + ": " + reason);
  }

  private static @Nullable InetAddress parseLiteral(String host) {
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
