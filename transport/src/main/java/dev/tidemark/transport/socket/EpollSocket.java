package dev.tidemark.transport.socket;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tidemark.transport.socket.Libc.Function;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A socket of an {@link EpollPoller}. It transfers heap buffers only. Its monitor keeps the poller
 * from closing the descriptor during a call.
 */
final class EpollSocket implements PolledSocket {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SOCK_STREAM = 1;
  private static final int SO_KEEPALIVE = 9;
  private static final int TCP_NODELAY = 1;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final short POLLIN = 1;
  private static final int SOCKET_ADDRESS_BYTES = 28;
  private static final int MIN_TRANSFER_BYTES = 4 << 10;
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  /** Hang-ups and errors cannot be masked, so they are reported once. */
  private static final int NO_EVENTS = EpollPoller.EPOLLONESHOT;

  private final EpollPoller poller;
  private final Runnable readinessHandler;
  private final int descriptor;
  private final Libc libc = new Libc();
  private final MemorySegment argument = Arena.ofAuto().allocate(EpollPoller.EVENT_BYTES, 8);
  private final MemorySegment socketAddress;
  private @Nullable MemorySegment transferBuffer;
  private boolean closed;
  private boolean descriptorClosed;
  private int registeredEventMask = NO_EVENTS;
  private boolean interestCleared;

  // Confined to the thread in awaitReadable: a struct pollfd, followed by a struct timespec.
  private final Libc waitLibc = new Libc();
  private final MemorySegment waitArguments = Arena.ofAuto().allocate(JAVA_LONG, 3);

  EpollSocket(EpollPoller poller, InetSocketAddress address, Runnable readinessHandler)
      throws IOException {
    this.poller = poller;
    this.readinessHandler = readinessHandler;
    socketAddress = encodeAddress(address);
    int family = socketAddress.get(JAVA_SHORT, 0);
    int type = SOCK_STREAM | Libc.O_NONBLOCK | Libc.O_CLOEXEC;
    descriptor = Libc.checkResult(libc.call(Function.SOCKET, family, type, 0, 0, 0));
  }

  int getDescriptor() {
    return descriptor;
  }

  /**
   * An event clears the interest, but the kernel learns of that only after the handler. A handler
   * that sets the same interest again therefore costs no system call.
   */
  void reportReadiness() throws IOException {
    synchronized (this) {
      interestCleared = true;
    }
    try {
      readinessHandler.run();
    } finally {
      synchronized (this) {
        if (interestCleared && !closed) {
          registerEvents(NO_EVENTS);
        }
      }
    }
  }

  synchronized void startConnect() throws IOException {
    enableOption(Libc.IPPROTO_TCP, TCP_NODELAY);
    enableOption(Libc.SOL_SOCKET, SO_KEEPALIVE);
    finishConnect();
    poller.control(libc, argument, EpollPoller.EPOLL_CTL_ADD, descriptor, NO_EVENTS);
  }

  /** On Linux, a repeated {@code connect} reports the state of the first. */
  @Override
  public synchronized boolean finishConnect() throws IOException {
    checkOpen();
    int result =
        libc.call(
            Function.CONNECT, descriptor, socketAddress.address(), SOCKET_ADDRESS_BYTES, 0, 0);
    return switch (-result) {
      case Libc.EINPROGRESS, Libc.EALREADY, Libc.EINTR -> false;
      case Libc.EISCONN -> true;
      default -> Libc.checkResult(result) == 0;
    };
  }

  @Override
  public synchronized void setInterest(boolean readable, boolean writable) throws IOException {
    checkOpen();
    interestCleared = false;
    int eventMask = (readable ? EpollPoller.EPOLLIN : 0) | (writable ? EpollPoller.EPOLLOUT : 0);
    registerEvents(eventMask == 0 ? NO_EVENTS : eventMask);
  }

  private void registerEvents(int eventMask) throws IOException {
    if (eventMask != registeredEventMask) {
      poller.control(libc, argument, EpollPoller.EPOLL_CTL_MOD, descriptor, eventMask);
      registeredEventMask = eventMask;
    }
  }

