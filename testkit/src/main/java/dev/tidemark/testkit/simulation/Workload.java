package dev.tidemark.testkit.simulation;

/** One application thread of a simulated client. */
interface Workload {
  void start();

  void stop();

  /** Returns whether it has made the progress that is required after healing. */
  boolean isFinished();

  /** Called at the instant of each invalidation. */
  default void probeCache() {}
}
