package dev.tidemark.base.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Blocks an application's thread until a future is done. On a worker of the common pool, {@link
 * CompletableFuture#join} would instead run the application's other stages inside the waiting call.
 */
public final class CompletionWaiter implements ForkJoinPool.ManagedBlocker {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CompletableFuture<?> future;

  private boolean spareWorkerRequested;

  /** A future whose completion an {@link OutOfMemoryError} may have prevented. */
  public interface Abandonable {
    /** Fails the future if nothing else will complete it. Its waiter calls this every second. */
    void failIfAbandoned();

    /** Returns the threads that this future's owner unparks every second. */
    ParkedThreads getParkedThreads();
  }

  private CompletionWaiter(CompletableFuture<?> future) {
    this.future = future;
    Thread waiter = Thread.currentThread();
    var _ = future.whenComplete((_, _) -> LockSupport.unpark(waiter));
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
    block();
  }

  /** It parks, because the JDK's latches ignore their timeout after an {@link OutOfMemoryError}. */
  @Override
  public boolean block() throws InterruptedException {
    while (!isReleasable()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      parkUntilNextCheck();
      if (!isReleasable() && future instanceof Abandonable abandonable) {
        abandonable.failIfAbandoned();
      }
    }
    return true;
  }

  /** A platform thread keeps its timeout, which is cheap and needs no heap. */
  private void parkUntilNextCheck() {
    if (!(Thread.currentThread().isVirtual()
        && future instanceof Abandonable abandonable
        && abandonable.getParkedThreads().tryPark(this))) {
      LockSupport.parkNanos(this, CHECK_INTERVAL_NANOS);
    }
  }

  @Override
  public boolean isReleasable() {
    return future.isDone();
  }
}
