package dev.tidemark.transport.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tidemark.base.concurrent.SpinLock;
import dev.tidemark.transport.socket.Libc.Function;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The poller on Linux. Unlike a JDK selector, it lets another thread take a socket out of the set
 * without waking the polling thread, so a caller can read its own reply alone.
 */
final class EpollPoller implements Poller {
  static final int EPOLLIN = 1;
  static final int EPOLLOUT = 4;
  static final int EPOLLONESHOT = 1 << 30;
  static final int EPOLL_CTL_ADD = 1;
  static final int EPOLL_CTL_MOD = 3;

  /** {@code struct epoll_event} is packed on x86-64 only. */
  private static final long EVENT_DATA_OFFSET =
      System.getProperty("os.arch").equals("amd64") ? 4 : 8;

  static final long EVENT_BYTES = EVENT_DATA_OFFSET + Long.BYTES;
  private static final int MAX_EVENT_COUNT = 256;

  private final Map<Integer, EpollSocket> sockets = new ConcurrentHashMap<>();
  private final int epollDescriptor;
  private final int wakeUpDescriptor;
  private volatile boolean hasFailedClose;

  // Confined to the polling thread.
  private final Libc pollLibc = new Libc();
  private final MemorySegment events = Arena.ofAuto().allocate(MAX_EVENT_COUNT * EVENT_BYTES, 8);
  private final MemorySegment wakeUpCount = Arena.ofAuto().allocate(JAVA_LONG);

  /** An unpinned virtual thread could be unmounted at a monitor, which would delay the wake-up. */
  private final SpinLock wakeUpLock = new SpinLock();

  // Guarded by wakeUpLock.
  private final Libc wakeUpLibc = new Libc();
  private final MemorySegment wakeUpIncrement = Arena.ofAuto().allocateFrom(JAVA_LONG, 1);

  /** Written under both wakeUpLock and this object's monitor. */
  private boolean closed;

  EpollPoller() throws IOException {
    epollDescriptor =
        Libc.checkResult(pollLibc.call(Function.EPOLL_CREATE1, Libc.O_CLOEXEC, 0, 0, 0, 0));
    wakeUpDescriptor =
        pollLibc.call(Function.EVENTFD, 0, Libc.O_CLOEXEC | Libc.O_NONBLOCK, 0, 0, 0);
    try {
      control(pollLibc, events, EPOLL_CTL_ADD, Libc.checkResult(wakeUpDescriptor), EPOLLIN);
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  @Override
  public synchronized PolledSocket connect(InetSocketAddress address, Runnable readinessHandler)
      throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    EpollSocket socket = new EpollSocket(this, address, readinessHandler);
    sockets.put(socket.getDescriptor(), socket);
    try {
      socket.startConnect();
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
    return socket;
  }

  @Override
  public void poll(int timeoutMillis) throws IOException {
    int eventCount =
        pollLibc.call(
            Function.EPOLL_WAIT,
            epollDescriptor,
            events.address(),
            MAX_EVENT_COUNT,
            timeoutMillis,
            0);
    if (eventCount != -Libc.EINTR) {
      Libc.checkResult(eventCount);
    }
    if (hasFailedClose) {
      repeatFailedCloses();
    }
    for (int index = 0; index < eventCount; index++) {
      int descriptor = events.get(JAVA_INT, index * EVENT_BYTES + EVENT_DATA_OFFSET);
      EpollSocket socket = sockets.get(descriptor);
      if (descriptor == wakeUpDescriptor) {
        pollLibc.call(Function.READ, descriptor, wakeUpCount.address(), Long.BYTES, 0, 0);
      } else if (socket != null) {
        socket.reportReadiness();
      }
    }
  }

  @Override
  public void wakeUp() {
    wakeUpLock.lock();
    try {
      if (!closed) {
        wakeUpLibc.call(
            Function.WRITE, wakeUpDescriptor, wakeUpIncrement.address(), Long.BYTES, 0, 0);
      }
    } finally {
      wakeUpLock.unlock();
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      wakeUpLock.lock();
      closed = true;
      wakeUpLock.unlock();
      // The sockets close first, so that none of them uses a reassigned descriptor number.
      sockets.values().forEach(EpollSocket::close);
      wakeUpLibc.closeDescriptor(wakeUpDescriptor);
      wakeUpLibc.closeDescriptor(epollDescriptor);
    }
  }

  /** Calls {@code epoll_ctl}, with {@code event} as the memory for its argument. */
  void control(Libc libc, MemorySegment event, int operation, int descriptor, int eventMask)
      throws IOException {
    event.set(JAVA_INT, 0, eventMask);
    event.set(JAVA_INT, EVENT_DATA_OFFSET, descriptor);
    Libc.checkResult(
        libc.call(Function.EPOLL_CTL, epollDescriptor, operation, descriptor, event.address(), 0));
  }

  /** Another socket may already have the closed descriptor's number. */
  void removeSocket(EpollSocket socket) {
    sockets.remove(socket.getDescriptor(), socket);
  }

  /** Needs no heap. */
  void recordFailedClose() {
    hasFailedClose = true;
  }

  private void repeatFailedCloses() {
    // The iterator needs heap, so the flag is cleared only once it exists.
    Iterator<EpollSocket> iterator = sockets.values().iterator();
    hasFailedClose = false;
    while (iterator.hasNext()) {
      EpollSocket socket = iterator.next();
      if (!socket.isOpen()) {
        socket.close();
      }
    }
  }
}
