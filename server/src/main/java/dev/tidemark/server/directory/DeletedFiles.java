package dev.tidemark.server.directory;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileWatch;
import dev.tidemark.storage.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the files of a store that another process has deleted, before their descriptors close. */
public final class DeletedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletedFiles.class);
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private DeletedFiles() {}

  /**
   * Writes each lost file of {@code directory} again that this process still has open. The copy
   * holds all that the last checkpoint covers. {@link FileWatch} goes on reporting the path, so no
   * later checkpoint covers what the store still appends to the deleted file.
   */
  public static void restoreOpenFiles(Path directory) throws IOException {
    for (FileWatch.LostFile lost : FileWatch.findLostFiles(directory)) {
      Path path = lost.path();
      Path descriptor =
          Files.notExists(path) && Files.isDirectory(directory)
              ? findDescriptor(directory.toRealPath().resolve(path.getFileName()))
              : null;
      if (descriptor != null) {
        Path temporary = path.resolveSibling(path.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
        StoreFiles.copyZeroFilled(Disk.SYSTEM, descriptor, temporary);
        Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(directory);
        LOGGER.warn("{} was deleted, and has been written again from its open descriptor", path);
      }
    }
  }

  private static @Nullable Path findDescriptor(Path realPath) throws IOException {
    for (Path descriptor : Disk.SYSTEM.listDirectory(DESCRIPTORS)) {
      try {
        if (Files.readSymbolicLink(descriptor).toString().equals(realPath + " (deleted)")) {
          return descriptor;
        }
      } catch (NoSuchFileException _) {
        // The descriptor was closed after the listing.
      }
    }
    return null;
  }
}
