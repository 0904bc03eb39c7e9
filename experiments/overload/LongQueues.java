import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testkit.LocalCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes long queues that are no overload, and prints the failures of each.
 *
 * <p>Arguments: DATA_DIRECTORY FIRST_PORT
 */
public final class LongQueues {
  private static final int OBJECT_COUNT = 200_000;
  private static final int COMMIT_OBJECT_COUNT = 5_000;
  private static final Map<String, Long> FAILURE_COUNTS = new ConcurrentHashMap<>();
  private static TidemarkClient client;
  private static long firstOid;

  public static void main(String[] arguments) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(Path.of(arguments[0]))
            .firstPort(Integer.parseInt(arguments[1]))
            .jvmOptions(_ -> List.of("-Xmx1g"))
            .create()
            .start()) {
      client =
          TidemarkClient.builder()
              .servers(cluster.getServers())
              .inMemoryCache()
              .cacheSizeBytes(4 << 20)
              .connect();
      populateDatabase();
      runLoad("warm-up", 200_000, 64, Duration.ZERO, LongQueues::readObjects);
      runLoad("burst of 200,000", 200_000, 200_000, Duration.ZERO, LongQueues::readObjects);
      runLoad("30,000 at a time", 400_000, 30_000, Duration.ZERO, LongQueues::readObjects);
      runLoad("bodies that block", 30_000, 30_000, Duration.ofNanos(300_000), LongQueues::block);
      runLoad("burst on one counter", 5_000, 5_000, Duration.ZERO, LongQueues::incrementCounter);
      runLoad("1,000 at a time on it", 10_000, 1_000, Duration.ZERO, LongQueues::incrementCounter);
      Thread outage = Thread.ofPlatform().start(() -> restartServers(cluster));
      runLoad("outage", 60_000, 60_000, Duration.ofNanos(300_000), LongQueues::readObjects);
      outage.join();
      client.close();
    }
  }

  private static void populateDatabase() {
    firstOid = client.allocateOids(OBJECT_COUNT);
    for (long oid = firstOid; oid < firstOid + OBJECT_COUNT; oid += COMMIT_OBJECT_COUNT) {
      long startOid = oid;
      client.run(
          (Transaction transaction) -> {
            for (int index = 0; index < COMMIT_OBJECT_COUNT; index++) {
              transaction.create(startOid + index, new byte[500]);
            }
          });
    }
  }

  /** Starts one virtual thread for each of {@code count} tasks, one in each {@code interval}. */
  private static void runLoad(
      String name, int count, int maxRunningCount, Duration interval, Runnable task) {
    long startNanos = System.nanoTime();
    Semaphore permits = new Semaphore(maxRunningCount);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < count; index++) {
        LockSupport.parkNanos(startNanos + index * interval.toNanos() - System.nanoTime());
        permits.acquireUninterruptibly();
        executor.execute(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                FAILURE_COUNTS.merge(e.toString().replaceAll("[0-9]+", "N"), 1L, Long::sum);
              } finally {
                permits.release();
              }
            });
      }
    }
    IO.println(name + ": " + (System.nanoTime() - startNanos) / 1_000_000 + " ms " + FAILURE_COUNTS);
    FAILURE_COUNTS.clear();
  }

  private static void readObjects() {
    client.read(LongQueues::loadObjects);
  }

  private static Void loadObjects(ReadTransaction transaction) {
    for (int count = 0; count < 3; count++) {
      transaction.load(firstOid + ThreadLocalRandom.current().nextInt(OBJECT_COUNT));
    }
    return null;
  }

  private static void block() {
    client.read(
        (ReadTransaction transaction) -> {
          loadObjects(transaction);
          LockSupport.parkNanos(Duration.ofSeconds(6).toNanos());
          loadObjects(transaction);
        });
  }

  private static void incrementCounter() {
    client.run(
        (Transaction transaction) -> {
          ByteBuffer data = ByteBuffer.wrap(transaction.load(firstOid));
          transaction.store(firstOid, data.putLong(0, data.getLong(0) + 1).array());
        });
  }

  private static void restartServers(LocalCluster cluster) {
    LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
    cluster.getServerIndexes().forEach(cluster::killServer);
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
    cluster.getServerIndexes().forEach(cluster::startServer);
  }
}
