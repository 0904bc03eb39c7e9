// Promise: a client's flood, with any number of threads, delays mainly itself, and others wait for
// about one of its
// commits; a reservation delays only the writers of its objects.
// Trigger (own servers): one server with -Xmx1g. Six clients run transactions that check 6,000
// unchanged objects and
// update one shared object, first with one thread each, and then with 90. A seventh client updates
// an object of its own.
// Cause: the locks of about 100 waiting reservations fill the spool's heap, beyond the half that
// small commits may use.
// LockStorage.storeLocks refuses each further one with OVERLOADED, but only after it was written to
// a file and decoded,
// and its client resends it within 100 ms. Spool.createFile is serial, so the resent requests
// occupy all load threads,
// and the lock holder's vote and every small commit wait behind them for files of their own.
// Expected: with 90 threads, both kinds of commits keep at least a tenth of their rates. Got: about
// 1% to 3%.
// CONTROL=1 raises the threads to 6, whose reservations fit the spool.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

static final int CHECKED_COUNT = 6_000;

static void startLoop(
    TidemarkClient client, TransactionAction<Transaction> body, LongAdder savedCount) {
  Thread.ofPlatform()
      .daemon()
      .start(
          () -> {
            while (true) {
              try {
                client.run(body);
                savedCount.increment();
              } catch (TidemarkException _) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
              }
            }
          });
}

/** Returns the increase of each counter in 10 s, which start after settleSeconds. */
static long[] countCommits(int settleSeconds, LongAdder... counters) throws InterruptedException {
  Thread.sleep(Duration.ofSeconds(settleSeconds));
  Stream.of(counters).forEach(LongAdder::reset);
  Thread.sleep(Duration.ofSeconds(10));
  return Stream.of(counters).mapToLong(LongAdder::sum).toArray();
}

void main() {
  runCase(
      () -> {
        int threadsPerClient = "1".equals(System.getenv("CONTROL")) ? 6 : 90;
        Cluster cluster = Cluster.startCluster(1);
        long sharedOid = cluster.createObject("shared");
        long unrelatedOid = cluster.createObject("unrelated");
        TidemarkClient unrelatedClient = cluster.connectClient();
        long firstOid = unrelatedClient.allocateOids(CHECKED_COUNT);
        Transaction creation = unrelatedClient.begin();
        LongStream.range(firstOid, firstOid + CHECKED_COUNT)
            .forEach(oid -> creation.create(oid, new byte[8]));
        long creationTid = creation.commit();

        TransactionAction<Transaction> contendedUpdate =
            transaction -> {
              LongStream.range(firstOid, firstOid + CHECKED_COUNT)
                  .forEach(oid -> transaction.checkCurrent(oid, creationTid));
              transaction.store(sharedOid, createRandomBytes(8));
            };
        LongAdder contendedCount = new LongAdder();
        LongAdder unrelatedCount = new LongAdder();
        List<TidemarkClient> clients = Stream.generate(cluster::connectClient).limit(6).toList();
        startLoop(
            unrelatedClient,
            transaction -> transaction.store(unrelatedOid, createRandomBytes(8)),
            unrelatedCount);
        clients.forEach(client -> startLoop(client, contendedUpdate, contendedCount));
        long[] baseline = countCommits(3, contendedCount, unrelatedCount);
        requireCondition(
            baseline[0] >= 50 && baseline[1] >= 50,
            "too few commits: " + Arrays.toString(baseline));

        for (int threadIndex = 1; threadIndex < threadsPerClient; threadIndex++) {
          clients.forEach(client -> startLoop(client, contendedUpdate, contendedCount));
        }
        long[] flooded = countCommits(8, contendedCount, unrelatedCount);
        reportVerdict(
            10 * flooded[0] >= baseline[0] && 10 * flooded[1] >= baseline[1],
            "at least a tenth of %s contended and %s unrelated commits in 10 s"
                .formatted(baseline[0], baseline[1]),
            "%s and %s with %s threads for each client"
                .formatted(flooded[0], flooded[1], threadsPerClient));
      });
}
