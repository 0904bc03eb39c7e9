package dev.tidemark.agent;

import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.net.BindException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares one client, and so one disk cache, among the worker processes of a host through a Unix
 * socket. Each connection has a platform thread, which the kernel wakes directly for a request.
 */
public final class Agent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final int MAX_CONNECTIONS = 4096;

  private final TidemarkClient client;
  private final Path socketPath;
  private final FileChannel lockFile;
  private final ServerSocketChannel listener;
  private final RecentChanges recentChanges = new RecentChanges();
  private final Set<SocketChannel> connections = ConcurrentHashMap.newKeySet();

  /**
   * Listens on {@code socketPath}, which only its owner may use, and replaces a dead agent's
   * socket.
   *
   * @throws BindException if another agent is running there
   */
  public Agent(TidemarkClient client, Path socketPath) throws IOException {
    this.client = client;
    this.socketPath = socketPath;
    lockFile =
        FileChannel.open(
            socketPath.resolveSibling(socketPath.getFileName() + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      bindSocket();
    } catch (IOException e) {
      listener.close();
      lockFile.close();
      throw e;
    }
    recentChanges.follow(client);
  }

  private void bindSocket() throws IOException {
    if (lockFile.tryLock() == null) {
      throw new BindException("Another agent is listening on " + socketPath);
    }
    if (Files.exists(socketPath, LinkOption.NOFOLLOW_LINKS)) {
      if (!Files.readAttributes(socketPath, BasicFileAttributes.class).isOther()) {
        throw new FileAlreadyExistsException(socketPath.toString(), null, "not a socket");
      }
      Files.delete(socketPath);
    }
    listener.bind(UnixDomainSocketAddress.of(socketPath), MAX_CONNECTIONS);
    Files.setPosixFilePermissions(socketPath, PosixFilePermissions.fromString("rw-------"));
  }

  /** Accepts workers until the agent is closed. */
  public void serve() throws IOException {
    try {
      while (true) {
        SocketChannel socket = listener.accept();
        if (connections.size() >= MAX_CONNECTIONS) {
          LOG.warn("Refused a worker: the limit is {} connections", MAX_CONNECTIONS);
          socket.close();
        } else {
          connections.add(socket);
          Thread.ofPlatform().daemon().name("agent-worker").start(() -> serveWorker(socket));
        }
      }
    } catch (ClosedChannelException _) {
      LOG.debug("The agent on {} has stopped", socketPath);
    }
  }

  private void serveWorker(SocketChannel socket) {
    try (socket;
        WorkerSession session =
            new WorkerSession(client, recentChanges, new WorkerChannel(socket))) {
      session.run();
    } catch (IOException | InterruptedException e) {
      LOG.debug("A worker's connection ended", e);
    } finally {
      connections.remove(socket);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (SocketChannel socket : connections) {
      socket.close();
    }
    client.removeListener(recentChanges);
    Files.deleteIfExists(socketPath);
    lockFile.close();
  }
}
