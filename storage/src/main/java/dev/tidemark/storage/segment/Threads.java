package dev.tidemark.storage.segment;

/** Ends the store's threads, which must have stopped before their native memory is freed. */
final class Threads {
  private Threads() {}

  /** Waits for {@code thread} to end, and defers an interrupt until then. */
  static void joinThread(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
