package dev.tidemark.transport.socket;

import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who may use a server's ports: the holders of certificates; without {@code credentials}, the
 * server's own user and root; or anyone, if it is {@code insecure}.
 */
public record PortAccess(UUID databaseId, @Nullable TlsCredentials credentials, boolean insecure) {
  private interface OwnerLookup {
    int getUserId() throws IOException;
  }

  /**
   * Puts a {@link DatabaseCheck} before {@code handler}. Without certificates, only the database's
   * ID tells a client on another host that an address now leads to another database.
   */
  ConnectionHandler addDatabaseCheck(
      Connection connection,
      InetAddress localHost,
      InetAddress remoteHost,
      ConnectionHandler handler) {
    boolean otherHost = !remoteHost.isLoopbackAddress() && !remoteHost.equals(localHost);
    return new DatabaseCheck(connection, databaseId, otherHost && credentials == null, handler);
  }

  /** Returns why the user at the remote end of a connection is refused, or null. */
  public @Nullable String findUserRefusal(InetSocketAddress local, InetSocketAddress remote) {
    return findOwnerRefusal(() -> SocketOwners.getOwner(remote, local));
  }

  /**
   * Returns why the listener at a member's address, which another user may have taken, is refused.
   */
  public @Nullable String findListenerRefusal(InetSocketAddress address) {
    return address.getAddress().isLoopbackAddress()
        ? findOwnerRefusal(() -> SocketOwners.getListenerOwner(address))
        : null;
  }

  private @Nullable String findOwnerRefusal(OwnerLookup lookup) {
    if (credentials != null || insecure) {
      return null;
    }
    int serverUserId = SocketOwners.getProcessUserId();
    String finding;
    try {
      int userId = lookup.getUserId();
      if (SocketOwners.isOwnUserOrRoot(userId)) {
        return null;
      }
      finding = "this connection is of user " + Integer.toUnsignedString(userId);
    } catch (IOException failure) {
      finding = "this connection's user is unknown: " + failure.getMessage();
    }
    return ("Without certificates, the server accepts only its own user (%s) and root, but %s."
            + " Other users need a cluster with certificates ('tidemark init --tls')")
        .formatted(Integer.toUnsignedString(serverUserId), finding);
  }
}
