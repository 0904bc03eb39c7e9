package dev.tidemark.client.blocking;

import dev.tidemark.client.session.OverloadLimiter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The virtual threads of this JVM that wait for a CPU. When the JVM is overloaded, most of them
 * have not started yet, so no client knows them. Thread-safe.
 */
final class VirtualThreadQueue {
  private static final Logger LOG = LoggerFactory.getLogger(VirtualThreadQueue.class);
  private static final int MIN_BACKLOG_COUNT = 256;

  /** All clients share it, as they share the CPUs. */
  private static final OverloadLimiter LIMITER =
      new OverloadLimiter(
          MIN_BACKLOG_COUNT,
          Duration.ofMillis(5),
          VirtualThreadQueue::countQueuedThreads,
          System.nanoTime());

  private static final AtomicBoolean LOOKUP_STARTED = new AtomicBoolean();
  private static volatile @Nullable VirtualThreadSchedulerMXBean scheduler;

  private VirtualThreadQueue() {}

  /** Returns the limiter for the calling thread, or null if it is a platform thread. */
  static @Nullable OverloadLimiter findLimiter() {
    return Thread.currentThread().isVirtual() ? LIMITER : null;
  }

  /** Returns the queue's length, or 0 until the limiter has looked up the scheduler. */
  static long getLength() {
    VirtualThreadSchedulerMXBean found = scheduler;
    return found == null ? 0 : found.getQueuedVirtualThreadCount();
  }

  private static long countQueuedThreads() {
    if (scheduler == null && LOOKUP_STARTED.compareAndSet(false, true)) {
      // The lookup takes tens of milliseconds, which no transaction should wait for.
      Thread.ofPlatform()
          .name("tidemark-scheduler-lookup")
          .daemon()
          .start(VirtualThreadQueue::lookUpScheduler);
    }
    return getLength();
  }

  private static void lookUpScheduler() {
    try {
      scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    } catch (LinkageError | RuntimeException e) {
      LOG.warn("Without the module jdk.management, clients cannot detect a shortage of CPUs", e);
    }
  }
}
