package dev.tidemark.benchmark.operator;

import dev.tidemark.base.io.Disk;
import dev.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Backs a standby up into a directory, with encryption. The size is what the backup grows by. */
final class BackupJob implements OperatorJob {
  private final boolean incremental;

  /** An incremental job adds a backlog of commits to the backup of an earlier job. */
  BackupJob(boolean incremental) {
    this.incremental = incremental;
  }

  @Override
  public void prepareJob(JobContext context) throws IOException, InterruptedException {
    if (incremental) {
      context.backlogWriter().commitBacklog();
    } else {
      Disk.SYSTEM.deleteTree(getDirectory(context));
      Disk.SYSTEM.createDirectories(getDirectory(context));
      byte[] key = new byte[32];
      new SecureRandom().nextBytes(key);
      PrivateFiles.writeText(getKeyFile(context), HexFormat.of().formatHex(key));
    }
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    long earlierBytes = measureBackup(context);
    context.runCommand(
        "backup",
        "--servers=" + context.cluster().getClientAddress(context.findStandby()),
        "--output=" + getDirectory(context),
        "--key-file=" + getKeyFile(context));
    return measureBackup(context) - earlierBytes;
  }

  static Path getDirectory(JobContext context) {
    return context.directory().resolve("backup");
  }

  static Path getKeyFile(JobContext context) {
    return context.directory().resolve("backup.key");
  }

  static long measureBackup(JobContext context) throws IOException {
    return context.measureFiles(getDirectory(context));
  }
}
