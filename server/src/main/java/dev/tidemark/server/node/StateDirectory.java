package dev.tidemark.server.node;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The files that a server derives from the replicated log. */
public record StateDirectory(Path path) {
  public Path getObjectsDirectory() {
    return path.resolve("objects");
  }

  public Path getChangesDirectory() {
    return path.resolve("changes");
  }

  public Path getCheckpointFile() {
    return path.resolve("checkpoint");
  }

  /** Returns the file that describes damage which stopped the last process, if there was any. */
  Path getDamageReportFile() {
    return path.resolve("damage-report");
  }

  /** Returns the stored checkpoint, or the state of a new database if there is none. */
  public ReplicatedState readCheckpoint(UUID databaseId) throws IOException {
    return Files.exists(getCheckpointFile())
        ? CheckpointCodec.decode(Files.readAllBytes(getCheckpointFile()))
        : ReplicatedState.createEmpty(databaseId);
  }

  public void writeCheckpoint(ReplicatedState state) {
    try {
      DurableFiles.replaceFile(getCheckpointFile(), CheckpointCodec.encode(state));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
