package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The application's heap is full while the transport closes a connection. */
@StartsProcesses
class FullHeapSocketTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void failedCloseIsCompletedAtTheNextPoll() throws Exception {
    assertThat(FullHeap.runApplication(FailedClose.class))
        .contains("The close failed: true", "The remote end read -1");
  }

  @Test
  void streamDoesNotContinueAfterAFailedRead() throws Exception {
    assertThat(FullHeap.runApplication(FailedRead.class)).contains("Closed: true");
  }

  static final class FailedClose {
    private FailedClose() {}

    static void main() throws IOException {
      try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
          EpollPoller poller = new EpollPoller()) {
        PolledSocket socket =
            poller.connect((InetSocketAddress) listener.getLocalSocketAddress(), () -> {});
        Socket remote = listener.accept();
        socket.setInterest(true, false);
        System.out.println("The close failed: " + closeWithFullHeap(socket));

        poller.poll(0);
        remote.setSoTimeout(10_000);
        System.out.println("The remote end read " + remote.getInputStream().read());
      }
    }

    /** Returns whether the close failed. A connection does not repeat it. */
    private static boolean closeWithFullHeap(PolledSocket socket) throws IOException {
      FullHeap.fillHeap();
      try {
        socket.close();
        return false;
      } catch (OutOfMemoryError _) {
        return true;
      } finally {
        FullHeap.releaseHeap();
      }
    }
  }

  static final class FailedRead {
    private FailedRead() {}

    static void main() throws IOException {
      SocketConnection connection =
          new SocketConnection(
              new InlineScheduler(new EventLoop("test", new SelectorPoller())),
              "remote",
              new ConnectionSettings(
                  FlowLimits.OUTGOING, WindowPool.createUnlimited(), Duration.ofHours(1)),
              _ -> null,
              _ -> {});
      connection.start(createFailingSocket(), null);
      try {
        connection.readInput();
      } catch (OutOfMemoryError _) {
        // A scheduler only logs it.
      }
      FullHeap.releaseHeap();
      System.out.println("Closed: " + connection.isClosed());
    }

    private static PolledSocket createFailingSocket() {
      OutOfMemoryError error = new OutOfMemoryError("the heap is full");
      return (PolledSocket)
          Proxy.newProxyInstance(
              PolledSocket.class.getClassLoader(),
              new Class<?>[] {PolledSocket.class},
              (_, method, _) -> {
                if (method.getName().equals("read")) {
                  FullHeap.fillHeap();
                  throw error;
                }
                return method.getName().equals("write") ? 0 : null;
              });
    }
  }
}
