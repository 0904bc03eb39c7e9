package dev.tidemark.testkit;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Changes the files of a stopped server as a reboot or a rollback of its machine would. */
public final class MachineFaults {
  private MachineFaults() {}

  /** Deletes the disk marker, as a reboot does, and returns whether there was one. */
  public static boolean deleteMarker(ServerConfig config) throws IOException {
    String name = config.getClusterId() + "-" + config.getSelf().id() + ".marker";
    return Files.deleteIfExists(MicroRaftLog.getDefaultMarkerDirectory().resolve(name));
  }

  /**
   * Gives {@code target} the contents of {@code snapshot} and keeps the inodes of its files, as the
   * rollback of a block device does. A standalone server refuses any other copy of its directory.
   */
  public static void rollBackInPlace(Path snapshot, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path entry : FileTrees.listEntries(target)) {
      boolean isHardLink =
          Files.isRegularFile(entry) && (int) Files.getAttribute(entry, "unix:nlink") > 1;
      if (isHardLink || !Files.exists(snapshot.resolve(entry.getFileName()))) {
        FileTrees.deleteTree(entry);
      }
    }
    for (Path source : FileTrees.listEntries(snapshot)) {
      Path entry = target.resolve(source.getFileName());
      if (Files.isDirectory(source)) {
        rollBackInPlace(source, entry);
      } else if (!Files.exists(entry) || Files.mismatch(source, entry) >= 0) {
        try (var output = Files.newOutputStream(entry)) {
          Files.copy(source, output);
        }
      }
    }
  }
}