  @Override
  public synchronized int read(ByteBuffer destination) throws IOException {
    checkOpen();
    int totalBytes = 0;
    while (destination.hasRemaining()) {
      int partBytes = Math.min(destination.remaining(), MAX_TRANSFER_BYTES);
      MemorySegment buffer = reserveTransferBuffer(partBytes);
      int result = libc.call(Function.RECV, descriptor, buffer.address(), partBytes, 0, 0);
      if (result == -Libc.EAGAIN || (result <= 0 && totalBytes > 0)) {
        break;
      }
      if (Libc.checkResult(result) == 0) {
        return -1;
      }
      int offset = destination.arrayOffset() + destination.position();
      MemorySegment.copy(buffer, JAVA_BYTE, 0, destination.array(), offset, result);
      destination.position(destination.position() + result);
      totalBytes += result;
      if (result < partBytes) {
        break;
      }
    }
    return totalBytes;
  }

  @Override
  public synchronized int write(ByteBuffer source) throws IOException {
    checkOpen();
    int totalBytes = 0;
    while (source.hasRemaining()) {
      int partBytes = Math.min(source.remaining(), MAX_TRANSFER_BYTES);
      MemorySegment buffer = reserveTransferBuffer(partBytes);
      int offset = source.arrayOffset() + source.position();
      MemorySegment.copy(source.array(), offset, buffer, JAVA_BYTE, 0, partBytes);
      int result =
          libc.call(Function.SEND, descriptor, buffer.address(), partBytes, MSG_NOSIGNAL, 0);
      if (result == -Libc.EAGAIN) {
        break;
      }
      source.position(source.position() + Libc.checkResult(result));
      totalBytes += result;
      if (result < partBytes) {
        break;
      }
    }
    return totalBytes;
  }

  /** If the descriptor is closed and reassigned meanwhile, this only waits for another file. */
  @Override
  public boolean awaitReadable(long timeoutNanos) {
    waitArguments.set(JAVA_INT, 0, descriptor);
    waitArguments.set(JAVA_SHORT, Integer.BYTES, POLLIN);
    waitArguments.setAtIndex(JAVA_LONG, 1, TimeUnit.NANOSECONDS.toSeconds(timeoutNanos));
    waitArguments.setAtIndex(JAVA_LONG, 2, timeoutNanos % TimeUnit.SECONDS.toNanos(1));
    long address = waitArguments.address();
    try {
      waitLibc.call(Function.PPOLL, address, 1, address + Long.BYTES, 0, 0);
    } finally {
      Reference.reachabilityFence(waitArguments);
    }
    return true;
  }

  @Override
  public synchronized boolean isOpen() {
    return !closed;
  }

  /**
   * A native call needs heap, and so can fail before it starts. The poller keeps this socket until
   * its descriptor is closed, and repeats the close after its next wait.
   */
  @Override
  public synchronized void close() {
    closed = true;
    if (descriptorClosed) {
      return;
    }
    try {
      libc.closeDescriptor(descriptor);
      descriptorClosed = true;
    } finally {
      if (!descriptorClosed) {
        poller.recordFailedClose();
      }
    }
    poller.removeSocket(this);
  }

  private MemorySegment reserveTransferBuffer(int byteCount) {
    if (transferBuffer == null || transferBuffer.byteSize() < byteCount) {
      int capacity = Integer.highestOneBit(2 * Math.max(byteCount, MIN_TRANSFER_BYTES) - 1);
      transferBuffer = Arena.ofAuto().allocate(capacity);
    }
    return transferBuffer;
  }

  private void enableOption(int level, int option) throws IOException {
    argument.set(JAVA_INT, 0, 1);
    Libc.checkResult(
        libc.call(
            Function.SETSOCKOPT, descriptor, level, option, argument.address(), Integer.BYTES));
  }

  private void checkOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }

  /** Returns a {@code struct sockaddr_in} or {@code sockaddr_in6}. */
  private static MemorySegment encodeAddress(InetSocketAddress address) {
    MemorySegment encoded = Arena.ofAuto().allocate(SOCKET_ADDRESS_BYTES, Integer.BYTES);
    byte[] ipBytes = address.getAddress().getAddress();
    encoded.set(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2, (short) address.getPort());
    if (address.getAddress() instanceof Inet6Address ipv6) {
      encoded.set(JAVA_SHORT, 0, (short) AF_INET6);
      MemorySegment.copy(ipBytes, 0, encoded, JAVA_BYTE, 8, ipBytes.length);
      encoded.set(JAVA_INT, 24, ipv6.getScopeId());
    } else {
      encoded.set(JAVA_SHORT, 0, (short) AF_INET);
      MemorySegment.copy(ipBytes, 0, encoded, JAVA_BYTE, 4, ipBytes.length);
    }
    return encoded;
  }
}
