package dev.tidemark.operations.backup;

import dev.tidemark.operations.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Transfers the files of a base side by side. */
final class Workers {
  /** A worker buffers a part of an upload and a few chunks. */
  private static final long HEAP_BYTES_PER_WORKER = 64 << 20;

  static final int COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER, 2, 12);

  private Workers() {}

  /**
   * Returns the results in any order. The first failure interrupts the other steps, and none runs
   * after the call.
   */
  static <T, R> List<R> mapItems(List<T> items, Parallel.Step<T, R> step) throws IOException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            COUNT, Thread.ofPlatform().name("tidemark-backup-worker").daemon().factory());
    try {
      ExecutorCompletionService<R> completions = new ExecutorCompletionService<>(executor);
      for (T item : items) {
        var _ = completions.submit(() -> step.apply(item));
      }
      List<R> results = new ArrayList<>();
      while (results.size() < items.size()) {
        results.add(awaitResult(completions.take()));
      }
      return results;
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } finally {
      stopExecutor(executor);
    }
  }

  /** Returns the result of {@code future}, or throws its failure. */
  static <R> R awaitResult(Future<R> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(failure);
      }
    }
  }

  /** Interrupts the tasks of {@code executor}, and waits until they have ended. */
  static void stopExecutor(ExecutorService executor) {
    executor.shutdownNow();
    executor.close();
  }
}
