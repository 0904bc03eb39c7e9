package dev.tidemark.transport.socket;

import dev.tidemark.transport.socket.Libc.Function;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Asks Linux which user owns a TCP socket of this host, through {@code sock_diag(7)}. That is one
 * lookup in a hash table, whereas {@code /proc/net/tcp} lists every socket. Sandboxes and small
 * kernels have only the latter. Thread-safe.
 *
 * <pre>
 * request  nlmsghdr:16  family:1 protocol:1 extensions:1 pad:1 states:4  id:48
 * reply    nlmsghdr:16  family:1 state:1 timer:1 retransmits:1  id:48  expires:4 queues:8 uid:4 inode:4
 * id       sourcePort:2 destinationPort:2 source:16 destination:16 interface:4 cookie:8
 * </pre>
 */
final class SocketOwners {
  private static final int ROOT_USER_ID = 0;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;
  private static final byte TCP_LISTEN = 10;

  private static final int ADDRESS_BYTES = 16;
  private static final int REQUEST_BYTES = 72;
  private static final int MAX_REPLY_BYTES = 1024;
  private static final int TYPE_OFFSET = 4;
  private static final int ERROR_OFFSET = 16;
  private static final int STATE_OFFSET = 17;
  private static final int USER_ID_OFFSET = 80;
  private static final int INODE_OFFSET = 84;

  private SocketOwners() {}

  static int getProcessUserId() {
    return new Libc().call(Function.GETEUID, 0, 0, 0, 0, 0);
  }

  static boolean isOwnUserOrRoot(int userId) {
    return userId == ROOT_USER_ID || userId == getProcessUserId();
  }

  /**
   * Returns the user ID of the socket that is connected from {@code source} to {@code destination}.
   *
   * @throws IOException if no process of this host has that socket open
   */
  static int getOwner(InetSocketAddress source, InetSocketAddress destination) throws IOException {
    ByteBuffer reply;
    try {
      reply = querySocket(source, destination);
    } catch (IOException _) {
      return SocketTables.getOwner(source, destination);
    }
    // A closed socket has no inode and may report root. Without any, a listener on its port
    // matches.
    if (reply.getInt(INODE_OFFSET) == 0 || reply.get(STATE_OFFSET) == TCP_LISTEN) {
      throw new IOException("its socket is closed");
    }
    return reply.getInt(USER_ID_OFFSET);
  }

  /**
   * Returns the user ID of the socket that listens on {@code address}.
   *
   * @throws IOException if there is none
   */
  static int getListenerOwner(InetSocketAddress address) throws IOException {
    try {
      // No connection has the port 0, so only a listener matches.
      return querySocket(address, new InetSocketAddress(address.getAddress(), 0))
          .getInt(USER_ID_OFFSET);
    } catch (IOException _) {
      return SocketTables.getListenerOwner(address);
    }
  }

  private static ByteBuffer querySocket(InetSocketAddress source, InetSocketAddress destination)
      throws IOException {
    Libc libc = new Libc();
    int type = SOCK_DGRAM | Libc.O_CLOEXEC | Libc.O_NONBLOCK;
    int descriptor =
        Libc.checkResult(libc.call(Function.SOCKET, AF_NETLINK, type, NETLINK_SOCK_DIAG, 0, 0));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment message = arena.allocate(MAX_REPLY_BYTES);
      ByteBuffer buffer = message.asByteBuffer().order(ByteOrder.nativeOrder());
      encodeRequest(buffer, source, destination);
      // The kernel queues its reply before the send returns.
      long address = message.address();
      Libc.checkResult(libc.call(Function.SEND, descriptor, address, REQUEST_BYTES, 0, 0));
      Libc.checkResult(libc.call(Function.RECV, descriptor, address, MAX_REPLY_BYTES, 0, 0));
      if (buffer.getShort(TYPE_OFFSET) != SOCK_DIAG_BY_FAMILY) {
        throw new IOException("sock_diag failed with errno " + -buffer.getInt(ERROR_OFFSET));
      }
      return ByteBuffer.wrap(message.toArray(ValueLayout.JAVA_BYTE)).order(ByteOrder.nativeOrder());
    } finally {
      libc.closeDescriptor(descriptor);
    }
  }

  private static void encodeRequest(
      ByteBuffer out, InetSocketAddress source, InetSocketAddress destination) {
    int family = source.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6;
    out.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    out.put((byte) family).put((byte) Libc.IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    out.order(ByteOrder.BIG_ENDIAN);
    out.putShort((short) source.getPort()).putShort((short) destination.getPort());
    out.order(ByteOrder.nativeOrder());
    out.put(Arrays.copyOf(source.getAddress().getAddress(), ADDRESS_BYTES));
    out.put(Arrays.copyOf(destination.getAddress().getAddress(), ADDRESS_BYTES));
    out.putInt(0).putLong(NO_COOKIE);
  }
}
