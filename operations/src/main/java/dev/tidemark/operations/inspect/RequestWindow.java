package dev.tidemark.operations.inspect;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Runs as many requests at once as the servers answer within a target time, so that those queued at
 * a slow disk or a throttle do not time out. Thread-safe.
 */
final class RequestWindow {
  static final int MAX_REQUEST_COUNT = 32;

  private final long targetNanos;
  private int maxRunningCount = 2;
  private int runningCount;

  RequestWindow(Duration targetTime) {
    targetNanos = targetTime.toNanos();
  }

  <T> T runRequest(Supplier<T> request) {
    enterWindow();
    long startNanos = System.nanoTime();
    try {
      return request.get();
    } finally {
      leaveWindow(System.nanoTime() - startNanos <= targetNanos);
    }
  }

  private synchronized void enterWindow() {
    try {
      while (runningCount >= maxRunningCount) {
        wait();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The request was cancelled", interruption);
    }
    runningCount++;
  }

  private synchronized void leaveWindow(boolean wasInTime) {
    runningCount--;
    maxRunningCount = Math.clamp(maxRunningCount + (wasInTime ? 1L : -1L), 1, MAX_REQUEST_COUNT);
    notifyAll();
  }
}
