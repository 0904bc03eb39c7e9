package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsSessionCacheTest {
  @Test
  void clientDoesNotKeepASessionForEachClosedConnection(@TempDir Path directory) throws Exception {
    Path outputDirectory = directory.resolve("server");
    CertificateAuthority.create(directory.resolve("authority"))
        .issueCertificate(
            outputDirectory,
            Role.SERVER,
            "server",
            List.of("127.0.0.1"),
            Instant.now().plusSeconds(3600));
    TlsCredentials credentials = TlsCredentials.load(outputDirectory);
    SSLContext client = credentials.createJdkContext();
    InetAddress loopback = InetAddress.getLoopbackAddress();

    // A new server context cannot resume a session, like a server a second after the handshake.
    for (int count = 0; count < 20; count++) {
      try (ExecutorService executor = Executors.newSingleThreadExecutor();
          ServerSocket listener =
              credentials
                  .createJdkContext()
                  .getServerSocketFactory()
                  .createServerSocket(0, 1, loopback)) {
        Future<?> reply =
            executor.submit(
                () -> {
                  try (Socket socket = listener.accept()) {
                    socket.getOutputStream().write(1);
                  }
                  return null;
                });
        try (Socket socket =
            client.getSocketFactory().createSocket(loopback, listener.getLocalPort())) {
          assertThat(socket.getInputStream().readAllBytes()).containsExactly(1);
        }
        reply.get();
      }
    }

    assertThat(Collections.list(client.getClientSessionContext().getIds())).hasSizeLessThan(10);
  }
}
