package dev.tidemark.server.directory;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.storage.segment.Libc;
import dev.tidemark.storage.segment.Libc.CFunction;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * An exclusive {@code flock} on a directory itself, so that there is no lock file to delete. The
 * kernel releases it when the process ends. The JDK can lock only regular files. On NFS it excludes
 * only the processes of this host, so the log and an archive also lock a regular file.
 */
public final class DirectoryLock implements AutoCloseable {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int LOCK_EX_NONBLOCKING = 2 | 4;

  /** A killed process holds its lock until the kernel has freed its memory. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final CFunction OPEN = CFunction.findFunction("open", true);
  private static final CFunction FLOCK = CFunction.findFunction("flock", true);

  private final long descriptor;
  private final AtomicBoolean closed = new AtomicBoolean();

  private DirectoryLock(long descriptor) {
    this.descriptor = descriptor;
  }

  /**
   * Locks an existing directory.
   *
   * @throws CommandException if another process holds the lock
   */
  public static DirectoryLock acquire(Path directory) {
    long descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = OPEN.call(Libc.allocatePath(arena, directory), O_RDONLY_CLOEXEC);
    }
    if (descriptor < 0) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED,
          "Cannot open the directory " + directory + ": " + Libc.describeError(-descriptor));
    }
    DirectoryLock lock = new DirectoryLock(descriptor);
    long startNanos = System.nanoTime();
    long result;
    while ((result = FLOCK.call(descriptor, LOCK_EX_NONBLOCKING)) != 0) {
      if (result != -Libc.EWOULDBLOCK) {
        lock.close();
        throw new CommandException(
            ExitCode.FAILURE,
            "Cannot lock the directory " + directory + ": " + Libc.describeError(-result));
      }
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        lock.close();
        throw new CommandException(
            ExitCode.IN_USE,
            "The directory " + directory + " is in use by another Tidemark process");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    return lock;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      Libc.closeDescriptor(descriptor);
    }
  }
}
