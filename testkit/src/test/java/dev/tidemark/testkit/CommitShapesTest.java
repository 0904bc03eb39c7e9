package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shrinks commits of many shapes until a server with the smallest heap admits them, and requires
 * that it then saves them. The property {@code tidemark.shapes.seed} selects other entry sizes.
 */
@StartsProcesses
class CommitShapesTest {
  private static final long SEED = Long.getLong("tidemark.shapes.seed", 1);
  private static final int MIB = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static long targetOid;

  private final SplittableRandom random = new SplittableRandom(SEED);

  @BeforeAll
  static void startServer() {
    cluster =
        LocalCluster.builder(directory)
            .serverCount(1)
            .setting("storage.min_free_space", "0")
            .jvmOptions(_ -> List.of("-Xmx256m"))
            .create()
            .start();
    client =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .inMemoryCache()
            .cacheSizeBytes(16 * MIB)
            .commitTimeout(TIMEOUT)
            .unavailableTimeout(TIMEOUT)
            .connect();
    targetOid = client.run((Transaction transaction) -> transaction.create(new byte[1]));
  }

  @AfterAll
  static void stopServer() {
    client.close();
    cluster.close();
  }

  @Test
  void smallObjects() {
    byte[] data = new byte[random.nextInt(16)];
    commitAtLimit(700_000, (transaction, _) -> transaction.create(data));
  }

  @Test
  void newCounters() {
    commitAtLimit(
        280_000,
        (transaction, _) ->
            transaction.openMap(transaction.createMap(256), NodeCache.NONE).add(new byte[0], 1));
  }

  @Test
  void longReferenceList() {
    long[] references = new long[32_000_000];
    Arrays.fill(references, targetOid);
    assertThat(findRefusal(1, (transaction, _) -> transaction.create(new byte[0], references)))
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 65_536})
  void putsIntoOneLeaf(int maxNodeBytes) {
    MapHandle map = createMap(maxNodeBytes);
    int keyBytes = maxNodeBytes == 256 ? random.nextInt(4, 33) : 4;
    commitAtLimit(
        28 * MIB / (keyBytes + 7),
        (transaction, index) ->
            transaction
                .openMap(map, NodeCache.NONE)
                .put(TreeEntry.ofKey(createKey(index, keyBytes))));
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 4096, 65_536})
  void putsThatSplitEveryLeaf(int maxNodeBytes) {
    // A bulk of puts fills leaves to three quarters.
    int entriesPerLeaf = 3 * random.nextInt(1, Math.min(maxNodeBytes / 128, 16) + 1);
    int entryBytes = maxNodeBytes * 3 / 4 / entriesPerLeaf;
    int leafCount = (maxNodeBytes == 256 ? 170 : 140) * MIB / (maxNodeBytes + 6 * entryBytes + 384);
    MapHandle map = createMap(maxNodeBytes);
    commitInBatches(
        leafCount * entriesPerLeaf,
        entriesPerLeaf * (4 * MIB / maxNodeBytes),
        (transaction, index) -> putEntry(transaction, map, 4 * index, entryBytes));
    commitInBatches(
        leafCount * entriesPerLeaf / 3,
        2 * MIB / entryBytes,
        (transaction, index) -> putEntry(transaction, map, 12 * index + 1, entryBytes));

    commitAtLimit(
        leafCount,
        (transaction, index) ->
            putEntry(transaction, map, 4 * entriesPerLeaf * index + 2, entryBytes));
  }

  private void putEntry(Transaction transaction, MapHandle map, int number, int entryBytes) {
    // An entry has a header of six bytes, and each of these references takes one.
    long[] references = new long[(entryBytes - 10) / 4];
    Arrays.fill(references, targetOid);
    byte[] value = new byte[entryBytes - 10 - references.length];
    random.nextBytes(value);
    transaction
        .openMap(map, NodeCache.NONE)
        .put(new TreeEntry(createKey(number, 4), value, references));
  }

  /** Starts with {@code excessiveCount} changes, which the server must refuse. */
  private static void commitAtLimit(int excessiveCount, ObjIntConsumer<Transaction> change) {
    int count = excessiveCount;
    for (String refusal; (refusal = findRefusal(count, change)) != null; ) {
      // The proposed heap has a margin of a seventh.
      int proposedHeapMib = Integer.parseInt(refusal.replaceAll(".*-Xmx(\\d+)m.*", "$1"));
      count = (int) (count * Math.min(0.98, 256.0 * 8 / 7 / proposedHeapMib));
    }
    assertThat(count)
        .as("admitted changes with seed %s", SEED)
        .isBetween(excessiveCount / 5, excessiveCount - 1);
  }

  private static void commitInBatches(
      int count, int batchCount, ObjIntConsumer<Transaction> change) {
    for (int start = 0; start < count; start += batchCount) {
      commitChanges(start, Math.min(count, start + batchCount), change);
    }
  }

  /** Returns the reason why the commit was refused, or null if it was saved. */
  private static String findRefusal(int count, ObjIntConsumer<Transaction> change) {
    try {
      commitChanges(0, count, change);
      return null;
    } catch (RefusedException refusal) {
      return refusal.getMessage();
    } finally {
      assertThat(cluster.getLogFile(0)).content().doesNotContain("OutOfMemoryError");
    }
  }

  private static void commitChanges(int start, int end, ObjIntConsumer<Transaction> change) {
    try (Transaction transaction = client.begin()) {
      transaction.setCacheAdmission(false);
      IntStream.range(start, end).forEach(index -> change.accept(transaction, index));
      transaction.commit();
    }
  }

  private static MapHandle createMap(int maxNodeBytes) {
    return client.run((Transaction transaction) -> transaction.createMap(maxNodeBytes));
  }

  /** The number comes last, so that the separators of leaves are as long as the keys. */
  private static byte[] createKey(int number, int keyBytes) {
    return ByteBuffer.allocate(keyBytes).putInt(keyBytes - Integer.BYTES, number).array();
  }
}
