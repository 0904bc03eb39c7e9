package dev.tidemark.server.directory;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A new server's data directory outside its {@code server-0}, which a {@link StagedCluster} fills
 * in place. Until that is complete, a file in it names the cluster directory, so that a repeated
 * command deletes only its own data.
 */
record ExternalDataDirectory(Path path, ClusterDirectory cluster) {
  static final String RESERVATION_FILE = "unfinished";

  /** Deletes the data of an interrupted run. A directory with other contents stays as it is. */
  void reserveIfEmpty() throws IOException {
    deleteUnfinishedData();
    PrivateFiles.createDirectoryIfMissing(path);
    if (DataDirectory.isEmpty(path)) {
      PrivateFiles.writeText(path.resolve(RESERVATION_FILE), cluster.path().toString());
    }
  }

  void deleteUnfinishedData() throws IOException {
    if (isReserved() && !DataDirectory.hasStarted(path)) {
      DataDirectory.deleteInitialFiles(path);
    }
  }

  void releaseReservation() throws IOException {
    if (isReserved()) {
      Files.delete(path.resolve(RESERVATION_FILE));
      DurableFiles.syncDirectory(path);
    }
  }

  private boolean isReserved() throws IOException {
    Path file = path.resolve(RESERVATION_FILE);
    return Files.exists(file) && Files.readString(file).equals(cluster.path().toString());
  }
}
