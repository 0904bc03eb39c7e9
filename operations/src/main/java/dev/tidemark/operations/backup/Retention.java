package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Tids;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the bases and increments that no restore to a time in the retention period needs, but
 * only after the base that replaces them has been read.
 */
final class Retention {
  private Retention() {}

  static boolean hasExpiredBase(
      BackupManifest manifest, Duration period, Instant now, long startTid) {
    return findOldestNeededIndex(manifest, period, now, startTid) > 0;
  }

  /** Returns {@code startTid} without a server: {@code period} before the backup's last TID. */
  static long computeStartTid(BackupManifest manifest, Duration period) {
    return manifest.position().tid() - TimeUnit.MICROSECONDS.convert(period);
  }

  /**
   * Only the increments may change meanwhile.
   *
   * @param startTid the start of {@code period} by the cluster's clocks. It stays restorable, even
   *     if {@code now} or the time of a base comes from a wrong clock
   * @param verifiedBases those that the caller has just read whole, with the increments
   */
  static void deleteExpiredFiles(
      ManifestWriter writer, Duration period, Instant now, long startTid, Set<Base> verifiedBases)
      throws IOException {
    BackupManifest start = writer.getManifest();
    int index = findOldestNeededIndex(start, period, now, startTid);
    if (index == 0) {
      return;
    }
    Repository repository = writer.getRepository();
    Base successor = start.bases().get(index);
    if (!verifiedBases.contains(successor)) {
      BackupChecker.verifyBase(repository, start, successor);
    }
    List<ArchiveFile> expiredFiles = new ArrayList<>();
    for (Base base : start.bases().subList(0, index)) {
      expiredFiles.addAll(BackupManifest.listBaseFiles(repository, base.files()));
    }
    // The pages are read before the update, which delays the increments.
    List<ArchiveFile> pages = start.increments().pages();
    int expiredPageCount =
        pages.size()
            - removeIncrements(
                    repository, new PagedList<>(pages, List.of()), successor, expiredFiles)
                .pages()
                .size();
    writer.updateBetweenCreations(
        manifest ->
            manifest
                .withBases(
                    manifest.bases().subList(index, manifest.bases().size()),
                    manifest.pendingFiles())
                .withIncrements(
                    removeIncrements(
                        repository,
                        manifest.increments().skipPages(expiredPageCount),
                        successor,
                        expiredFiles)));
    writer.deleteFiles(expiredFiles);
  }

  /**
   * Removes the increments before {@code successor}, and adds their files to {@code removedFiles}.
   */
  private static PagedList<Increment> removeIncrements(
      Repository repository,
      PagedList<Increment> increments,
      Base successor,
      List<ArchiveFile> removedFiles)
      throws IOException {
    List<Increment> removed = new ArrayList<>();
    PagedList<Increment> kept =
        increments.removePrefix(
            repository,
            Increment.class,
            increment -> increment.lastTid() <= successor.lastTid(),
            removed);
    removed.forEach(increment -> removedFiles.add(increment.file()));
    List<ArchiveFile> pages = increments.pages();
    removedFiles.addAll(pages.subList(0, pages.size() - kept.pages().size()));
    return kept;
  }

  /** Returns the newest base from before the period that the increments have reached, or 0. */
  private static int findOldestNeededIndex(
      BackupManifest manifest, Duration period, Instant now, long startTid) {
    long startMicros = Tids.fromInstant(now) - TimeUnit.MICROSECONDS.convert(period);
    int neededIndex = 0;
    for (Base base : manifest.bases().stream().skip(1).toList()) {
      if (base.timeMicros() > startMicros
          || base.computeReplayTid() > Math.min(startTid, manifest.position().tid())) {
        break;
      }
      neededIndex++;
    }
    return neededIndex;
  }
}
