package dev.tidemark.client.session;

import org.jspecify.annotations.Nullable;

/**
 * Counts a session's {@link OutOfMemoryError}s, and knows whether a restart has followed the last.
 * It allocates nothing. The session's scheduler writes; any thread may read.
 */
final class HeapErrors {
  private volatile int errorCount;
  private volatile int handledCount;
  private @Nullable Throwable lastError;

  /** Returns false, and ignores {@code error}, unless it is or wraps an OutOfMemoryError. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  boolean tryRecord(Throwable error) {
    if (!(error instanceof OutOfMemoryError || error.getCause() instanceof OutOfMemoryError)) {
      return false;
    }
    lastError = error;
    errorCount++;
    return true;
  }

  boolean isRestartNeeded() {
    return errorCount != handledCount;
  }

  int getErrorCount() {
    return errorCount;
  }

  int getHandledCount() {
    return handledCount;
  }

  @Nullable Throwable getLastError() {
    return lastError;
  }

  /** Notes a complete restart that began when {@link #getErrorCount} was {@code count}. */
  void recordRestart(int count) {
    handledCount = count;
  }
}
