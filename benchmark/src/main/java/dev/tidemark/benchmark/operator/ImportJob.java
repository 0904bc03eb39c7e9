package dev.tidemark.benchmark.operator;

import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;

/** Imports an export of the database into a new cluster of the same size, on the same disk. */
final class ImportJob implements OperatorJob {
  @SuppressWarnings("NullAway.Init") // prepareJob sets it.
  private LocalCluster target;

  @Override
  public void prepareJob(JobContext context) throws IOException, InterruptedException {
    if (Files.notExists(ExportJob.getDirectory(context))) {
      new ExportJob().runJob(context);
    }
    target =
        LocalCluster.builder(context.directory().resolve("import-target"))
            .serverCount(context.cluster().getServerCount())
            .create()
            .start();
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    try (LocalCluster cluster = target) {
      new JobContext(
              cluster,
              context.dataset(),
              context.directory(),
              context.backlogWriter(),
              context.figureRecorder(),
              context.log())
          .runCommand(
              "import",
              "--servers=" + cluster.getServers(),
              "--input=" + ExportJob.getDirectory(context));
    }
    return ExportJob.measureExport(context);
  }
}
