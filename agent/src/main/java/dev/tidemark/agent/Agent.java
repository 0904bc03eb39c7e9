package dev.tidemark.agent;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares one client, and so one disk cache, among the worker processes of a host through a Unix
 * socket. Each connection has a platform thread, which the kernel wakes directly for a request.
 */
public final class Agent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final int MAX_CONNECTIONS = 4096;
  private static final Duration LINK_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private record Worker(SocketChannel socket, Thread thread) {}

  private final TidemarkClient client;
  private final Path socketPath;
  private final WorkerAccess access;
  private final BlobCache blobCache;
  private final PackRuns packRuns;
  private final long agentId = new SecureRandom().nextLong();
  private final int maxConnections = computeMaxConnections();
  private final SharedRecords sharedRecords;
  private final RecentChanges recentChanges;
  private final IssuedOids issuedOids;
  private final VoteMemory voteMemory =
      new VoteMemory(Runtime.getRuntime().maxMemory(), VoteMemory.WAIT_TIMEOUT);
  private final Map<WorkerSession, Worker> workers = new ConcurrentHashMap<>();
  private volatile AgentSocket listener;
  private volatile boolean isClosed;
  private boolean isRefusing;

  /**
   * Listens on {@code socketPath}, and replaces a dead agent's socket.
   *
   * @param sharedMemoryBytes limits the file of records that workers read without a request
   * @throws BindException if another agent is running there
   */
  public Agent(
      TidemarkClient client,
      ClusterTimeline timeline,
      Path socketPath,
      WorkerAccess access,
      BlobCache blobCache,
      long sharedMemoryBytes)
      throws IOException {
    this.access = access;
    this.blobCache = blobCache;
    packRuns = new PackRuns(client, timeline);
    this.client = client;
    this.socketPath = socketPath;
    issuedOids = new IssuedOids(client);
    listener = new AgentSocket(socketPath, access);
    sharedRecords = new SharedRecords(client, socketPath, sharedMemoryBytes, agentId, access);
    recentChanges = new RecentChanges(sharedRecords);
    recentChanges.follow(client);
  }

  /** Leaves a quarter of the file descriptors to the cache and the servers' connections. */
  private static int computeMaxConnections() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long freeDescriptors = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
    return Math.clamp(freeDescriptors / 4 * 3, 1, MAX_CONNECTIONS);
  }

  /**
   * Accepts workers until the agent is closed.
   *
   * @throws IOException if the socket was deleted and cannot be created again
   */
  public void serve() throws IOException {
    while (!isClosed) {
      try {
        SocketChannel socket = listener.accept(LINK_CHECK_INTERVAL);
        if (socket != null) {
          admitWorker(socket);
        }
      } catch (ClosedChannelException | ClosedSelectorException _) {
        return;
      } catch (IOException e) {
        reportRefusal(e.toString());
        LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
      }
      bindAgainIfUnlinked();
    }
  }

  private synchronized void bindAgainIfUnlinked() throws IOException {
    if (!isClosed && !listener.isLinked()) {
      LOG.warn("The socket {} or its lock file was deleted; creating both again", socketPath);
      listener.close();
      listener = new AgentSocket(socketPath, access);
    }
  }

  private synchronized void admitWorker(SocketChannel socket) throws IOException {
    if (isClosed || workers.size() >= maxConnections) {
      reportRefusal(isClosed ? "the agent is stopping" : "the limit is " + maxConnections);
      socket.close();
      return;
    }
    WorkerSnapshot snapshot = new WorkerSnapshot(client, recentChanges, agentId);
    WorkerSession session =
        new WorkerSession(
            client,
            new WorkerChannel(socket),
            snapshot,
            issuedOids,
            blobCache,
            packRuns,
            sharedRecords,
            voteMemory.createCharge());
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .name("agent-worker")
            .unstarted(() -> serveWorker(socket, session));
    workers.put(session, new Worker(socket, thread));
    try {
      thread.start();
      isRefusing = false;
    } catch (OutOfMemoryError e) {
      workers.remove(session);
      socket.close();
      throw new IOException("Cannot start a thread: " + e.getMessage(), e);
    }
  }

  /** Logs only the first of consecutive refusals. A refused worker retries. */
  private void reportRefusal(String reason) {
    if (!isRefusing) {
      LOG.warn("Refusing connections beyond the current {}: {}", workers.size(), reason);
    }
    isRefusing = true;
  }

  private void serveWorker(SocketChannel socket, WorkerSession session) {
    try (socket;
        session) {
      session.run();
    } catch (IOException | InterruptedException e) {
      LOG.debug("A worker's connection ended", e);
    } finally {
      workers.remove(session);
    }
  }

  /**
   * Stops listening, gives running requests and granted votes up to 5 s to finish, and disconnects
   * the workers. Close the client afterwards, so that no worker sees its errors.
   */
  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      // Workers must stop reading the records before a successor can take the socket.
      try (AgentSocket _ = listener) {
        sharedRecords.close();
      }
      drainWorkers();
    } finally {
      for (Worker worker : workers.values()) {
        worker.socket().close();
      }
      client.removeListener(recentChanges);
    }
  }

  private void drainWorkers() {
    for (WorkerSession session : workers.keySet()) {
      try {
        session.stopAfterCommit();
      } catch (IOException e) {
        LOG.debug("A worker's connection had already ended", e);
      }
    }
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    try {
      for (Worker worker : workers.values()) {
        worker.thread().join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
