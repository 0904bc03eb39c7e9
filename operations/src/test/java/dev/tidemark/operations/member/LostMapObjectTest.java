package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every stored copy of one object of a map is damaged before a commit. No server may stop. */
@StartsProcesses
class LostMapObjectTest {
  private static final int VALUE_BYTES = 500;
  private static final int ENTRIES_PER_MEGABYTE = 2000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 1, 16", "3, 8, 3"})
  void bulkWritesOfARunMapAreRefused(int serverCount, int commitCount, int commitMegabytes)
      throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory).serverCount(serverCount).create()) {
      MapHandle map;
      try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
        Transaction transaction = client.begin();
        map = transaction.createUncachedMap(NodeLimits.DEFAULT_NODE_BYTES);
        transaction.openMap(map, NodeCache.NONE).storeAsRuns();
        putEntries(transaction, map, 0, 2 * ENTRIES_PER_MEGABYTE).commit();
        waitUntilApplied(cluster, client);
      }
      cluster.stop();
      damageFirstEntry();

      try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
        int entryCount = commitMegabytes * ENTRIES_PER_MEGABYTE;
        List<Transaction> transactions =
            IntStream.rangeClosed(1, commitCount)
                .mapToObj(index -> putEntries(client.begin(), map, index * entryCount, entryCount))
                .toList();
        List<CompletableFuture<Void>> commits =
            transactions.stream()
                .map(each -> CompletableFuture.runAsync(each::commit, Thread::startVirtualThread))
                .toList();

        for (CompletableFuture<Void> commit : commits) {
          assertThat(commit.handle((_, failure) -> failure).join())
              .cause()
              .isInstanceOf(RefusedException.class)
              .hasMessageContaining("DAMAGED_RECORD");
        }
        client.run(
            (Transaction transaction) -> {
              var _ = transaction.create(new byte[1]);
            });
        waitUntilApplied(cluster, client);
      }
    }
  }

  @Test
  void standbysRepairALeafFromThePrimarysNodeCache() throws IOException {
    try (LocalCluster cluster = TestCluster.configure(directory).create()) {
      MapHandle map;
      try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
        Transaction transaction = client.begin();
        map = transaction.createUncachedMap(NodeLimits.DEFAULT_NODE_BYTES);
        putEntries(transaction, map, 0, 100).commit();
        waitUntilApplied(cluster, client);
      }
      cluster.stop();

      try (TidemarkClient client = CheckedLoad.connect(cluster.start().getServers())) {
        // The validation reads the leaf on the primary alone.
        try (Transaction transaction = putEntries(client.begin(), map, 1, 1)) {
          transaction.vote();
        }
        damageFirstEntry();
        putEntries(client.begin(), map, 1, 1).commit();

        waitUntilApplied(cluster, client);
      }
    }
  }

  private static void waitUntilApplied(LocalCluster cluster, TidemarkClient client) {
    long tid = client.getLastTid();
    for (int index : cluster.getServerIndexes()) {
      TestCluster.waitUntil(
          "every server has applied the commit",
          () -> cluster.findStatus(index).filter(status -> status.lastTid() >= tid).isPresent());
    }
  }

  private void damageFirstEntry() throws IOException {
    String pattern = new String(createValue(0), 100, 32, StandardCharsets.ISO_8859_1);
    for (Path file : FileTrees.listFiles(directory)) {
      if (file.toString().contains("/state/") && file.toString().endsWith(".segment")) {
        int offset = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(pattern);
        if (offset >= 0) {
          try (RandomAccessFile segment = new RandomAccessFile(file.toFile(), "rw")) {
            segment.seek(offset);
            segment.write(new byte[pattern.length()]);
          }
        }
      }
    }
  }

  private static Transaction putEntries(
      Transaction transaction, MapHandle map, int firstNumber, int count) {
    MapWriter writer = transaction.openMap(map, NodeCache.NONE);
    for (int number = firstNumber; number < firstNumber + count; number++) {
      writer.put(new TreeEntry(encodeKey(number), createValue(number), new long[0]));
    }
    return transaction;
  }

  private static byte[] encodeKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static byte[] createValue(int number) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(number).nextBytes(value);
    return value;
  }
}
