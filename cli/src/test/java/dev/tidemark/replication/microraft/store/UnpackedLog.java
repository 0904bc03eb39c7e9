package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;

/** A standalone server refuses a copy of its log, and an archive cannot keep inodes. */
public final class UnpackedLog {
  private UnpackedLog() {}

  /** Records the unpacked log as the original, if its release has recorded one. */
  public static void recordAsOriginal(ServerConfig config, Path logDirectory) throws IOException {
    LogSettings settings =
        config.createLogSettings(logDirectory, ClusterKind.STANDALONE, false, null);
    LogEnvironment environment =
        LogEnvironment.createSystem(MicroRaftLog.getDefaultMarkerDirectory(), settings);
    DiskMarker marker = new DiskMarker(Disk.SYSTEM, environment.markerDirectory(), settings);
    try (StateFile stateFile = new StateFile(Disk.SYSTEM, settings, marker)) {
      if (!stateFile.getOrigin().equals(DirectoryOrigin.UNRECORDED)) {
        stateFile.saveOrigin(DirectoryOrigin.createOrigin(Disk.SYSTEM, logDirectory));
      }
    }
  }
}
