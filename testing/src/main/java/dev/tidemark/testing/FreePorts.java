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
  private static final Queue<DatagramSocket> reservations = new ArrayDeque<>();

  private static int nextPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);

  private FreePorts() {}

  /** Returns a port that is free now, and that this JVM has not been given recently. */
  public static int findPort() {
    return findRange(1);
  }

  /** Returns the first of {@code count} consecutive free ports. */
  public static synchronized int findRange(int count) {
    // An incomplete range must not evict the reservations of servers that are down.
    List<DatagramSocket> range = new ArrayList<>();
    for (int attempt = FIRST_PORT; attempt < END_PORT; attempt++) {
      nextPort = nextPort + 1 == END_PORT ? FIRST_PORT : nextPort + 1;
      if (nextPort == FIRST_PORT) {
        releasePorts(range);
      }
      try {
        // UDP first: a TCP probe of another JVM's port could fail the start of its server.
        range.add(new DatagramSocket(nextPort, InetAddress.getLoopbackAddress()));
        new ServerSocket(nextPort, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException _) {
        releasePorts(range);
      }
      if (range.size() == count) {
        reservations.addAll(range);
        while (reservations.size() > MAX_RESERVATIONS) {
          reservations.remove().close();
        }
        return nextPort - count + 1;
      }
    }
    releasePorts(range);
    throw new IllegalStateException(
        "No " + count + " consecutive free ports from " + FIRST_PORT + " to " + END_PORT);
  }

  private static void releasePorts(List<DatagramSocket> range) {
    range.forEach(DatagramSocket::close);
    range.clear();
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
