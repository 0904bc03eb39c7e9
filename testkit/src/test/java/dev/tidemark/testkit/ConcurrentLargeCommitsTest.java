package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.Reservation;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.tree.TreeEntry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers with the smallest heap get more of the largest requests at once than it holds (F1). */
@StartsProcesses
class ConcurrentLargeCommitsTest {
  private static final int MIB = 1 << 20;
  private static final int SERVER_COUNT = 3;
  private static final int KEY_COUNT = 300_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void everyRequestEndsAndNoServerExits() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .serverCount(SERVER_COUNT)
                .setting("storage.min_free_space", "0")
                .jvmOptions(_ -> List.of("-Xmx256m"))
                .create()
                .start();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      byte[] data = new byte[MIB / 2 + 1];
      new SplittableRandom(1).nextBytes(data);
      List<Callable<Long>> jobs = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        boolean twoPhase = index % 2 == 0;
        jobs.add(() -> commitObjects(cluster, data, twoPhase));
      }
      for (int index = 0; index < 3; index++) {
        jobs.add(() -> commitReservedKeys(cluster));
      }

      for (Future<Long> tid : threads.invokeAll(jobs)) {
        assertThat(tid.get()).isPositive();
      }
      for (int index = 0; index < SERVER_COUNT; index++) {
        assertThat(cluster.getLogFile(index)).content().doesNotContain("OutOfMemoryError");
      }
    }
  }

  /** Objects just above half a region of G1 take the most heap for their size. */
  private static long commitObjects(LocalCluster cluster, byte[] data, boolean twoPhase) {
    try (TidemarkClient client = connectClient(cluster);
        Transaction transaction = client.begin()) {
      transaction.setCacheAdmission(false);
      for (int count = 0; count < 84; count++) {
        transaction.create(data);
      }
      if (!twoPhase) {
        return transaction.commit();
      }
      transaction.vote();
      // A busy primary may hand over, and finish() reports an interrupted attempt as not saved.
      return transaction.finishWithRetry();
    }
  }

  private static long commitReservedKeys(LocalCluster cluster) {
    try (TidemarkClient client = connectClient(cluster)) {
      MapHandle map = client.run((Transaction transaction) -> transaction.createMap(4096));
      try (Transaction loser = client.begin()) {
        putKeys(loser, map, KEY_COUNT);
        client.run((Transaction transaction) -> putKeys(transaction, map, 1));
        assertThatThrownBy(loser::commit).isInstanceOf(ConflictException.class);
        try (Reservation reservation = client.reserve(loser).orElseThrow();
            Transaction attempt = reservation.begin()) {
          return putKeys(attempt, map, KEY_COUNT).commit();
        }
      }
    }
  }

  private static Transaction putKeys(Transaction transaction, MapHandle map, int keyCount) {
    MapWriter writer = transaction.openMap(map, NodeCache.NONE);
    for (int key = 0; key < keyCount; key++) {
      writer.put(TreeEntry.ofKey(ByteBuffer.allocate(48).putInt(key).array()));
    }
    return transaction;
  }

  private static TidemarkClient connectClient(LocalCluster cluster) {
    return TidemarkClient.builder()
        .servers(cluster.getServers())
        .inMemoryCache()
        .cacheSizeBytes(16 * MIB)
        .commitTimeout(TIMEOUT)
        .unavailableTimeout(TIMEOUT)
        .connect();
  }
}
