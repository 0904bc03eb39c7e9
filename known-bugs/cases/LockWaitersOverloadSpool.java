// Promise: "Waiting for one long transaction does not count" as overload (client.md: Batch jobs and
// overload), and
// a vote delays only the writers of its objects.
// Trigger (own servers): one server with -Xmx1g. A two-phase transaction holds one object of 11 KB
// for about 8 s, and 600
// threads of 100 clients wait to update it. Another client meanwhile commits an unrelated object of
// 60 KB.
// Cause: the waiting votes keep their heap in the spool. RequestReceiver.receiveMessage sheds each
// request that no
// longer fits there once 8 clients hold some of it (Spool.countCongestedOwners), whatever they wait
// for.
// Expected: the idle server saves every unrelated commit. Got: they fail with QUEUE_TIMEOUT, "The
// cluster is overloaded".
// CONTROL=1 has 100 waiting threads.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

void main() {
  runCase(
      () -> {
        int threadsPerClient = "1".equals(System.getenv("CONTROL")) ? 1 : 6;
        Cluster cluster = Cluster.startCluster(1);
        long contendedOid = cluster.createObject(createRandomBytes(11_000));
        List<TidemarkClient> clients =
            Stream.generate(
                    () ->
                        TidemarkClient.builder()
                            .servers(cluster.getAddresses())
                            .inMemoryCache()
                            .cacheSizeBytes(4 << 20)
                            .connect())
                .limit(100)
                .toList();
        TidemarkClient unrelatedClient = cluster.connectClient();
        Transaction holder =
            cluster.connectClient().begin().store(contendedOid, createRandomBytes(11_000));
        holder.vote();

        LongAdder refusedWaiterCount = new LongAdder();
        for (int threadIndex = 0; threadIndex < threadsPerClient; threadIndex++) {
          for (TidemarkClient client : clients) {
            Thread.ofVirtual()
                .start(
                    () -> {
                      try {
                        client.run(
                            (Transaction transaction) ->
                                transaction.store(contendedOid, createRandomBytes(11_000)));
                      } catch (TidemarkException _) {
                        refusedWaiterCount.increment();
                      }
                    });
            Thread.sleep(2);
          }
        }
        int savedCount = 0;
        List<TidemarkException> failures = new ArrayList<>();
        for (long startNanos = System.nanoTime();
            getElapsedSeconds(startNanos) < 6;
            Thread.sleep(100)) {
          try {
            unrelatedClient.run(
                (Transaction transaction) -> transaction.create(createRandomBytes(60_000)));
            savedCount++;
          } catch (UnavailableException failure) {
            failures.add(failure);
          }
        }
        long refusedCount = refusedWaiterCount.sum();
        holder.finish();
        reportVerdict(
            failures.isEmpty(),
            "every unrelated commit to be saved",
            "%s saved and %s failed, and %s refused waiters%s"
                .formatted(
                    savedCount,
                    failures.size(),
                    refusedCount,
                    failures.isEmpty() ? "" : "; " + failures.getFirst()));
      });
}
