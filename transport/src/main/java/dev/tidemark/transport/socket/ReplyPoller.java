package dev.tidemark.transport.socket;

import dev.tidemark.base.concurrent.SerialExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets a caller read its own reply, so that a cache miss wakes no thread of the client. The caller
 * spins on the socket, then blocks on it, and then returns in order to park. It skips each phase
 * that recent replies have outlasted, or for which {@link CpuBudget} has no room.
 *
 * <p>One caller at a time is the reader, and handles everything that arrives, under the lock. The
 * event loop ignores the socket meanwhile. Between reads the reader holds no lock, so if it is
 * descheduled then, the next timer returns the socket to the event loop. Thread-safe.
 */
final class ReplyPoller {
  private static final long MAX_SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

  /** Also bounds the delay of an interrupt, and of a result that a timer completes. */
  private static final long MAX_BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Other virtual threads may be queued on a blocked carrier. */
  private static final long MAX_CARRIER_BLOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final SerialExecutor lock;
  private final AtomicReference<@Nullable Reader> reader = new AtomicReference<>();
  private final SuccessHistory spinHistory = new SuccessHistory();
  private final SuccessHistory blockHistory = new SuccessHistory();
  private final SuccessHistory durableBlockHistory = new SuccessHistory();
  private volatile @Nullable SocketConnection connection;

  ReplyPoller(SerialExecutor lock) {
    this.lock = lock;
  }

  void setConnection(SocketConnection active) {
    if (connection != active) {
      connection = active;
    }
  }

  void pollUntilDone(CompletableFuture<?> result, boolean durable) {
    SocketConnection polled = connection;
    if (polled == null || result.isDone()) {
      return;
    }
    Reader caller = new Reader(polled, result);
    if (durable) {
      pollSocket(caller, true);
      return;
    }
    CpuBudget.addWaitingCaller();
    boolean isRemovalDeferred = false;
    try {
      pollSocket(caller, false);
      if (!result.isDone()) {
        var _ = result.whenComplete((_, _) -> CpuBudget.removeWaitingCaller());
        isRemovalDeferred = true;
      }
    } finally {
      if (!isRemovalDeferred) {
        CpuBudget.removeWaitingCaller();
      }
    }
  }

  private void pollSocket(Reader caller, boolean durable) {
    try {
      if (!durable && spinHistory.shouldTry()) {
        caller.spin();
      }
      SuccessHistory history = durable ? durableBlockHistory : blockHistory;
      if (caller.isWaiting() && history.shouldTry()) {
        caller.block(history, durable);
      }
    } finally {
      caller.releaseSocket();
    }
  }

  /** Returns the socket to the event loop if its reader has been descheduled. */
  void revokeIfStalled() {
    Reader current = reader.get();
    if (current != null && System.nanoTime() - current.startNanos > STALL_TIMEOUT_NANOS) {
      current.releaseSocket();
    }
  }

  /** One call's attempt to read its reply. As a task, it reads the socket once. */
  private final class Reader implements Runnable {
    final long startNanos = System.nanoTime();
    private final SocketConnection polled;
    private final Future<?> result;

    Reader(SocketConnection polled, Future<?> result) {
      this.polled = polled;
      this.result = result;
    }

    @Override
    public void run() {
      if (reader.get() == this) {
        polled.setPolledByCaller(true);
        polled.readInput();
      }
    }

    boolean isWaiting() {
      return !result.isDone() && !Thread.currentThread().isInterrupted();
    }

    void spin() {
      CpuBudget.Permit permit = CpuBudget.tryAcquireSpinPermit(startNanos);
      if (permit == null) {
        return;
      }
      try (permit) {
        do {
          tryRead();
        } while (isWaiting()
            && System.nanoTime() - startNanos < MAX_SPIN_NANOS
            && !CpuBudget.exceedsWaiterLimit()
            && permit.yieldCpu());
      }
      spinHistory.record(result.isDone());
    }

    void block(SuccessHistory history, boolean durable) {
      if (!Thread.currentThread().isVirtual()) {
        blockUntil(startNanos + MAX_BLOCK_NANOS, history);
      } else if (!durable && CpuBudget.tryAcquireCarrier()) {
        try {
          blockUntil(startNanos + MAX_CARRIER_BLOCK_NANOS, history);
        } finally {
          CpuBudget.releaseCarrier();
        }
      }
    }

    /** The role passes on only after the task, so two readers' tasks never change order. */
    void releaseSocket() {
      if (reader.get() == this) {
        lock.execute(
            () -> {
              if (reader.compareAndSet(this, null)) {
                polled.setPolledByCaller(false);
              }
            });
      }
    }

    /** Blocks only after a read of its own, because the holder of the lock may have its reply. */
    private void blockUntil(long deadlineNanos, SuccessHistory history) {
      while (tryRead()) {
        long timeoutNanos = deadlineNanos - System.nanoTime();
        if (!isWaiting() || timeoutNanos <= 0) {
          history.record(result.isDone());
          return;
        }
        if (!polled.awaitReadable(timeoutNanos)) {
          return;
        }
      }
    }

    private boolean tryRead() {
      Reader current = reader.get();
      return (current == this || (current == null && reader.compareAndSet(null, this)))
          && lock.tryExecute(this);
    }
  }

  /** Whether a phase has lately ended with the reply. Races only lose a sample. */
  private static final class SuccessHistory {
    private static final int MAX_SCORE = 32;

    /**
     * Callers that stop polling slow every reply on a shared host, so a phase continues while more
     * than one try in five succeeds (journal/server-request-path.md).
     */
    private static final long SUCCESS_REWARD = 4;

    /** A phase that keeps failing is still tried at this interval, to notice a change. */
    private static final int PROBE_INTERVAL = 32;

    private int score = MAX_SCORE;
    private int skipCount;

    boolean shouldTry() {
      return score > 0 || ++skipCount % PROBE_INTERVAL == 0;
    }

    void record(boolean success) {
      score = Math.clamp(score + (success ? SUCCESS_REWARD : -1), 0, MAX_SCORE);
    }
  }
}
