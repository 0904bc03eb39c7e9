package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void peerPortsAreReservedWithoutEvictingRecentReservations() {
    int earlierPort = FreePorts.findPort();
    int firstPort = FreePorts.findRangeWithPeerPorts(3);
    var _ = FreePorts.findServerAddresses(3);

    assertReserved(earlierPort);
    for (int port = firstPort; port < firstPort + 3; port++) {
      assertReserved(port);
      assertReserved(port + 100);
    }
  }

  private static void assertReserved(int port) {
    assertThatThrownBy(() -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close())
        .isInstanceOf(BindException.class);
  }
}
