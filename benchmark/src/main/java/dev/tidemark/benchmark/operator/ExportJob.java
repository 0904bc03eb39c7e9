package dev.tidemark.benchmark.operator;

import java.io.IOException;
import java.nio.file.Path;

/** Exports the database. The size is that of the export. */
final class ExportJob implements OperatorJob {
  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    context.runCommand(
        "export",
        "--servers=" + context.cluster().getServers(),
        "--output=" + getDirectory(context));
    return measureExport(context);
  }

  static Path getDirectory(JobContext context) {
    return context.directory().resolve("export");
  }

  static long measureExport(JobContext context) throws IOException {
    return context.measureFiles(getDirectory(context));
  }
}
