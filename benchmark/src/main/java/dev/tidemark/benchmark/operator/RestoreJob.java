package dev.tidemark.benchmark.operator;

import dev.tidemark.base.io.Disk;
import dev.tidemark.server.command.Json;
import java.io.IOException;
import java.nio.file.Path;

/** Restores the backup of an earlier job, and reports the replay of its increments separately. */
final class RestoreJob implements OperatorJob {
  record Result(long replayedBytes, double replaySeconds) {}

  @Override
  public void prepareJob(JobContext context) throws IOException {
    Disk.SYSTEM.deleteTree(getDirectory(context));
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    Result result =
        Json.decode(
            context.readCommandOutput(
                "restore",
                "--input=" + BackupJob.getDirectory(context),
                "--key-file=" + BackupJob.getKeyFile(context),
                "--directory=" + getDirectory(context),
                "--format=json"),
            Result.class);
    if (result.replayedBytes() > 0) {
      double megabytes = result.replayedBytes() / 1e6;
      context.figureRecorder().accept("replayed MB", Math.rint(megabytes));
      context
          .figureRecorder()
          .accept("replayed MB/s", Math.rint(megabytes / result.replaySeconds()));
    }
    return BackupJob.measureBackup(context);
  }

  private static Path getDirectory(JobContext context) {
    return context.directory().resolve("restored");
  }
}
