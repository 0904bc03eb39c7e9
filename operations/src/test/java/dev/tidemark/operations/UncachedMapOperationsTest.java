package dev.tidemark.operations;

import static dev.tidemark.operations.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.operations.inspect.VerifyCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.operations.transfer.ExportManifest;
import dev.tidemark.operations.transfer.ImportCommand;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invalidations omit the nodes of an uncached map, and no copy of the data may depend on them. */
@ParameterizedClass(name = "storedAsRuns={0}")
@ValueSource(booleans = {false, true})
class UncachedMapOperationsTest {
  private static final int KEY_COUNT = 3000;

  @Parameter boolean storedAsRuns;
  @TempDir Path directory;
  private final Random random = new Random(1);
  private final NavigableSet<Integer> keys = new TreeSet<>();
  private final NavigableMap<Long, List<Integer>> keysByTid = new TreeMap<>();
  private EmbeddedServer server;
  private TidemarkClient client;
  private MapHandle handle;

  @BeforeEach
  void createMap() {
    server = EmbeddedServer.start(directory.resolve("cluster"), Map.of());
    client = server.createClientBuilder().connect();
    handle = client.run(this::createUncachedMap);
    toggleKeys(client, 1500);
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void incrementalBackupRestoresToAnyTid() {
    runBackup();
    for (int commit = 0; commit < 12; commit++) {
      toggleKeys(client, commit % 3 == 0 ? 600 : 5);
      if (commit == 6) {
        server.restart();
      }
    }
    runBackup();

    List<Long> tids = List.copyOf(keysByTid.keySet());
    for (long tid : List.of(tids.get(2), tids.get(7), tids.getLast())) {
      Path restored = directory.resolve("restored-" + tid);
      runCommand(
              new RestoreCommand(),
              "--input=" + directory.resolve("backup"),
              "--directory=" + restored,
              "--to=" + tid)
          .assertSuccess();
      try (EmbeddedServer copy = EmbeddedServer.start(restored, Map.of())) {
        checkCopy(copy, keysByTid.get(tid));
      }
    }
  }

  @Test
  void importedMapNeedsNoHandover() {
    runExport();
    assertThat(importAndCheckExport().isRoot()).isTrue();
  }

  @Test
  void mapOfAnEditedExportIsReadAndThenHandedOver() throws IOException {
    runExport();
    try (Archive archive = Archive.openForWriting(getExport())) {
      ExportManifest manifest = ExportManifest.readFrom(archive);
      ExportManifest.Part part = manifest.parts().getFirst();
      // An edit of any node has the same effect on the comparison.
      manifest
          .parts()
          .set(
              0,
              new ExportManifest.Part(
                  part.snapshotTid(),
                  part.endOid(),
                  part.objectCount(),
                  part.file(),
                  part.maxObjectBytes(),
                  part.nodeDigest() + 1));
      archive.writeManifest(manifest);
    }
    assertThat(importAndCheckExport()).isEqualTo(ObjectKind.PLAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importedMapKeepsItsKindAfterAWriteThroughAWrongHandle(boolean uncached) {
    keys.clear();
    handle = client.run(tx -> uncached ? createUncachedMap(tx) : tx.createMap(256));
    toggleKeys(client, 300);
    runExport();
    MapHandle wrongHandle = new MapHandle(handle.rootOid(), 256, !uncached);

    try (EmbeddedServer copy = EmbeddedServer.start();
        TidemarkClient copyClient = copy.createClientBuilder().connect()) {
      runCommand(new ImportCommand(), "--servers", copy.getAddress(), "--input", getExport())
          .assertSuccess();
      try (Transaction tx = copyClient.beginLatest()) {
        tx.openMap(wrongHandle, NodeCache.NONE).remove(new byte[1]);
        assertThatThrownBy(tx::commit).hasMessageContaining("has uncached=" + uncached + ", but");
      }
      checkCopy(copy, List.copyOf(keys));
    }
  }

  @Test
  void resumedExportHasTheNodesThatChangedMeanwhile() throws IOException {
    runExport();
    try (Archive archive = Archive.openForWriting(getExport())) {
      // An interrupted run leaves OIDs that no part covers.
      ExportManifest complete = ExportManifest.readFrom(archive);
      archive.writeManifest(
          new ExportManifest(
              complete.format(), complete.position(), complete.nextOid() + 1, complete.parts()));
    }
    toggleKeys(client, 20);
    toggleKeys(client, 600);

    runExport();
    importAndCheckExport();
  }

  private MapHandle createUncachedMap(Transaction tx) {
    MapHandle created = tx.createUncachedMap(256);
    if (storedAsRuns) {
      tx.openMap(created, NodeCache.NONE).storeAsRuns();
    }
    return created;
  }

  private Path getExport() {
    return directory.resolve("export");
  }

  private void runExport() {
    runCommand(new ExportCommand(), "--servers", server.getAddress(), "--output", getExport())
        .assertSuccess();
  }

  /** Returns the kind that the import gave the root. */
  private ObjectKind importAndCheckExport() {
    try (EmbeddedServer copy = EmbeddedServer.start();
        TidemarkClient copyClient = copy.createClientBuilder().connect()) {
      runCommand(new ImportCommand(), "--servers", copy.getAddress(), "--input", getExport())
          .assertSuccess();
      ObjectKind rootKind = copyClient.beginLatest().loadVersion(handle.rootOid()).kind();
      checkCopy(copy, List.copyOf(keys));
      return rootKind;
    }
  }

  /** Checks the entries and the nodes, also after further commits. */
  private void checkCopy(EmbeddedServer copy, List<Integer> expectedKeys) {
    keys.clear();
    keys.addAll(expectedKeys);
    try (TidemarkClient copyClient = copy.createClientBuilder().connect()) {
      for (int round = 0; round < 3; round++) {
        assertThat(copyClient.read(this::readKeys)).isEqualTo(List.copyOf(keys));
        toggleKeys(copyClient, 300);
      }
    }
    runCommand(new VerifyCommand(), "--servers", copy.getAddress()).assertSuccess();
  }

  private List<Integer> readKeys(ReadTransaction tx) {
    MapReader map = tx.openMap(handle, NodeCache.NONE);
    List<Integer> storedKeys = new ArrayList<>();
    EntryCursor cursor = map.openCursor(KeyInterval.ALL, false);
    for (TreeEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
      storedKeys.add(ByteBuffer.wrap(entry.key()).getInt());
    }
    if (storedAsRuns && handle.uncached()) {
      return storedKeys;
    }
    List<Integer> leafSizes = new ArrayList<>();
    map.checkStructure((_, node) -> leafSizes.add(node.isLeaf() ? node.getEntryCount() : 0));
    assertThat(leafSizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(storedKeys.size());
    return storedKeys;
  }

  private void toggleKeys(TidemarkClient writer, int count) {
    try (Transaction tx = writer.begin()) {
      MapWriter map = tx.openMap(handle, NodeCache.NONE);
      for (int key : random.ints(count, 0, KEY_COUNT).toArray()) {
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
        if (keys.add(key)) {
          map.put(TreeEntry.ofKey(bytes));
        } else {
          keys.remove(key);
          map.remove(bytes);
        }
      }
      keysByTid.put(tx.commit(), List.copyOf(keys));
    }
  }

  private void runBackup() {
    runCommand(
            new BackupCommand(),
            "--servers=" + server.getAddress(),
            "--output=" + directory.resolve("backup"))
        .assertSuccess();
  }
}
