package dev.tidemark.benchmark.operator;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A standby misses the commits of the workload, and gets them from the primary's log. The time
 * includes its start, and the size is that of the primary's log.
 */
final class CatchUpJob implements OperatorJob {
  private int serverIndex;
  private double backlogSeconds;
  private long logBytes;

  @Override
  public void prepareJob(JobContext context) throws IOException, InterruptedException {
    serverIndex = context.findStandby();
    context.cluster().stopServer(serverIndex);
    backlogSeconds = context.backlogWriter().commitBacklog();
    Path primary =
        context.cluster().getDataDirectory(context.cluster().findPrimary().orElseThrow());
    for (Path file : Disk.SYSTEM.listFiles(primary.resolve("log"))) {
      logBytes += file.toFile().length();
    }
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    context.startServer(serverIndex);
    context
        .figureRecorder()
        .accept(
            "multiple of the rate of 1x", backlogSeconds * 1e9 / (System.nanoTime() - startNanos));
    return logBytes;
  }
}
