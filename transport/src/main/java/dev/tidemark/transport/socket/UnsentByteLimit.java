package dev.tidemark.transport.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tidemark.transport.socket.Libc.Function;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Sets {@code TCP_NOTSENT_LOWAT} on a listening socket, whose connections inherit it. Otherwise
 * Linux queues up to 4 MiB of replies in front of a pong, which outlasts a lease on a slow link.
 * Unlike {@code SO_SNDBUF}, the option does not limit the bytes in flight.
 */
final class UnsentByteLimit {
  private static final int MAX_UNSENT_BYTES = 128 << 10;

  private static final int SO_ACCEPTCONN = 30;
  private static final int TCP_NOTSENT_LOWAT = 25;

  /** Both {@code sockaddr_in} and {@code sockaddr_in6} have the port in their first four bytes. */
  private static final int PORT_OFFSET = 2;

  private UnsentByteLimit() {}

  /**
   * Limits this process's listeners on {@code port}, and returns whether there was one. The JDK
   * exposes neither the option nor a channel's descriptor, so this searches the open descriptors.
   */
  static boolean applyToListeners(int port) {
    boolean applied = false;
    Libc libc = new Libc();
    try (Arena arena = Arena.ofConfined()) {
      long limit = arena.allocateFrom(JAVA_INT, MAX_UNSENT_BYTES).address();
      for (String name :
          Objects.requireNonNullElse(new File("/proc/self/fd").list(), new String[0])) {
        int descriptor = Integer.parseInt(name);
        if (findListeningPort(libc, descriptor) == port) {
          int result =
              libc.call(
                  Function.SETSOCKOPT,
                  descriptor,
                  Libc.IPPROTO_TCP,
                  TCP_NOTSENT_LOWAT,
                  limit,
                  Integer.BYTES);
          applied |= result == 0;
        }
      }
    }
    return applied;
  }

  /** Returns -1 unless {@code descriptor} is a listening socket. */
  private static int findListeningPort(Libc libc, int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(JAVA_INT);
      long length = arena.allocateFrom(JAVA_INT, Integer.BYTES).address();
      int result =
          libc.call(
              Function.GETSOCKOPT,
              descriptor,
              Libc.SOL_SOCKET,
              SO_ACCEPTCONN,
              value.address(),
              length);
      if (result < 0
          || value.get(JAVA_INT, 0) == 0
          || libc.call(Function.GETSOCKNAME, descriptor, value.address(), length, 0, 0) < 0) {
        return -1;
      }
      return Short.toUnsignedInt(
          value.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), PORT_OFFSET));
    }
  }
}
