package dev.tidemark.agent;

import java.io.IOException;
import java.net.BindException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A listening socket, and the lock file that gives one agent its path. */
final class AgentSocket implements AutoCloseable {
  private static final int BACKLOG = 4096;

  private final Path socketPath;
  private final Path lockPath;
  private final FileChannel lockFile;
  private final ServerSocketChannel listener;
  private final Selector selector;
  private @Nullable Object socketKey;
  private @Nullable Object lockKey;

  /**
   * Listens on {@code socketPath}, and replaces a dead agent's socket.
   *
   * @throws BindException if another agent is running there
   */
  AgentSocket(Path socketPath, WorkerAccess access) throws IOException {
    this.socketPath = socketPath;
    lockPath = socketPath.resolveSibling(socketPath.getFileName() + ".lock");
    lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    selector = Selector.open();
    try {
      bindSocket(access);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void bindSocket(WorkerAccess access) throws IOException {
    if (lockFile.tryLock() == null) {
      throw new BindException("Another agent is listening on " + socketPath);
    }
    if (Files.exists(socketPath, LinkOption.NOFOLLOW_LINKS)) {
      if (!Files.readAttributes(socketPath, BasicFileAttributes.class).isOther()) {
        throw new FileAlreadyExistsException(socketPath.toString(), null, "not a socket");
      }
      Files.delete(socketPath);
    }
    listener.bind(UnixDomainSocketAddress.of(socketPath), BACKLOG);
    access.setPermissions(socketPath, "rw-", "rw-");
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    socketKey = findFileKey(socketPath);
    lockKey = findFileKey(lockPath);
  }

  /** Returns a new connection in blocking mode, or null if none arrives within {@code timeout}. */
  @Nullable SocketChannel accept(Duration timeout) throws IOException {
    selector.select(_ -> {}, timeout.toMillis());
    return listener.accept();
  }

  /** Returns whether both paths still lead to this socket and its lock file. */
  boolean isLinked() throws IOException {
    return isSocketLinked() && Objects.equals(lockKey, findFileKey(lockPath));
  }

  private boolean isSocketLinked() throws IOException {
    return socketKey != null && socketKey.equals(findFileKey(socketPath));
  }

  static @Nullable Object findFileKey(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public void close() throws IOException {
    try (lockFile;
        listener;
        selector) {
      if (listener.isOpen() && isSocketLinked()) {
        Files.delete(socketPath);
      }
    }
  }
}
