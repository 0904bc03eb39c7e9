package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Tids;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Deletes the bases and increments that no restore to a time in the retention period needs. */
final class Retention {
  private Retention() {}

  static void deleteExpiredFiles(ManifestWriter writer, Duration period, Instant now)
      throws IOException {
    long startMicros = Tids.fromInstant(now) - TimeUnit.MICROSECONDS.convert(period);
    if (findOldestNeededIndex(writer.getManifest(), startMicros) == 0) {
      return;
    }
    Repository repository = writer.getRepository();
    List<ArchiveFile> expiredFiles = new ArrayList<>();
    writer.updateManifest(
        manifest -> {
          List<Base> bases = manifest.bases();
          int index = findOldestNeededIndex(manifest, startMicros);
          for (Base base : bases.subList(0, index)) {
            expiredFiles.addAll(BackupManifest.listBaseFiles(repository, base.files()));
          }
          List<Increment> expired = new ArrayList<>();
          PagedList<Increment> kept =
              manifest
                  .increments()
                  .removePrefix(
                      repository,
                      Increment.class,
                      increment -> increment.lastTid() <= bases.get(index).lastTid(),
                      expired);
          expired.forEach(increment -> expiredFiles.add(increment.file()));
          List<ArchiveFile> pages = manifest.increments().pages();
          expiredFiles.addAll(pages.subList(0, pages.size() - kept.pages().size()));
          return manifest
              .withBases(bases.subList(index, bases.size()), manifest.pendingFiles())
              .withIncrements(kept);
        });
    writer.deleteFiles(expiredFiles);
  }

  /** Returns the newest base from before the period that the increments have reached, or 0. */
  private static int findOldestNeededIndex(BackupManifest manifest, long startMicros) {
    int neededIndex = 0;
    for (Base base : manifest.bases().stream().skip(1).toList()) {
      if (base.timeMicros() > startMicros || base.computeReplayTid() > manifest.position().tid()) {
        break;
      }
      neededIndex++;
    }
    return neededIndex;
  }
}
