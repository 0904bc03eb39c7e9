package dev.tidemark.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither damage nor a crash makes a cache claim a database or a position that it never had. */
class CacheLineageTest {
  private static final UUID DATABASE_ID = UUID.fromString("12345678-1234-4234-8234-123456789abc");
  private static final HistoryPosition POSITION =
      new HistoryPosition(DATABASE_ID, new UUID(3, 4), 9);

  private final MemoryCacheFiles files = new MemoryCacheFiles();

  @BeforeEach
  void useFirstCluster() {
    try (ObjectCache cache = openCache()) {
      cache.recordCluster(ClusterIdentity.createInitial(DATABASE_ID)).join();
      assertThat(cache.checkpoint(POSITION).join()).isTrue();
    }
  }

  @Test
  void noChangedCharacterNamesAnotherDatabaseOrCluster() throws IOException {
    String text = files.readLineage();
    for (int index = 0; index < text.length(); index++) {
      char[] characters = text.toCharArray();
      characters[index] = (char) (characters[index] ^ 1);
      files.replaceLineage(new String(characters));

      try (ObjectCache cache = openCache()) {
        assertThat(cache.findLineage(null).databaseId()).isEqualTo(DATABASE_ID);
        assertThat(cache.findLineage(null).clusterId()).isEqualTo(DATABASE_ID);
      }
    }
  }

  @Test
  void positionKeepsItsClusterUntilAServerIsAccepted() throws IOException {
    UUID successorId = new UUID(5, 6);
    // A crash has followed the write of this file, and preceded the deletion of the checkpoint.
    files.replaceLineage(
        new ClusterLineage(DATABASE_ID, successorId, List.of(DATABASE_ID)).formatText());
    try (ObjectCache unconnected = openCache()) {
      assertThat(unconnected.checkpoint(POSITION).join()).isTrue();
    }

    try (ObjectCache cache = openCache()) {
      assertThat(cache.findSeenPosition(successorId)).isNull();
      assertThat(cache.findSeenPosition(DATABASE_ID)).isEqualTo(POSITION);
    }
  }

  @Test
  void newSlotLearnsTheDatabaseFromASlotWithoutAClusterFile(@TempDir Path directory) {
    CacheLimits limits = CacheLimits.ofCapacity(1 << 20);
    try (ObjectCache first = ObjectCaches.openInDirectory(directory, limits)) {
      assertThat(first.checkpoint(POSITION).join()).isTrue();

      try (ObjectCache second = ObjectCaches.openInDirectory(directory, limits)) {
        assertThat(second.findLineage(null))
            .isEqualTo(new ClusterLineage(DATABASE_ID, DATABASE_ID, List.of()));
      }
    }
  }

  private ObjectCache openCache() {
    return TestVersions.openSynchronousCache(files, CacheLimits.ofCapacity(1 << 20));
  }
}
