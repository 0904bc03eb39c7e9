package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Outgoing TCP connections whose callers write their own requests and read their own replies. See
 * {@link InlineScheduler}. Its threads are daemons, which start on demand. Thread-safe.
 */
public final class SocketTransport implements Connector, AutoCloseable {
  /** Opens the poller of one event loop. */
  interface PollerFactory {
    Poller openPoller() throws IOException;
  }

  /** A name lookup cannot be interrupted; its thread then ends after the transport. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final String threadName;
  private final int maxLoopCount;
  private final PollerFactory pollerFactory;
  private final SocketDialer.HostResolver resolver;
  private final Set<Thread> resolverThreads = ConcurrentHashMap.newKeySet();

  /** Platform threads, so that a reconnection never queues behind an application's virtual ones. */
  private final ExecutorService resolverExecutor =
      Executors.newCachedThreadPool(this::createResolverThread);

  // Guarded by this object's monitor.
  private final List<EventLoop> loops = new ArrayList<>();
  private int nextLoopIndex;
  private boolean closed;

  public SocketTransport(String threadName, int maxLoopCount) {
    this(threadName, maxLoopCount, Poller::open, SocketDialer.HostResolver.SYSTEM);
  }

  SocketTransport(
      String threadName,
      int maxLoopCount,
      PollerFactory pollerFactory,
      SocketDialer.HostResolver resolver) {
    this.threadName = threadName;
    this.maxLoopCount = maxLoopCount;
    this.pollerFactory = pollerFactory;
    this.resolver = resolver;
  }

  /**
   * Returns a new scheduler, on the event loops in turn.
   *
   * @throws UncheckedIOException if threads or descriptors are too scarce to start the first loop
   */
  public synchronized InlineScheduler createScheduler() {
    if (closed) {
      throw new IllegalStateException("The transport " + threadName + " is closed");
    }
    if (loops.size() < maxLoopCount) {
      try {
        loops.add(new EventLoop(threadName + "-" + loops.size(), pollerFactory.openPoller()));
        return new InlineScheduler(loops.getLast());
      } catch (IOException failure) {
        if (loops.isEmpty()) {
          throw new UncheckedIOException(
              "Cannot start the thread " + threadName + ": " + failure.getMessage(), failure);
        }
      }
    }
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    return new InlineScheduler(loops.get(nextLoopIndex));
  }

  /** Returns a connector for this transport's schedulers, with TLS unless credentials are null. */
  public Connector createConnector(@Nullable TlsCredentials credentials) {
    return createConnector(credentials, null);
  }

  /**
   * Returns a connector to the servers of {@code databaseId}. If it and {@code credentials} are
   * null, only its user identifies a server on this host, so another user's is refused.
   */
  public Connector createConnector(
      @Nullable TlsCredentials credentials, @Nullable UUID databaseId) {
    boolean requiresOwnListener = credentials == null && databaseId == null;
    Set<String> dialedAddresses = ConcurrentHashMap.newKeySet();
    Connector connector =
        (address, scheduler, handler) ->
            new SocketDialer(
                    address,
                    scheduler,
                    ((InlineScheduler) scheduler)::connect,
                    handler,
                    requiresOwnListener)
                .dial(
                    credentials,
                    dialedAddresses.add(address) ? resolver : this::resolveInRandomOrder,
                    resolverExecutor);
    return connector.selectDatabase(databaseId);
  }

  /** For a repeated attempt: the first IP address may accept connections without serving them. */
  private List<InetAddress> resolveInRandomOrder(String host) throws UnknownHostException {
    List<InetAddress> ipAddresses = new ArrayList<>(resolver.resolveHost(host));
    Collections.shuffle(ipAddresses);
    return ipAddresses;
  }

  /** Connects without TLS. */
  @Override
  public Connection connect(String address, Scheduler scheduler, ConnectionHandler handler) {
    return createConnector(null).connect(address, scheduler, handler);
  }

  /** Closes every socket without an event for its handler, and waits for the threads to end. */
  @Override
  public void close() {
    List<Thread> threads = new ArrayList<>();
    synchronized (this) {
      closed = true;
      for (EventLoop loop : loops) {
        loop.requestClose();
        threads.add(loop.getThread());
      }
    }
    resolverExecutor.shutdownNow();
    threads.addAll(resolverThreads);
    DaemonThreads.joinThreads(threads, CLOSE_TIMEOUT);
  }

  private Thread createResolverThread(Runnable worker) {
    resolverThreads.removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
    Thread thread = DaemonThreads.createThread("tidemark-resolver", worker);
    resolverThreads.add(thread);
    return thread;
  }
}
