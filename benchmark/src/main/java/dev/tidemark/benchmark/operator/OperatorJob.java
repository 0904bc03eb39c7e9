package dev.tidemark.benchmark.operator;

import java.io.IOException;

/** One measured run of a job. Only {@link #runJob} is timed. */
public interface OperatorJob {
  /** Runs without load. The page cache is dropped afterwards. */
  default void prepareJob(JobContext context) throws IOException, InterruptedException {}

  /** Returns the bytes by which the job's rate is computed. */
  long runJob(JobContext context) throws IOException, InterruptedException;
}
