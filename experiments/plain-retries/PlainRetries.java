package dev.tidemark.benchmark.driver;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** An application's own retry loop: begin, commit, and a random backoff, for up to 10 s. */
final class PlainRetries {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final boolean CHANGES_THREAD = "1".equals(System.getenv("NEW_THREAD"));

  private PlainRetries() {}

  static void runTransaction(TidemarkClient client, Consumer<Transaction> body) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    for (int conflictCount = 0; ; conflictCount++) {
      try {
        if (CHANGES_THREAD && conflictCount > 0) {
          runOnNewThread(() -> runAttempt(client, body));
        } else {
          runAttempt(client, body);
        }
        return;
      } catch (ConflictException conflict) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw conflict;
        }
      }
      if (conflictCount > 0) {
        long limitNanos =
            Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(conflictCount, 16));
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(limitNanos));
      }
    }
  }

  private static void runAttempt(TidemarkClient client, Consumer<Transaction> body) {
    try (Transaction transaction = client.begin()) {
      body.accept(transaction);
      transaction.commit();
    }
  }

  private static void runOnNewThread(Runnable attempt) {
    try {
      CompletableFuture.runAsync(attempt, Thread::startVirtualThread).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }
}
