package support;

import module java.base;

import dev.tidemark.client.*;

/**
 * Reads the objects [firstOid, firstOid + objectCount) for 20 s. Exits with 1 after a cache reset
 * or a failure.
 */
public final class SmallObjectReader {
  public static void main(String[] arguments) throws Exception {
    long firstOid = Long.parseLong(arguments[0]);
    int objectCount = Integer.parseInt(arguments[1]);
    TidemarkClient client =
        TidemarkClient.builder()
            .servers(System.getenv("TIDEMARK_SERVERS"))
            .inMemoryCache()
            .cacheSizeBytes(64 << 20)
            .connect();
    int failureCount = 0;
    for (long endNanos = System.nanoTime() + 20_000_000_000L; System.nanoTime() < endNanos; ) {
      try (ReadTransaction transaction = client.beginRead()) {
        for (int index = 0; index < 10; index++) {
          transaction.load(firstOid + ThreadLocalRandom.current().nextInt(objectCount));
          Thread.sleep(1);
        }
      } catch (TidemarkException | OutOfMemoryError _) {
        failureCount++;
      }
    }
    ClientStatistics statistics = client.getStatistics();
    System.out.printf(
        "RESULT %s cache resets, %s reconnections and %s failed transactions in 20 s%n",
        statistics.cacheResetCount(), statistics.reconnectionCount(), failureCount);
    System.exit(statistics.cacheResetCount() + failureCount == 0 ? 0 : 1);
  }
}
