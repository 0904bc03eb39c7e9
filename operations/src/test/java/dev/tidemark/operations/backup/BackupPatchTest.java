package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupPatchTest {
  private final Random random = new Random(1);
  private final List<Long> tids = new ArrayList<>();
  private final byte[] article = new byte[6000];
  @TempDir private Path directory;

  @Test
  void incrementsCarryPatchesAndRestoreEveryVersion() throws IOException {
    random.nextBytes(article);
    try (EmbeddedServer server = EmbeddedServer.start(directory.resolve("cluster"), Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      List<MapHandle> maps =
          client.run(
              transaction ->
                  List.of(transaction.createMap(512), transaction.createUncachedMap(512)));
      // The base ends in the middle of chains, which the increments continue.
      for (int round = 0; round < 3; round++) {
        commitChanges(client, maps, 150);
        assertThat(
                Commands.createCommandLine(new BackupCommand())
                    .execute(
                        "--servers=" + server.getAddress(),
                        "--output=" + directory.resolve("backup")))
            .isZero();
      }

      try (Repository repository = TestBackups.openRepository(directory.resolve("backup"))) {
        BackupManifest manifest = BackupManifest.readFrom(repository);
        List<StoredVersion> objects = new ArrayList<>();
        for (Increment increment : manifest.readIncrements(repository, 0)) {
          increment.forEachCommit(repository, commit -> objects.addAll(commit.versions()));
        }
        assertThat(objects)
            .filteredOn(object -> Patch.isWrapped(object.envelope()))
            .hasSizeGreaterThan(objects.size() * 2 / 3);

        for (int index : List.of(70, 149, 150, 333, 449)) {
          StateDirectory state = new StateDirectory(directory.resolve("restored-" + index));
          new StateRestorer(repository, manifest, tids.get(index)).restoreInto(state);
          assertRestored(state, server.getServer().getReplica().getStore(), tids.get(index));
        }
      }
    }
  }

  private void commitChanges(TidemarkClient client, List<MapHandle> maps, int commitCount) {
    for (int count = 0; count < commitCount; count++) {
      Transaction transaction = client.begin();
      for (MapHandle map : maps) {
        MapWriter writer = transaction.openMap(map, NodeCache.NONE);
        for (int index = 0; index < 6; index++) {
          byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(random.nextInt(1500)).array();
          switch (random.nextInt(4)) {
            case 0 -> writer.remove(key);
            case 1 -> writer.add(key, count);
            default -> writer.put(TreeEntry.ofKey(key));
          }
        }
      }
      article[random.nextInt(article.length)]++;
      tids.add(transaction.store(TidemarkClient.ROOT_OID, article).commit());
    }
  }

  private static void assertRestored(StateDirectory state, ObjectStore source, long tid) {
    try (ObjectStore restored = SegmentObjectStore.open(state.getObjectsDirectory())) {
      for (long oid : source.listOids(0, Limits.MAX_OID, 10_000)) {
        Version expected = source.load(oid, tid);
        Version actual = restored.load(oid, Long.MAX_VALUE - 1);
        assertThat(actual.startTid()).isEqualTo(expected.startTid());
        assertThat(expand(actual)).as("object %s at %s", oid, tid).isEqualTo(expand(expected));
      }
    }
  }

  private static byte[] expand(Version version) {
    return version.envelope() == null ? null : Compression.expand(version.envelope());
  }
}
