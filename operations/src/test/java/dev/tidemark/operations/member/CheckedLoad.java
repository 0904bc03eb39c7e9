package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Clients that increment counters, each padded to 16 KiB, and remember every acknowledged
 * increment. Any exception that reaches a caller counts as a failed transaction.
 */
final class CheckedLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 3;
  private static final int COUNTER_COUNT = 8;
  private static final int OBJECT_BYTES = 16 << 10;

  private final long[] oids;
  private final AtomicLong commitCount = new AtomicLong();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopping;

  CheckedLoad(String servers) {
    try (TidemarkClient client = connect(servers)) {
      oids =
          client.run(
              (Transaction transaction) -> {
                return IntStream.range(0, COUNTER_COUNT)
                    .mapToLong(_ -> transaction.create(encodeCounter(0)))
                    .toArray();
              });
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      List<String> addresses = new ArrayList<>(List.of(servers.split(",", -1)));
      Collections.rotate(addresses, index);
      TidemarkClient client = connect(String.join(",", addresses));
      threads.add(Thread.ofPlatform().daemon().start(() -> incrementCounters(client)));
    }
  }

  static TidemarkClient connect(String servers) {
    return TidemarkClient.builder()
        .servers(servers)
        .inMemoryCache()
        .cacheSizeBytes(8 << 20)
        .connect();
  }

  long[] getOids() {
    return oids;
  }

  void waitForCommits(int count) {
    long target = commitCount.get() + count;
    TestCluster.waitUntil(
        count + " more commits", () -> commitCount.get() >= target || !failures.isEmpty());
    assertThat(failures).isEmpty();
  }

  /** Stops the load, and checks that the server at {@code address} has exactly its increments. */
  void checkServer(String address) {
    close();
    assertThat(failures).isEmpty();
    try (ControlClient server = ControlClient.connect(address, Duration.ofSeconds(20));
        TidemarkClient client = connect(address);
        Transaction latest = client.beginLatest()) {
      long tid = latest.getSnapshotTid();
      TestCluster.waitUntil(
          "TID " + tid + " is applied", () -> ServerStatus.fetch(server).lastTid() >= tid);
      assertThat(
              server.call(new Load(tid, oids), Loaded.class).versions().stream()
                  .mapToLong(
                      version -> ByteBuffer.wrap(Envelope.getData(version.envelope())).getLong())
                  .sum())
          .isEqualTo(commitCount.get());
    }
  }

  @Override
  public void close() {
    stopping = true;
    TestCluster.waitUntil("the clients stop", () -> threads.stream().noneMatch(Thread::isAlive));
  }

  private void incrementCounters(TidemarkClient client) {
    SplittableRandom random = new SplittableRandom();
    try (client) {
      while (!stopping) {
        long oid = oids[random.nextInt(oids.length)];
        client.run(
            (Transaction transaction) -> {
              transaction.store(
                  oid, encodeCounter(ByteBuffer.wrap(transaction.load(oid)).getLong() + 1));
            });
        commitCount.incrementAndGet();
        Thread.sleep(10);
      }
    } catch (RuntimeException | InterruptedException failure) {
      failures.add(failure);
    }
  }

  private static byte[] encodeCounter(long value) {
    byte[] bytes = new byte[OBJECT_BYTES];
    new SplittableRandom().nextBytes(bytes);
    return ByteBuffer.wrap(bytes).putLong(value).array();
  }
}
