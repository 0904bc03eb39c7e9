package dev.tidemark.server.node;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * An exclusive {@code flock} on a directory itself, so that there is no lock file to delete. The
 * kernel releases it when the process ends. The JDK can lock only regular files.
 */
public final class DirectoryLock implements AutoCloseable {
  private static final int O_RDONLY = 0;
  private static final int LOCK_EX_NONBLOCKING = 2 | 4;

  /** A killed process holds its lock until the kernel has freed its memory. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final MethodHandle OPEN =
      findFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
  private static final MethodHandle FLOCK =
      findFunction("flock", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", ValueLayout.JAVA_INT);

  private final int descriptor;
  private final AtomicBoolean closed = new AtomicBoolean();

  private DirectoryLock(int descriptor) {
    this.descriptor = descriptor;
  }

  /**
   * Locks an existing directory.
   *
   * @throws CommandException if another process holds the lock
   */
  public static DirectoryLock acquire(Path directory) {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = callFunction(OPEN, arena.allocateFrom(directory.toString()), O_RDONLY);
    }
    if (descriptor < 0) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED, "Cannot open the directory " + directory);
    }
    DirectoryLock lock = new DirectoryLock(descriptor);
    long startNanos = System.nanoTime();
    while (callFunction(FLOCK, descriptor, LOCK_EX_NONBLOCKING) != 0) {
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
      callFunction(CLOSE, descriptor);
    }
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new LinkageError("A C library call failed", failure);
    }
  }
}
