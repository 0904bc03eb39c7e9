package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class SmallHeapReplayTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private String heapOption = "-Xmx1g";

  @Test
  void memberCopiesTheStoreInsteadOfACommitThatExceedsItsHeap(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .serverCount(3)
            .setting("storage.min_free_space", "0")
            .jvmOptions(_ -> List.of(heapOption))
            .create()
            .start()) {
      cluster.stopServer(2);
      long savedTid = commitEntries(cluster);

      heapOption = "-Xmx256m";
      cluster.startServer(2);
      cluster.awaitServing(2);

      assertThat(cluster.findStatus(2).orElseThrow().lastTid()).isGreaterThanOrEqualTo(savedTid);
      assertThat(cluster.getLogFile(2)).content().contains("Installed the copy");
    }
  }

  private static long commitEntries(LocalCluster cluster) {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(cluster.getServers())
            .inMemoryCache()
            .cacheSizeBytes(16 << 20)
            .commitTimeout(TIMEOUT)
            .unavailableTimeout(TIMEOUT)
            .connect()) {
      client.run(
          (Transaction transaction) -> {
            MapHandle handle = transaction.createUncachedMap(65_536);
            MapWriter map = transaction.openMap(handle, NodeCache.NONE);
            for (int number = 0; number < 9000; number++) {
              byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
              map.put(new TreeEntry(key, new byte[10_000], new long[0]));
            }
          });
      return client.getLastTid();
    }
  }
}
