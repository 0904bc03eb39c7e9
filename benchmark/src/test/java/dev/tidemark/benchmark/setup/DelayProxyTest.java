package dev.tidemark.benchmark.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.transport.Addresses;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DelayProxyTest {
  @Test
  void delaysEachDirectionAndDeliversAllBytesBeforeTheEndOfStream() throws Exception {
    Duration roundTrip = Duration.ofMillis(20);
    byte[] reply = new byte[20 << 20];
    new Random(1).nextBytes(reply);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        DelayProxy proxy = new DelayProxy(roundTrip);
        Socket client = new Socket()) {
      FutureTask<Integer> request =
          new FutureTask<>(
              () -> {
                try (Socket accepted = server.accept()) {
                  int value = accepted.getInputStream().read();
                  accepted.getOutputStream().write(value);
                  accepted.getOutputStream().write(reply);
                  return value;
                }
              });
      Thread.ofPlatform().start(request);
      client.connect(Addresses.resolve(proxy.openPort("127.0.0.1:" + server.getLocalPort())));

      long startNanos = System.nanoTime();
      client.getOutputStream().write(7);

      assertThat(client.getInputStream().read()).isEqualTo(7);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(roundTrip);
      assertThat(client.getInputStream().readAllBytes()).isEqualTo(reply);
      assertThat(request.get()).isEqualTo(7);
    }
  }
}
