package dev.tidemark.replication.microraft;

import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The event loop that runs the network and all Raft logic, one event at a time, and the threads for
 * its blocking work. After the first failure nothing more runs or is sent. Thread-safe.
 */
final class RaftThread {
  private final ReplicationEnvironment environment;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final Consumer<Throwable> failureListener;
  private volatile IoTask afterEvent = () -> {};

  RaftThread(ReplicationEnvironment environment, Consumer<Throwable> failureListener) {
    this.environment = environment;
    this.failureListener = failureListener;
  }

  /** Sets the task that follows every task of {@link #execute} and {@link #schedule}. */
  void setAfterEvent(IoTask task) {
    afterEvent = task;
  }

  void execute(IoTask task) {
    submitUnlessStopped(() -> environment.raftScheduler().execute(() -> runEvent(task)));
  }

  void schedule(IoTask task, long delayNanos) {
    submitUnlessStopped(
        () -> environment.raftScheduler().schedule(delayNanos, () -> runEvent(task)));
  }

  void executeInBackground(IoTask task) {
    submitUnlessStopped(() -> environment.fileExecutor().execute(() -> runGuarded(task)));
  }

  private void runEvent(IoTask task) {
    runGuarded(task);
    runGuarded(afterEvent);
  }

  /** Runs {@code task} on the calling thread, unless the log has stopped. */
  void runGuarded(IoTask task) {
    if (!stopped.get()) {
      try {
        task.run();
      } catch (IOException | RuntimeException | Error e) {
        fail(e);
      }
    }
  }

  private void submitUnlessStopped(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException e) {
      fail(e);
    }
  }

  void fail(Throwable cause) {
    if (!stopped.getAndSet(true)) {
      // The listener may close the log, which waits for the thread that failed.
      environment.callbackExecutor().execute(() -> failureListener.accept(cause));
    }
  }

  boolean isStopped() {
    return stopped.get();
  }

  /** Ends all events and messages, as a failure does. {@link #stop} must follow. */
  void halt() {
    stopped.set(true);
  }

  /** Closes the connections and waits for the running tasks. */
  void stop() {
    stopped.set(true);
    environment.shutdown().run();
  }
}
