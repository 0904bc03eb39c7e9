package dev.tidemark.protocol.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;

/**
 * Blocks an application's thread until a future is done. On a worker of the common pool, {@link
 * CompletableFuture#join} would instead run the application's other stages inside the waiting call.
 */
public final class CompletionWaiter implements ForkJoinPool.ManagedBlocker {
  private final CountDownLatch completion = new CountDownLatch(1);

  private boolean spareWorkerRequested;

  private CompletionWaiter(CompletableFuture<?> future) {
    var _ = future.whenComplete((_, _) -> completion.countDown());
  }

  public static void waitUntilDone(CompletableFuture<?> future) throws InterruptedException {
    if (!future.isDone()) {
      new CompletionWaiter(future).awaitCompletion();
    }
  }

  /** An interrupt does not end the wait, and its status is kept. */
  public static void waitUninterruptibly(CompletableFuture<?> future) {
    if (future.isDone()) {
      return;
    }
    CompletionWaiter waiter = new CompletionWaiter(future);
    boolean interrupted = false;
    while (!waiter.isReleasable()) {
      try {
        waiter.awaitCompletion();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * It asks the pool only once, because a pool that is stopping interrupts each request at once.
   */
  private void awaitCompletion() throws InterruptedException {
    if (!spareWorkerRequested) {
      spareWorkerRequested = true;
      try {
        ForkJoinPool.managedBlock(this);
      } catch (RejectedExecutionException | OutOfMemoryError _) {
        // The pool cannot start a spare worker, so this one blocks without a replacement.
      }
    }
    if (!isReleasable()) {
      completion.await();
    }
  }

  @Override
  public boolean block() throws InterruptedException {
    completion.await();
    return true;
  }

  @Override
  public boolean isReleasable() {
    return completion.getCount() == 0;
  }
}
