package dev.tidemark.server.copy;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the next store copy after a failure of the receiver, because each export costs its source
 * a checkpoint and new segments. One thread uses it.
 */
final class CopyBackoff {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Only a new export shows whether the source's state has shrunk. */
  private static final long FULL_DISK_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The copy does not fit on the receiver's disk. */
  static final class InsufficientSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    private final long requiredBytes;

    InsufficientSpaceException(long requiredBytes, long availableBytes) {
      super(
          "The copy needs %s more bytes of disk space, but only %s are available"
              .formatted(requiredBytes, availableBytes));
      this.requiredBytes = requiredBytes;
    }
  }

  private @Nullable IOException lastFailure;
  private long failureNanos;

  void recordFailure(IOException failure, long nowNanos) {
    lastFailure = failure;
    failureNanos = nowNanos;
  }

  /** Throws the last failure again until its delay has passed, or the missing space is free. */
  void checkRetryAllowed(long availableBytes, long nowNanos) throws IOException {
    long elapsedNanos = nowNanos - failureNanos;
    boolean delayed =
        lastFailure instanceof InsufficientSpaceException shortage
            ? availableBytes < shortage.requiredBytes && elapsedNanos < FULL_DISK_RETRY_DELAY_NANOS
            : elapsedNanos < RETRY_DELAY_NANOS;
    if (lastFailure != null && delayed) {
      throw lastFailure;
    }
    lastFailure = null;
  }
}
