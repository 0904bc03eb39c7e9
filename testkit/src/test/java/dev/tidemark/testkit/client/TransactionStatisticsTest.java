package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.client.metrics.ClientMetrics;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransactionStatisticsTest {
  private static final int OBJECT_BYTES = 1000;

  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient writer = server.createClientBuilder().connect();
  private final long oid = writer.run(tx -> tx.create(createData(0)));
  private final TidemarkClient client = server.createClientBuilder().connect();

  @AfterEach
  void stopServer() {
    client.close();
    writer.close();
    server.close();
  }

  @Test
  void countsAMissThenAHitThenTheCommit() {
    Transaction transaction = client.beginLatest();
    transaction.load(oid);
    transaction.load(oid);
    TransactionStatistics reads = transaction.getStatistics();
    assertThat(List.of(reads.hitCount(), reads.missCount(), reads.roundTripCount()))
        .containsOnly(1L);
    assertThat(reads.receivedBytes()).isBetween((long) OBJECT_BYTES, OBJECT_BYTES + 100L);
    assertThat(reads.commitWait()).isZero();

    transaction.store(oid, createData(1)).commit();
    TransactionStatistics total = transaction.getStatistics();
    assertThat(total.roundTripCount()).isEqualTo(2);
    assertThat(total.sentBytes()).isBetween((long) OBJECT_BYTES, OBJECT_BYTES + 100L);
    assertThat(total.commitWait()).isPositive();
    assertThat(total.elapsed())
        .isGreaterThanOrEqualTo(
            total.loadWait().plus(total.commitWait()).plus(total.snapshotWait()));

    try (ReadTransaction cached = client.beginRead()) {
      cached.load(oid);
      assertThat(cached.getStatistics().roundTripCount()).isZero();
      assertThat(cached.getStatistics().loadWait()).isZero();
    }
  }

  @Test
  void slowRunIsLoggedOnceWithAllItsAttempts() {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    AtomicInteger attemptCount = new AtomicInteger();
    try (TidemarkClient logging =
        server.createClientBuilder().slowTransactionThreshold(Duration.ofNanos(1)).connect()) {
      System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
      logging.run(
          tx -> {
            tx.setLabel("edit\nform").store(oid, tx.load(oid));
            assertThat(tx.getStatistics().retryCount()).isEqualTo(attemptCount.get());
            if (attemptCount.getAndIncrement() == 0) {
              writer.run(other -> other.setLabel("edit").store(oid, createData(2)));
            }
          });
    } finally {
      System.setErr(standardError);
    }
    assertThat(
            log.toString(StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.contains("Slow transaction")))
        .singleElement()
        .asString()
        .contains(
            "'edit\\u000aform'",
            "TransactionStatisticsTest.java:",
            "1 retries",
            "object " + oid + " changed");
  }

  @Test
  void timersCountCommitsAndSurviveAFailingListener() {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    client.addWaitListener(
        (_, _) -> {
          throw new IllegalStateException("The listener fails");
        });
    new ClientMetrics(client).bindTo(registry);
    client.run(tx -> tx.store(oid, tx.load(oid)));
    client.run(tx -> tx.load(oid));
    assertThat(registry.get("tidemark.client.commit.duration").timer().count()).isEqualTo(1);
  }

  @Test
  void conflictHasTheKeyThatWasWrittenOrChecked() {
    MapHandle handle = writer.run(tx -> tx.createMap(4096));
    try (Transaction overwriter = client.beginLatest();
        Transaction checker = client.beginLatest()) {
      overwriter
          .openMap(handle, NodeCache.NONE)
          .put(new TreeEntry(new byte[] {1}, new byte[1], new long[0]));
      overwriter
          .openMap(handle, NodeCache.NONE)
          .put(new TreeEntry(new byte[] {7}, new byte[1], new long[0]));
      checker.openMap(handle, NodeCache.NONE).checkCurrent(new KeyInterval(new byte[] {5}, null));
      checker.create(new byte[1]);
      writer.run(
          tx -> {
            tx.openMap(handle, NodeCache.NONE)
                .put(new TreeEntry(new byte[] {2}, new byte[1], new long[0]));
            tx.openMap(handle, NodeCache.NONE)
                .put(new TreeEntry(new byte[] {7}, new byte[1], new long[0]));
          });
      for (Transaction loser : List.of(overwriter, checker)) {
        assertThatThrownBy(loser::commit)
            .hasMessageContaining("(key 0x07)")
            .isInstanceOfSatisfying(
                ConflictException.class,
                conflict ->
                    assertThat(conflict.findKey(handle.rootOid())).contains(new byte[] {7}));
      }
    }
  }

  private static byte[] createData(int seed) {
    byte[] data = new byte[OBJECT_BYTES];
    new Random(seed).nextBytes(data);
    return data;
  }
}
