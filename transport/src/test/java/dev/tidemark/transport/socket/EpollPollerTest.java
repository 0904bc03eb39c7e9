package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The registrations are level-triggered, but must not make the polling thread spin. */
@EnabledOnOs(OS.LINUX)
class EpollPollerTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final EpollPoller poller = new EpollPoller();
  private final PolledSocket socket =
      poller.connect((InetSocketAddress) listener.getLocalSocketAddress(), this::handleReadiness);
  private final Socket remote = listener.accept();
  private boolean handlerSetsInterest;
  private int eventCount;

  EpollPollerTest() throws IOException {}

  @AfterEach
  void closeResources() throws IOException {
    poller.close();
    remote.close();
    listener.close();
  }

  @Test
  void unreadInputIsReportedOnceForEachRequestOfIt() throws IOException {
    remote.getOutputStream().write(1);
    socket.setInterest(true, false);
    assertThat(countEventsInThreePolls()).isEqualTo(1);

    socket.setInterest(true, false);
    assertThat(countEventsInThreePolls()).isEqualTo(1);

    handlerSetsInterest = true;
    socket.setInterest(true, false);
    assertThat(countEventsInThreePolls()).isEqualTo(3);
  }

  @Test
  void resetWithoutAnyInterestIsReportedOnce() throws IOException {
    remote.setSoLinger(true, 0);
    remote.close();

    assertThat(countEventsInThreePolls()).isEqualTo(1);
  }

  private int countEventsInThreePolls() throws IOException {
    eventCount = 0;
    while (eventCount == 0) {
      poller.poll(TIMEOUT_MILLIS);
    }
    poller.poll(0);
    poller.poll(0);
    return eventCount;
  }

  private void handleReadiness() {
    eventCount++;
    try {
      if (handlerSetsInterest) {
        socket.setInterest(true, false);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
