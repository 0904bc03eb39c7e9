package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * Numbers the restores of a backup, so that their clusters issue different OIDs and TIDs. Each
 * creates an empty file {@code restore-N}, which needs no lock beside a running backup.
 */
final class RestoreCounter {
  private RestoreCounter() {}

  /** Returns an index that no recorded restore has, and records it if the backup is writable. */
  static int acquireIndex(Archive archive) {
    for (int index = 0; ; index++) {
      Path file = archive.resolve("restore-" + index);
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        continue;
      }
      try {
        Files.createFile(file);
        DurableFiles.syncDirectory(archive.resolve("."));
      } catch (FileAlreadyExistsException _) {
        continue;
      } catch (IOException failure) {
        System.err.println(
            "Warning: cannot record this restore in the backup (%s), so a later restore of it may issue the same OIDs"
                .formatted(failure));
      }
      return index;
    }
  }
}
