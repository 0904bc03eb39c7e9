package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The first waiter for the lock of the application's logger is a virtual thread without a carrier.
 */
@StartsProcesses
@SuppressWarnings("LockNotBeforeTry")
class BlockedLoggerTest {
  private static final ReentrantLock LOGGER_LOCK = new ReentrantLock();

  @Test
  @ExpectedFailure(bug = 1421, message = "The call ended: false", race = true)
  void callReturnsOrThrowsAfterADisconnection(@TempDir Path directory) throws Exception {
    assertThat(FullHeap.runApplication(Application.class, "-Xmx256m", "-Ddirectory=" + directory))
        .contains("The call ended: true");
  }

  static final class Application {
    private Application() {}

    static void main() throws Exception {
      System.setProperty("jdk.virtualThreadScheduler.parallelism", "1");
      System.setErr(new PrintStream(new ClientLogStream(), true, StandardCharsets.UTF_8));
      EmbeddedServer server =
          EmbeddedServer.start(Path.of(System.getProperty("directory")), Map.of());
      TidemarkClient client = connectClient(server);

      LOGGER_LOCK.lock();
      CountDownLatch carrierTaken = new CountDownLatch(1);
      Thread.startVirtualThread(
          () -> {
            Thread.startVirtualThread(() -> occupyCarrier(carrierTaken));
            takeLoggerLock();
          });
      carrierTaken.await();
      while (LOGGER_LOCK.getQueueLength() < 2) {
        server.disconnectClients();
        Thread.sleep(10);
      }
      LOGGER_LOCK.unlock();

      Thread caller = Thread.ofPlatform().start(() -> beginOrTimeOut(client));
      System.out.println("The call ended: " + caller.join(Duration.ofSeconds(3)));
      Runtime.getRuntime().halt(0);
    }

    private static TidemarkClient connectClient(EmbeddedServer server) {
      while (true) {
        try {
          return server.createClientBuilder().unavailableTimeout(Duration.ofSeconds(1)).connect();
        } catch (UnavailableException _) {
          // On a busy host, the timeout may pass before the server has answered.
        }
      }
    }

    private static void beginOrTimeOut(TidemarkClient client) {
      try {
        client.beginLatest().close();
      } catch (UnavailableException _) {
        // A timeout also ends the call.
      }
    }

    private static void occupyCarrier(CountDownLatch carrierTaken) {
      carrierTaken.countDown();
      while (!Thread.currentThread().isInterrupted()) {
        Thread.onSpinWait();
      }
    }
  }

  private static void takeLoggerLock() {
    LOGGER_LOCK.lock();
    LOGGER_LOCK.unlock();
  }

  /** Discards the log. Only the client's lines take the lock, since the server shares the JVM. */
  private static final class ClientLogStream extends OutputStream {
    @Override
    public void write(int value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (new String(bytes, offset, length, StandardCharsets.UTF_8).contains(".client.")) {
        takeLoggerLock();
      }
    }
  }
}
