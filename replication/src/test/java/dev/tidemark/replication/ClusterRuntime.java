package dev.tidemark.replication;

import dev.tidemark.testing.FreePorts;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;

/** The time, threads and addresses that a {@link LogCluster} itself uses; by default real ones. */
public interface ClusterRuntime {
  default String findPeerAddress() {
    return FreePorts.findAddress();
  }

  /** Runs {@code task} on another thread. */
  default void executeTask(Runnable task) {
    ForkJoinPool.commonPool().execute(task);
  }

  /** Fails after 30 s. */
  default void waitUntil(String description, Callable<Boolean> condition) {
    LogCluster.waitUntil(description, condition);
  }
}
