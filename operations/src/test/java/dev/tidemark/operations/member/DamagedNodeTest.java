package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standalone server with a map whose leaf of {@link #DAMAGED_KEY} is damaged. */
@StartsProcesses
@Execution(ExecutionMode.CONCURRENT)
class DamagedNodeTest {
  private static final int FIRST_KEY = 10_000;
  private static final int DAMAGED_KEY = 20_000;
  private static final int END_KEY = 30_000;

  @TempDir Path directory;
  private LocalCluster cluster;
  private MapHandle handle;

  @BeforeEach
  void createMap() {
    cluster =
        TestCluster.configure(directory.resolve("source"))
            .setting("storage.checkpoint_interval", "1h")
            .serverCount(1)
            .create();
    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      handle = client.run(tx -> tx.createMap(256));
      putKeys(client.begin(), handle, listInitialKeys()).commit();
    }
    cluster.stop();
    cluster.start();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void refusesOnlyTheWritesThatNeedTheLeaf() throws IOException {
    damageLeaf();
    damageMirroredLeaf();
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      int[] lostKeys = listInitialKeys().filter(key -> isLost(client, key)).toArray();
      assertThat(lostKeys).contains(DAMAGED_KEY).hasSizeLessThan(20);

      assertThatThrownBy(() -> putKeys(client.begin(), handle, IntStream.of(DAMAGED_KEY)).commit())
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("DAMAGED_RECORD");
      // These removals would merge the previous leaf with the damaged one.
      assertThatThrownBy(
              () ->
                  removeKeys(client.begin(), listInitialKeys().filter(key -> key < lostKeys[0]))
                      .commit())
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("DAMAGED_RECORD");
      putKeys(client.begin(), handle, IntStream.of(lostKeys[0] - 1)).commit();
      assertThat(hasKey(client, handle, lostKeys[0] - 1)).isTrue();
      checkMapCanBeCleared(client);
    }
  }

  @Test
  void recoveryKeepsEveryWriteOutsideTheLeaf() throws IOException {
    Map<Long, Integer> numbersByOid = new HashMap<>();
    MapHandle otherHandle;
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      putKeys(client.begin(), handle, IntStream.of(DAMAGED_KEY)).commit();
      damageLeaf();
      // This splits the leaf, and so shifts every later OID.
      putKeys(
              client.begin(),
              handle,
              IntStream.concat(
                  IntStream.of(FIRST_KEY + 1), IntStream.range(DAMAGED_KEY, DAMAGED_KEY + 99)))
          .commit();
      removeKeys(client.begin(), listInitialKeys().filter(key -> key < DAMAGED_KEY)).commit();
      long firstOid = client.allocateOids(5000);
      otherHandle = client.run(tx -> tx.createMap(256));
      Transaction transaction = putKeys(client.begin(), otherHandle, listInitialKeys());
      for (int number = 0; number < 5000; number++) {
        transaction.create(firstOid + number, encodeValue(number));
        numbersByOid.put(firstOid + number, number);
      }
      transaction.commit();
    }
    cluster.killServer(0);
    damageMirroredLeaf();

    assertThatThrownBy(cluster::start).hasMessageContaining("damaged");
    assertThat(
            TestCluster.runMember(
                ExitCode.CORRUPTION,
                "convert",
                "--config",
                cluster.getDirectory().getConfigFile(0),
                "--directory",
                directory.resolve("target"),
                "--servers",
                SuccessorClusterTest.findAddresses(3)))
        .contains("damaged");
    TestCluster.runMember(
        ExitCode.SUCCESS,
        "recover",
        "--config",
        cluster.getDirectory().getConfigFile(0),
        "--accept-data-loss");

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers());
        Transaction transaction = client.begin()) {
      numbersByOid.forEach(
          (oid, number) -> assertThat(transaction.load(oid)).isEqualTo(encodeValue(number)));
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, otherHandle, key));
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(isLost(client, DAMAGED_KEY + 1)).isTrue();
      assertThat(listInitialKeys().filter(key -> !isLost(client, key)))
          .hasSizeGreaterThan(180)
          .allMatch(key -> hasKey(client, handle, key) == (key > DAMAGED_KEY));
      checkMapCanBeCleared(client);
    }
  }

  @Test
  void restartsAfterACrashThatFollowsAWriteToTheCachedLeaf() throws IOException {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      assertThat(hasKey(client, handle, DAMAGED_KEY)).isTrue(); // The server caches the leaf.
      damageLeaf();
      putKeys(client.begin(), handle, IntStream.of(FIRST_KEY + 1, DAMAGED_KEY)).commit();
    }
    cluster.killServer(0);

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsAfterDamageBetweenWriteAndCrash(boolean runsRecovery) throws IOException {
    writeLeafAndKillServer();
    damageLeaf();
    if (runsRecovery) {
      Path configFile = cluster.getDirectory().getConfigFile(0);
      TestCluster.runMember(
          ExitCode.SUCCESS, "recover", "--config", configFile, "--accept-data-loss");
    }

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  /** A crash between the sync of the store and the write of the checkpoint leaves this state. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restartsAfterDamageInAStoreThatIsAheadOfTheCheckpoint(
      boolean mirrorIsAhead, boolean runsRecovery) throws IOException {
    cluster.stop();
    Path stateDirectory = cluster.getDataDirectory(0).resolve("state");
    Map<Path, byte[]> contentsByFile = readFiles(stateDirectory);
    if (!mirrorIsAhead) {
      contentsByFile.putAll(readFiles(stateDirectory.resolve("node-mirror")));
    }
    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      putKeys(client.begin(), handle, IntStream.of(FIRST_KEY + 1, DAMAGED_KEY + 1)).commit();
    }
    cluster.stop();
    for (Map.Entry<Path, byte[]> entry : contentsByFile.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }
    damageLeaf();
    if (runsRecovery) {
      Path configFile = cluster.getDirectory().getConfigFile(0);
      TestCluster.runMember(
          ExitCode.SUCCESS, "recover", "--config", configFile, "--accept-data-loss");
    }

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(hasKey(client, handle, DAMAGED_KEY + 1)).isTrue();
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  @Test
  void incrementalBackupReadsADamagedLeafFromTheMirror() throws IOException {
    runBackup();
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      MapHandle newMap = client.run(tx -> tx.createMap(256));
      putKeys(client.begin(), newMap, IntStream.of(DAMAGED_KEY)).commit();
    }
    cluster.stop();
    damageLeafInSegment(cluster.getDataDirectory(0).resolve("state/objects/00000002.segment"));
    cluster.start();

    runBackup();
  }

  @Test
  void firstBackupReadsADamagedLeafFromTheMirror() throws IOException {
    damageLeaf();

    runBackup();

    Path restored = directory.resolve("restored");
    TestCluster.runCommand(
        new RestoreCommand(),
        ExitCode.SUCCESS,
        "--input=" + directory.resolve("backup"),
        "--directory=" + restored);
    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  @Test
  void firstBackupFailsIfBothCopiesOfALeafAreDamaged() throws IOException {
    damageLeaf();
    damageMirroredLeaf();

    assertThat(
            TestCluster.runCommand(
                new BackupCommand(),
                ExitCode.CORRUPTION,
                "--servers=" + cluster.getServers(),
                "--output=" + directory.resolve("backup")))
        .contains("has a damaged current record");
  }

  private void runBackup() {
    TestCluster.runCommand(
        new BackupCommand(),
        ExitCode.SUCCESS,
        "--servers",
        cluster.getServers(),
        "--output",
        directory.resolve("backup"));
  }

  /** Releases 0.1 and 0.2 wrote no mirror. */
  @Test
  void startBuildsAMissingMirror() throws IOException {
    cluster.stop();
    FileTrees.deleteTree(cluster.getDataDirectory(0).resolve("state/node-mirror"));
    cluster.start();
    damageLeaf();
    writeLeafAndKillServer();

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  /**
   * The limit "Loss of every copy" of docs/consistency.md. The log has only the operations on keys,
   * which do not determine the leaf.
   */
  @Test
  void lossOfALeafAndItsCopyRefusesTheStartAndIsReportedAfterRecovery() throws IOException {
    writeLeafAndKillServer();
    damageLeaf();
    damageMirroredLeaf();

    assertThatThrownBy(cluster::start)
        .hasMessageContainingAll("needs a damaged node of a map", "member recover");
    Path configFile = cluster.getDirectory().getConfigFile(0);
    TestCluster.runMember(
        ExitCode.SUCCESS, "recover", "--config", configFile, "--accept-data-loss");

    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(hasKey(client, handle, FIRST_KEY + 1)).isTrue();
      assertThat(isLost(client, DAMAGED_KEY)).isTrue();
    }
  }

  @Test
  void runningServerBuildsTheMirrorForWhichItsStartLackedSpace() throws IOException {
    cluster.stop();
    Path mirrorDirectory = cluster.getDataDirectory(0).resolve("state/node-mirror");
    try (EmbeddedServer server = EmbeddedServer.start(cluster.getDirectory().path(), Map.of())) {
      server.setDiskFull(true);
      FileTrees.deleteTree(mirrorDirectory);
      server.restart();
      assertThat(mirrorDirectory).doesNotExist();

      server.setDiskFull(false);

      TestCluster.waitUntil(
          "the mirror is built",
          () -> !server.getServer().getReplica().getMirroredStore().lacksNodeMirror());
    }
    damageLeaf();
    try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
      assertThat(listInitialKeys()).allMatch(key -> hasKey(client, handle, key));
    }
  }

  private void writeLeafAndKillServer() {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      putKeys(client.begin(), handle, IntStream.of(FIRST_KEY + 1, DAMAGED_KEY)).commit();
    }
    cluster.killServer(0);
  }

  private static Map<Path, byte[]> readFiles(Path parentDirectory) throws IOException {
    Map<Path, byte[]> contentsByFile = new HashMap<>();
    for (Path path : Disk.SYSTEM.listDirectory(parentDirectory)) {
      if (Files.isRegularFile(path)) {
        contentsByFile.put(path, Files.readAllBytes(path));
      }
    }
    return contentsByFile;
  }

  private void checkMapCanBeCleared(TidemarkClient client) {
    Transaction transaction = client.begin();
    transaction.openMap(handle, NodeCache.NONE).clear();
    putKeys(transaction, handle, IntStream.of(DAMAGED_KEY)).commit();
    assertThat(hasKey(client, handle, DAMAGED_KEY)).isTrue();
  }

  private void damageLeaf() throws IOException {
    damageLeafInStore("state/objects");
  }

  private void damageMirroredLeaf() throws IOException {
    damageLeafInStore("state/node-mirror");
  }

  private void damageLeafInStore(String storePath) throws IOException {
    damageLeafInSegment(cluster.getDataDirectory(0).resolve(storePath).resolve("00000001.segment"));
  }

  private static void damageLeafInSegment(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    String value = new String(encodeValue(DAMAGED_KEY), StandardCharsets.ISO_8859_1);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(value)] ^= 1;
    Files.write(file, bytes);
  }

  private boolean isLost(TidemarkClient client, int key) {
    try {
      var _ = hasKey(client, handle, key);
      return false;
    } catch (RefusedException refusal) {
      assertThat(refusal).hasMessageContaining("DAMAGED_RECORD");
      return true;
    }
  }

  private static boolean hasKey(TidemarkClient client, MapHandle map, int key) {
    return client.read(
        (ReadTransaction transaction) ->
            transaction.openMap(map, NodeCache.NONE).findEntry(encodeKey(key)) != null);
  }

  private static Transaction putKeys(Transaction transaction, MapHandle map, IntStream keys) {
    MapWriter writer = transaction.openMap(map, NodeCache.NONE);
    keys.forEach(key -> writer.put(new TreeEntry(encodeKey(key), encodeValue(key), new long[0])));
    return transaction;
  }

  private Transaction removeKeys(Transaction transaction, IntStream keys) {
    MapWriter writer = transaction.openMap(handle, NodeCache.NONE);
    keys.forEach(key -> writer.remove(encodeKey(key)));
    return transaction;
  }

  private static IntStream listInitialKeys() {
    return IntStream.iterate(FIRST_KEY, key -> key < END_KEY, key -> key + 100);
  }

  private static byte[] encodeKey(int number) {
    return ("k" + number).getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] encodeValue(int number) {
    return ("value" + number).getBytes(StandardCharsets.UTF_8);
  }
}
