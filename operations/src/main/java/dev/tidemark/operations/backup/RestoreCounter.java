package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the restores of a backup, so that their clusters issue different OIDs and TIDs. Each
 * creates an empty file {@code restore-N}, which needs no lock beside a running backup.
 */
final class RestoreCounter {
  private final Archive archive;
  private @Nullable Path createdFile;

  RestoreCounter(Archive archive) {
    this.archive = archive;
  }

  /** Returns an index that no recorded restore has, and records it if the backup is writable. */
  int acquireIndex() {
    for (int index = 0; ; index++) {
      Path file = archive.resolve("restore-" + index);
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        continue;
      }
      try {
        createdFile = Files.createFile(file);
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

  /** Undoes {@link #acquireIndex} after {@code failure}. No cluster may have that index. */
  void releaseIndex(Exception failure) {
    if (createdFile != null) {
      try {
        Files.delete(createdFile);
        createdFile = null;
      } catch (IOException deleteFailure) {
        failure.addSuppressed(deleteFailure);
      }
    }
  }
}
