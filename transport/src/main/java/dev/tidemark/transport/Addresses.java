package dev.tidemark.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** Parses {@code host:port} addresses, with IPv6 literals in brackets. */
public final class Addresses {
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Parses an address without a name lookup. */
  public static InetSocketAddress parse(String address) {
    String text = address.strip();
    int colonIndex = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(colonIndex, 0));
    String port = text.substring(colonIndex + 1);
    if (!host.matches("[\\w.-]+|\\[[\\w:.%]+]")
        || !port.matches("\\d{1,5}")
        || Integer.parseInt(port) > MAX_PORT) {
      throw new IllegalArgumentException(
          "Invalid address '" + address + "': expected host:port, with a port up to " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(
        host.replaceAll("[\\[\\]]", ""), Integer.parseInt(port));
  }

  /** Splits and validates comma-separated addresses. */
  public static List<String> parseList(String addresses) {
    return Stream.of(addresses.split(",", -1)).map(address -> format(parse(address))).toList();
  }

  /** Parses an address and looks its host up, which may block. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  public static String format(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
