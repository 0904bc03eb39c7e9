package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.waitUntil;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalCluster.PortKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A proxy before the primary's client port stalls each connection at its first large segment. */
@StartsProcesses
class LargePacketLossTest {
  private static final int MAX_SEGMENT_BYTES = 1200;

  @TempDir Path directory;
  private volatile boolean losesLargeSegments;

  @Test
  void commitsResumeAlthoughThePrimaryReceivesNoLargePacket() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
        LocalCluster cluster =
            TestCluster.configure(directory)
                .advertisedAddresses(
                    (index, kind, address) ->
                        index == 0 && kind == PortKind.CLIENT
                            ? "127.0.0.1:" + proxy.getLocalPort()
                            : address)
                .create()) {
      String address = cluster.getListenAddress(0, PortKind.CLIENT);
      int serverPort = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
      Thread.startVirtualThread(() -> acceptConnections(proxy, serverPort));
      cluster.start();
      TestCluster.runMember(
          ExitCode.SUCCESS, "transfer-primary", 0, "--servers", cluster.getServers());
      try (TidemarkClient client =
          CheckedLoad.connect(cluster.getClientAddress(1) + "," + cluster.getClientAddress(2))) {
        losesLargeSegments = true;

        waitUntil("a commit of 4 KiB is saved", () -> tryCommit(client));
      }
    }
  }

  private static boolean tryCommit(TidemarkClient client) {
    byte[] data = new byte[4096];
    new SplittableRandom(1).nextBytes(data);
    try (Transaction transaction = client.begin()) {
      transaction.store(TidemarkClient.ROOT_OID, data).commit();
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  private void acceptConnections(ServerSocket proxy, int serverPort) {
    try {
      while (true) {
        Socket caller = proxy.accept();
        Thread.startVirtualThread(() -> forwardConnection(caller, serverPort));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardConnection(Socket caller, int serverPort) {
    try (caller;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      Thread.startVirtualThread(() -> forwardBytes(server, caller, false));
      forwardBytes(caller, server, true);
    } catch (IOException _) {
      // The server is not listening.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean limited) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      boolean stalled = false;
      for (int byteCount = 0; byteCount >= 0; byteCount = source.getInputStream().read(buffer)) {
        stalled |= limited && losesLargeSegments && byteCount > MAX_SEGMENT_BYTES;
        if (!stalled) {
          target.getOutputStream().write(buffer, 0, byteCount);
        }
      }
    } catch (IOException _) {
      // Either side has closed the connection.
    }
  }
}
