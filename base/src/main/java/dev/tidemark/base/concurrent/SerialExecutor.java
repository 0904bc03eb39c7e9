package dev.tidemark.base.concurrent;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in submission order, on the threads that submit them. No thread waits
 * for the lock: one that finds it taken leaves its task to the holder.
 *
 * <p>No task is lost, because a submitter adds its task before it tries the lock, and a holder
 * checks the queue after it has released the lock. So at least one of them sees the other.
 */
public final class SerialExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Thread> holder = new AtomicReference<>();
  private final int maxTasksPerCall;
  private final Executor overflowExecutor;

  /**
   * Creates an executor whose calls return after {@code maxTasksPerCall} tasks, and then leave the
   * remaining ones to {@code overflowExecutor}.
   */
  public SerialExecutor(int maxTasksPerCall, Executor overflowExecutor) {
    this.maxTasksPerCall = maxTasksPerCall;
    this.overflowExecutor = overflowExecutor;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    runQueuedTasks();
  }

  /** Queues {@code task} for the lock's holder, or for the overflow executor if there is none. */
  public void executeOnOtherThread(Runnable task) {
    tasks.add(task);
    if (holder.get() == null) {
      overflowExecutor.execute(this::runQueuedTasks);
    }
  }

  /**
   * Runs {@code task} now, ahead of queued ones, unless the lock is taken. Returns whether it ran.
   */
  public boolean tryExecute(Runnable task) {
    if (!tryLock()) {
      return false;
    }
    try {
      task.run();
    } finally {
      holder.set(null);
      runQueuedTasks();
    }
    return true;
  }

  public boolean isHeldByCurrentThread() {
    return Thread.currentThread().equals(holder.get());
  }

  private boolean tryLock() {
    return holder.get() == null && holder.compareAndSet(null, Thread.currentThread());
  }

  private void runQueuedTasks() {
    for (int taskCount = 0; !tasks.isEmpty(); taskCount++) {
      if (taskCount == maxTasksPerCall) {
        overflowExecutor.execute(this::runQueuedTasks);
        return;
      }
      if (!tryLock()) {
        return;
      }
      boolean returned = false;
      try {
        Runnable task = tasks.poll();
        if (task != null) {
          task.run();
        }
        returned = true;
      } finally {
        holder.set(null);
        if (!returned) {
          overflowExecutor.execute(this::runQueuedTasks);
        }
      }
    }
  }
}
