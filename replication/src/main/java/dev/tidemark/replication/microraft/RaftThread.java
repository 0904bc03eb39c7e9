package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerNetwork;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The event loop that runs the network and all Raft logic, one event at a time, and the threads for
 * its blocking work. After the first failure nothing more runs or is sent. Thread-safe.
 */
final class RaftThread {
  private final EventLoopGroup group;
  private final EventLoop loop;
  private final ExecutorService background;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final Consumer<Throwable> failureListener;
  private volatile IoTask afterEvent = () -> {};

  RaftThread(int memberId, Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
    group = PeerNetwork.createEventLoopGroup("tidemark-raft-" + memberId);
    loop = group.next();
    background =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("tidemark-log-files-" + memberId).daemon().factory());
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Sets the task that follows every task of {@link #execute} and {@link #schedule}. */
  void setAfterEvent(IoTask task) {
    afterEvent = task;
  }

  void execute(IoTask task) {
    submitUnlessStopped(() -> loop.execute(() -> runEvent(task)));
  }

  void schedule(IoTask task, long delayNanos) {
    submitUnlessStopped(
        () -> {
          var _ = loop.schedule(() -> runEvent(task), delayNanos, TimeUnit.NANOSECONDS);
        });
  }

  void executeInBackground(IoTask task) {
    submitUnlessStopped(() -> background.execute(() -> runGuarded(task)));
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
      Thread.ofPlatform().name("tidemark-log-failure").start(() -> failureListener.accept(cause));
    }
  }

  boolean isStopped() {
    return stopped.get();
  }

  /** Closes the connections and waits for the running tasks. */
  void stop() {
    stopped.set(true);
    var termination = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      termination.awaitUninterruptibly();
    }
    background.close();
  }
}
