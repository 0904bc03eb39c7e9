package dev.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StateDirectoryTest {
  @Test
  void unreadableCheckpointIsDamageUnlessItsMirrorIsIntact() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    StateDirectory state = new StateDirectory(disk, Path.of("/state"));
    UUID databaseId = new UUID(1, 2);
    disk.createDirectories(state.path());
    state.writeCheckpoint(ReplicatedState.createEmpty(databaseId));
    disk.markUnreadable(state.getCheckpointFile(), 0, 1);
    assertThat(state.readCheckpoint(new UUID(0, 0)).getDatabaseId()).isEqualTo(databaseId);
    disk.markUnreadable(MirroredFiles.getMirror(state.getCheckpointFile()), 0, 1);

    assertThatThrownBy(() -> state.readCheckpoint(databaseId))
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("/state/checkpoint");
  }
}
