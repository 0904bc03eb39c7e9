package dev.tidemark.server.state;

import dev.tidemark.base.concurrent.ParallelLoop;
import java.util.concurrent.Executor;

/**
 * The threads that help with the nodes of maps. No result depends on them.
 *
 * @param reads for iterations that wait for the disk
 * @param computations for iterations that need only a CPU
 */
public record NodeWorkers(ParallelLoop reads, ParallelLoop computations) {
  /** A disk that reads 10,000 blocks a second at depth 1 reads 127,000 at this depth. */
  public static final int THREAD_COUNT = 32;

  static final NodeWorkers NONE = new NodeWorkers(ParallelLoop.SERIAL, ParallelLoop.SERIAL);

  private static final int MAX_COMPUTING_THREADS = 8;

  /** {@code executor} should have {@link #THREAD_COUNT} threads. */
  public static NodeWorkers create(Executor executor, int coreCount) {
    return new NodeWorkers(
        new ParallelLoop(executor, THREAD_COUNT),
        new ParallelLoop(executor, Math.min(MAX_COMPUTING_THREADS, coreCount)));
  }
}
