package dev.tidemark.server.directory;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.io.Disk;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.MirroredFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;

/** The files that a server derives from the replicated log. */
public record StateDirectory(Disk disk, Path path) {
  public StateDirectory(Path path) {
    this(Disk.SYSTEM, path);
  }

  public Path getObjectsDirectory() {
    return path.resolve("objects");
  }

  public Path getChangesDirectory() {
    return path.resolve("changes");
  }

  public Path getNodeMirrorDirectory() {
    return path.resolve("node-mirror");
  }

  public Path getCheckpointFile() {
    return path.resolve("checkpoint");
  }

  /** Returns the file that describes damage which stopped the last process, if there was any. */
  public Path getDamageReportFile() {
    return path.resolve("damage-report");
  }

  boolean hasCheckpoint() throws IOException {
    return disk.fileExists(getCheckpointFile())
        || disk.fileExists(MirroredFiles.getMirror(getCheckpointFile()));
  }

  /** Returns the stored checkpoint, or the state of a new database if there is none. */
  public ReplicatedState readCheckpoint(UUID databaseId) throws IOException {
    return hasCheckpoint()
        ? CheckpointCodec.decode(MirroredFiles.readFile(disk, getCheckpointFile()))
        : ReplicatedState.createEmpty(databaseId);
  }

  /**
   * Makes this directory, which holds a synced store and no change log, the first state of a new
   * cluster. A restore, a conversion and a forced recovery all end with this step.
   *
   * @param source any checkpoint of the old cluster
   * @return the checkpoint that it wrote
   */
  public ReplicatedState startNewCluster(ReplicatedState source, DataEnd end) throws IOException {
    ReplicatedState state = source.createSuccessor(end, UUID.randomUUID(), Instant.now());
    try (ChangeLog changeLog = FileChangeLog.open(getChangesDirectory(), state.getLastTid())) {
      Invariant.check(changeLog.getLastTid() == state.getLastTid(), "the change log is new");
      changeLog.sync();
    }
    writeCheckpoint(state);
    return state;
  }

  /** Replaces a damaged checkpoint with its mirror, or the reverse. */
  public void repairCheckpoint() throws IOException {
    if (hasCheckpoint()) {
      MirroredFiles.repairFile(disk, getCheckpointFile());
    }
  }

  public void writeCheckpoint(ReplicatedState state) {
    try {
      MirroredFiles.writeFile(disk, getCheckpointFile(), CheckpointCodec.encode(state));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
