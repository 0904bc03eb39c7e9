package dev.tidemark.benchmark.operator;

import dev.tidemark.base.io.FileTrees;
import java.io.IOException;

/** A standby starts with an empty disk. The time includes its start and its catch-up. */
final class StoreCopyJob implements OperatorJob {
  private int serverIndex;

  @Override
  public void prepareJob(JobContext context) {
    serverIndex = context.findStandby();
    context.cluster().stopServer(serverIndex);
    FileTrees.deleteTree(context.cluster().getDataDirectory(serverIndex).resolve("state"));
    FileTrees.deleteTree(context.cluster().getDataDirectory(serverIndex).resolve("log"));
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    return context.startServer(serverIndex).storeBytes();
  }
}
