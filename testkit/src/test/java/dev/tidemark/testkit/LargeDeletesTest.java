package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The primary reads the objects that a vote replaces, although their size is not in its cost. */
@StartsProcesses
class LargeDeletesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final byte[] TYPED_OBJECT_PREFIX = HexFormat.of().parseHex("d9d9f78301");

  @Test
  void concurrentDeletesOfLargeObjectsFitTheSmallestHeap(@TempDir Path directory)
      throws InterruptedException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .serverCount(1)
                .setting("storage.min_free_space", "0")
                .jvmOptions(_ -> List.of("-Xmx256m"))
                .create()
                .start();
        TidemarkClient client =
            TidemarkClient.builder()
                .servers(cluster.getServers())
                .inMemoryCache()
                .cacheSizeBytes(16 << 20)
                .commitTimeout(TIMEOUT)
                .unavailableTimeout(TIMEOUT)
                .connect();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      byte[] data = new byte[32 << 20];
      List<Callable<Long>> commits = new ArrayList<>();
      client.run((Transaction transaction) -> transaction.store(0, TYPED_OBJECT_PREFIX));
      for (int count = 0; count < 32; count++) {
        long oid = client.run((Transaction transaction) -> transaction.create(data));
        commits.add(client.begin().delete(oid)::commit);
      }

      var results = executor.invokeAll(commits);

      assertThat(cluster.getLogFile(0)).content().doesNotContain("OutOfMemoryError");
      assertThat(results).allSatisfy(result -> assertThat(result.get()).isPositive());
    }
  }
}
