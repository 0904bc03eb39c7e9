// Uses its own servers. Promise: a returning client keeps its cache and resumes, at a cost
// that follows what it missed.
// Trigger: a client restarts with its cache directory, and its change summary needs longer than
// unavailableTimeout.
// Here that is 1.2 MB at 64 KiB a second. Many clients that return together to a busy server have
// the same effect.
// Expected: connect(), with the default timeouts, succeeds within 6 calls, in which 3.7 MB can
// arrive.
// Got: every connect() throws after 10 s although the summary is arriving, and the next starts it
// from its first byte.
// CONTROL=1 deletes the cache directory before the restart, on the same link.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;
import support.Cluster;
import support.LimitedLink;

public class LongSummaryNeverLetsClientConnect {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int COMMIT_COUNT = 60;
  static final int OBJECTS_PER_COMMIT = 10_000;
  static final int OID_SPACING = 16;
  static final int MAX_ATTEMPT_COUNT = 6;
  static final String EXPECTED =
      "a restarted client to connect within " + MAX_ATTEMPT_COUNT + " calls of connect()";

  public static void main(String[] arguments) {
    runCase(LongSummaryNeverLetsClientConnect::runScenario);
  }

  static void runScenario() throws Exception {
    Cluster cluster = Cluster.startCluster(1);
    String servers = cluster.getAddresses();
    Path cacheDirectory = SCRATCH_DIRECTORY.resolve("cache");
    TidemarkClientBuilder builder =
        TidemarkClient.builder().cacheDirectory(cacheDirectory).cacheSizeBytes(1 << 20);
    long cachedOid;
    try (TidemarkClient client = builder.servers(servers).connect()) {
      cachedOid = client.run((Transaction transaction) -> transaction.create(new byte[100]));
    }
    Thread.sleep(
        5000); // The missed commits start in a later interval of summaries than the cache's
    // position.
    writeScatteredObjects(servers);
    // As after a long absence, the missed changes are no longer in the server's memory.
    cluster.stopServers(0);
    cluster.startServers(0);
    if (IS_CONTROL) {
      support.Reproduction.deleteTree(cacheDirectory);
    }
    LimitedLink link =
        new LimitedLink(Integer.parseInt(System.getenv("FREE_PORT")) + 10, servers, 64 << 10);
    List<Long> receivedKibibytes = new ArrayList<>();
    while (receivedKibibytes.size() < MAX_ATTEMPT_COUNT) {
      long previousBytes = link.getDeliveredBytes();
      try (TidemarkClient client = builder.servers(link.getAddress()).connect()) {
        client.read((ReadTransaction transaction) -> transaction.load(cachedOid));
        reportVerdict(true, EXPECTED, "a connection in call " + (receivedKibibytes.size() + 1));
      } catch (UnavailableException failure) {
        System.out.println(failure);
        receivedKibibytes.add((link.getDeliveredBytes() - previousBytes) >> 10);
      }
    }
    reportVerdict(
        false,
        EXPECTED,
        "UnavailableException from each, after receiving " + receivedKibibytes + " KiB");
  }

  /**
   * Writes each object twice, so that the exact records are large enough for a summary to replace
   * them.
   */
  static void writeScatteredObjects(String servers) throws InterruptedException {
    try (TidemarkClient writer =
        TidemarkClient.builder().servers(servers).inMemoryCache().connect()) {
      for (int commitIndex = 0; commitIndex < COMMIT_COUNT; commitIndex++) {
        long firstOid = writer.allocateOids(OBJECTS_PER_COMMIT * OID_SPACING);
        for (int writeIndex = 0; writeIndex < 2; writeIndex++) {
          try (Transaction transaction = writer.begin()) {
            transaction.setCacheAdmission(false);
            for (long index = 0; index < OBJECTS_PER_COMMIT; index++) {
              if (writeIndex == 0) {
                transaction.create(firstOid + index * OID_SPACING, new byte[1]);
              } else {
                transaction.store(firstOid + index * OID_SPACING, new byte[1]);
              }
            }
            transaction.commit();
          }
        }
      }
      // A summary is built once its interval of TIDs has ended.
      for (int index = 0; index < 12; index++) {
        Thread.sleep(1000);
        writer.run((Transaction transaction) -> transaction.create(new byte[1]));
      }
    }
  }
}
