package dev.tidemark.base.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the writes below a server's data directory wait for space, where a failure would stop the
 * server. Everywhere else a full disk remains an error. Only repeatable writes may wait: after a
 * failed sync the kernel may have dropped the data. Thread-safe.
 */
public final class FullDisks {
  private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long WAITING_NANOS = 10 * RETRY_NANOS;
  private static final List<Registration> REGISTRATIONS = new CopyOnWriteArrayList<>();

  /** A write that has the same effect when it is repeated after a failure. */
  public interface RepeatableWrite<T extends @Nullable Object> {
    T run() throws IOException;
  }

  /** A directory whose writes wait. Closing it makes the waiting writes fail. */
  public static final class Registration implements AutoCloseable {
    private final Path directory;
    private final List<String> errorMessages;
    private volatile long lastWaitNanos = System.nanoTime() - WAITING_NANOS;

    private Registration(Path directory, List<String> errorMessages) {
      this.errorMessages = List.copyOf(errorMessages);
      this.directory = directory;
    }

    /** Returns whether a write has found the disk full within the last few retries. */
    public boolean hasWaitingWrites() {
      return System.nanoTime() - lastWaitNanos < WAITING_NANOS;
    }

    @Override
    public void close() {
      REGISTRATIONS.remove(this);
    }
  }

  private FullDisks() {}

  /**
   * Applies to the paths that start with {@code directory} as it is spelled here.
   *
   * @param errorMessages the C library's texts for ENOSPC and EDQUOT in the process's locale, which
   *     are all that the JDK reports of an error number
   */
  public static Registration registerDirectory(Path directory, List<String> errorMessages) {
    Registration registration = new Registration(directory, errorMessages);
    REGISTRATIONS.add(registration);
    return registration;
  }

  /** Repeats {@code write} for as long as it finds the disk full and {@code file} may wait. */
  public static <T extends @Nullable Object> T writeWhenSpace(Path file, RepeatableWrite<T> write)
      throws IOException {
    while (true) {
      try {
        return write.run();
      } catch (IOException failure) {
        if (!isDiskFull(failure) || !awaitSpace(file)) {
          throw failure;
        }
      }
    }
  }

  /** Waits briefly after a write has found the disk full. Returns false if it must fail instead. */
  public static boolean awaitSpace(Path file) {
    for (Registration registration : REGISTRATIONS) {
      if (file.startsWith(registration.directory) && !Thread.currentThread().isInterrupted()) {
        if (!registration.hasWaitingWrites()) {
          LOG.warn("The disk is full; a write to {} waits for space", file);
        }
        registration.lastWaitNanos = System.nanoTime();
        LockSupport.parkNanos(RETRY_NANOS);
        return true;
      }
    }
    return false;
  }

  private static boolean isDiskFull(IOException failure) {
    return REGISTRATIONS.stream()
        .flatMap(registration -> registration.errorMessages.stream())
        .anyMatch(String.valueOf(failure.getMessage())::endsWith);
  }
}
