// Promise: flow control bounds what a message waits behind, and popular objects need no setting
// and have bounded costs. A cache hit needs no request.
// Trigger: a client on a link of 100 KiB a second reads only cached objects, more than 20,000 a
// second, for 40 s.
// Expected: a commit of 100 bytes is then saved within 5 s.
// Got: it throws UnavailableException after 15 s. The reports of those reads take 160 KiB a second,
// and are queued
// without a limit in the bulk lane, where the vote waits behind all of them. The queue grows as
// long as the reads last.
// CONTROL=1 makes the same reads with setCacheAdmission(false), which sends no reports.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;
import support.LimitedLink;

public class ReadReportsBlockCommitsOnSlowLink {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int OBJECT_COUNT = 100;
  static final int READ_SECONDS = 40;
  static final int MAX_COMMIT_SECONDS = 5;
  static final String EXPECTED =
      "a commit of 100 bytes to be saved within " + MAX_COMMIT_SECONDS + " s";

  public static void main(String[] arguments) {
    runCase(ReadReportsBlockCommitsOnSlowLink::runScenario);
  }

  static void runScenario() throws Exception {
    LimitedLink link =
        new LimitedLink(
            Integer.parseInt(System.getenv("FREE_PORT")),
            System.getenv("TIDEMARK_SERVERS"),
            100 << 10);
    TidemarkClient client =
        TidemarkClient.builder()
            .servers(link.getAddress())
            .inMemoryCache()
            .cacheSizeBytes(1 << 20)
            .connect();
    long firstOid = client.allocateOids(OBJECT_COUNT);
    client.run(
        (Transaction transaction) -> {
          LongStream.range(0, OBJECT_COUNT)
              .forEach(index -> transaction.create(firstOid + index, new byte[100]));
        });
    Thread.ofPlatform().daemon().start(() -> readContinuously(client, firstOid));
    Thread.sleep(READ_SECONDS * 1000L);

    long startNanos = System.nanoTime();
    String outcome = "saved";
    try (Transaction transaction = client.begin()) {
      transaction.store(firstOid, new byte[100]).commit();
    } catch (TidemarkException failure) {
      outcome = failure.getClass().getSimpleName();
    }
    double elapsedSeconds = getElapsedSeconds(startNanos);
    reportVerdict(
        outcome.equals("saved") && elapsedSeconds <= MAX_COMMIT_SECONDS,
        EXPECTED,
        String.format(
            Locale.ROOT,
            "%s after %.1f s; the client had %s misses and sent %s KiB",
            outcome,
            elapsedSeconds,
            client.getStatistics().missCount(),
            link.getSentBytes() >> 10));
  }

  static void readContinuously(TidemarkClient client, long firstOid) {
    while (true) {
      client.read(
          (ReadTransaction transaction) -> {
            transaction.setCacheAdmission(!IS_CONTROL);
            LongStream.range(0, OBJECT_COUNT).forEach(index -> transaction.load(firstOid + index));
          });
      LockSupport.parkNanos(1_000_000);
    }
  }
}
