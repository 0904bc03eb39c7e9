package dev.tidemark.testing;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for servers that must get the same port again after a restart. Thread-safe.
 *
 * <p>A TCP port looks free while its server is down. So each port is reserved by binding the UDP
 * port of the same number, and other JVMs that use this class skip it.
 */
public final class FreePorts {
  // Below the kernel's ephemeral range, where an outgoing connection could take a port meanwhile.
  private static final int FIRST_PORT = 13_000;
  private static final int MIN_END_PORT = 15_000;
  private static final int MAX_END_PORT = 32_000;
  private static final int END_PORT = findEndPort();
  private static final int MAX_RESERVATIONS = 128;

  /** Commands that create a server give it a peer port this far above its client port. */
  private static final int PEER_PORT_OFFSET = 100;

  private static final Queue<DatagramSocket> reservations = new ArrayDeque<>();

  private static int nextPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);

  private FreePorts() {}

  /** Returns a port that is free now, and that this JVM has not been given recently. */
  public static int findPort() {
    return findRange(1);
  }

  /** Returns the first of {@code count} consecutive free ports. */
  public static int findRange(int count) {
    return reserveRanges(count, 0);
  }

  /** Like {@link #findRange}, and also reserves the default peer port of each. */
  public static int findRangeWithPeerPorts(int count) {
    return reserveRanges(count, 0, PEER_PORT_OFFSET);
  }

  /** Returns {@code count} comma-separated addresses for {@code --servers} of a new cluster. */
  public static String findServerAddresses(int count) {
    int firstPort = findRangeWithPeerPorts(count);
    return IntStream.range(firstPort, firstPort + count)
        .mapToObj(FreePorts::formatAddress)
        .collect(Collectors.joining(","));
  }

  /** Reserves {@code count} ports at each of the ascending {@code offsets} from the result. */
  private static synchronized int reserveRanges(int count, int... offsets) {
    int endPort = END_PORT - offsets[offsets.length - 1] - count;
    for (int attempt = FIRST_PORT; attempt < END_PORT; attempt++) {
      int firstPort = nextPort > endPort ? FIRST_PORT : nextPort;
      nextPort = firstPort + 1;
      // An incomplete range must not evict the reservations of servers that are down.
      List<DatagramSocket> range = new ArrayList<>();
      try {
        for (int offset : offsets) {
          for (int port = firstPort + offset; port < firstPort + offset + count; port++) {
            // UDP first: a TCP probe of another JVM's port could fail the start of its server.
            range.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
          }
        }
      } catch (IOException _) {
        range.forEach(DatagramSocket::close);
        continue;
      }
      reservations.addAll(range);
      while (reservations.size() > MAX_RESERVATIONS) {
        reservations.remove().close();
      }
      nextPort = firstPort + count;
      return firstPort;
    }
    throw new IllegalStateException(
        "No " + count + " consecutive free ports from " + FIRST_PORT + " to " + END_PORT);
  }

  public static String findAddress() {
    return formatAddress(findPort());
  }

  private static int findEndPort() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      int firstEphemeralPort = Integer.parseInt(range.split("\\s+", 2)[0]);
      // A range that starts lower leaves too few ports to avoid it.
      return firstEphemeralPort < MIN_END_PORT
          ? MAX_END_PORT
          : Math.min(firstEphemeralPort, MAX_END_PORT);
    } catch (IOException _) {
      return MAX_END_PORT;
    }
  }

  public static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }
}
