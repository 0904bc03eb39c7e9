package dev.tidemark.transport.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;

/** Searches the kernel's listings of all TCP sockets, in time that grows with their number. */
final class SocketTables {
  private static final List<Path> FILES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final int SOURCE_COLUMN = 1;
  private static final int DESTINATION_COLUMN = 2;
  private static final int USER_ID_COLUMN = 7;
  private static final int INODE_COLUMN = 9;
  private static final int WORD_DIGITS = 8;

  /**
   * A listing is no snapshot: it can omit an open socket if others close between two of its pages.
   */
  private static final int MAX_CONNECTION_SCAN_COUNT = 3;

  interface TableReader {
    String readTable(Path file) throws IOException;
  }

  private SocketTables() {}

  /** See {@link SocketOwners#getOwner}. */
  static int getOwner(InetSocketAddress source, InetSocketAddress destination) throws IOException {
    return getOwner(source, destination, Files::readString);
  }

  static int getOwner(InetSocketAddress source, InetSocketAddress destination, TableReader reader)
      throws IOException {
    return findOwner(
        reader,
        MAX_CONNECTION_SCAN_COUNT,
        (from, to) -> from.equals(source) && to.equals(destination));
  }

  /**
   * See {@link SocketOwners#getListenerOwner}. It scans once, because each attempt to reach a
   * stopped server misses.
   */
  static int getListenerOwner(InetSocketAddress address) throws IOException {
    return findOwner(
        Files::readString,
        1,
        (from, to) ->
            to.getPort() == 0
                && from.getPort() == address.getPort()
                && (from.equals(address) || from.getAddress().isAnyLocalAddress()));
  }

  private static int findOwner(
      TableReader reader,
      int maxScanCount,
      BiPredicate<InetSocketAddress, InetSocketAddress> filter)
      throws IOException {
    for (int scanCount = 0; scanCount < maxScanCount; scanCount++) {
      for (Path file : FILES.stream().filter(Files::exists).toList()) {
        for (String line : reader.readTable(file).lines().skip(1).toList()) {
          String[] columns = line.strip().split(" +", -1);
          if (filter.test(
                  parseAddress(columns[SOURCE_COLUMN]), parseAddress(columns[DESTINATION_COLUMN]))
              && !columns[INODE_COLUMN].equals("0")) {
            return Integer.parseUnsignedInt(columns[USER_ID_COLUMN]);
          }
        }
      }
    }
    throw new IOException("its socket is closed");
  }

  /** Parses {@code host:port} in hexadecimal; the host is a series of native 32-bit words. */
  private static InetSocketAddress parseAddress(String text) throws IOException {
    int colonIndex = text.indexOf(':');
    ByteBuffer host = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < colonIndex; index += WORD_DIGITS) {
      host.putInt(HexFormat.fromHexDigits(text, index, index + WORD_DIGITS));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(host.array()),
        HexFormat.fromHexDigits(text, colonIndex + 1, text.length()));
  }
}
