package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SocketOwnersTest {
  enum Lookup {
    SOCK_DIAG,
    TABLES;

    int getOwner(InetSocketAddress source, InetSocketAddress destination) throws IOException {
      return this == SOCK_DIAG
          ? SocketOwners.getOwner(source, destination)
          : SocketTables.getOwner(source, destination);
    }

    int getListenerOwner(InetSocketAddress address) throws IOException {
      return this == SOCK_DIAG
          ? SocketOwners.getListenerOwner(address)
          : SocketTables.getListenerOwner(address);
    }
  }

  /** The kernel lists a closed socket as root's, and its unread messages remain readable. */
  @ParameterizedTest
  @EnumSource
  void socketHasAnOwnerOnlyWhileItIsOpen(Lookup lookup) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket accepted = listener.accept()) {
      InetSocketAddress source = (InetSocketAddress) accepted.getRemoteSocketAddress();
      InetSocketAddress destination = (InetSocketAddress) accepted.getLocalSocketAddress();
      assertThat(lookup.getOwner(source, destination)).isEqualTo(SocketOwners.getProcessUserId());

      client.close();

      assertThatThrownBy(() -> lookup.getOwner(source, destination)).hasMessageContaining("closed");
    }
  }

  @Test
  void connectionThatOneScanOmitsHasAnOwner() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      Set<Path> scannedFiles = new HashSet<>();

      int userId =
          SocketTables.getOwner(
              (InetSocketAddress) client.getLocalSocketAddress(),
              (InetSocketAddress) client.getRemoteSocketAddress(),
              file -> scannedFiles.add(file) ? "" : Files.readString(file));

      assertThat(userId).isEqualTo(SocketOwners.getProcessUserId());
    }
  }

  @ParameterizedTest
  @EnumSource
  void listenerOnTheSourcePortIsNotTheConnection(Lookup lookup) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      InetSocketAddress source = (InetSocketAddress) listener.getLocalSocketAddress();
      InetSocketAddress destination = new InetSocketAddress(listener.getInetAddress(), 1);

      assertThat(lookup.getListenerOwner(source)).isEqualTo(SocketOwners.getProcessUserId());

      assertThatThrownBy(() -> lookup.getOwner(source, destination)).hasMessageContaining("closed");
    }
  }
}
