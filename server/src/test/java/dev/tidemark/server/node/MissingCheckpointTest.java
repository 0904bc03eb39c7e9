package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.ReplicatedState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingCheckpointTest {
  @Test
  void mirrorReplacesADeletedCheckpoint(@TempDir Path path) throws IOException {
    StateDirectory directory = new StateDirectory(path);
    UUID storedId = new UUID(1, 1);
    directory.writeCheckpoint(ReplicatedState.createEmpty(storedId));
    Files.delete(directory.getCheckpointFile());

    assertThat(directory.readCheckpoint(new UUID(2, 2)).getDatabaseId()).isEqualTo(storedId);
    directory.repairCheckpoint();
    assertThat(directory.getCheckpointFile()).exists();
  }
}
