// Uses its own servers. Promise: sites.md: in the two-site layout a commit waits for "its own
// site", and "no commit
// waits for a replica".
// Trigger: three voters and three read replicas, as in sites.md. The replicas' links carry 1 MiB/s
// each. Eight clients
// of the voters offer 100 commits of 20 KB a second.
// Expected: at least 80% of the commits that the same load saves while the links are fast.
// CONTROL=1 has two read replicas behind the same slow links.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

static final int CLIENT_COUNT = 8, INTERVAL_MILLIS = 80, OBJECT_BYTES = 20_000, LOAD_SECONDS = 20;

record LoadResult(int savedCount, int failedCount, long medianMillis, long maxMillis) {}

void main() {
  runCase(
      () -> {
        int replicaCount = "1".equals(System.getenv("CONTROL")) ? 2 : 3;
        Cluster cluster =
            Cluster.createCluster(3)
                .setJavaOptions("-Xmx512m -XX:ActiveProcessorCount=4")
                .startAllServers();
        List<LimitedLink> links = new ArrayList<>();
        for (int serverId = 3; serverId < 3 + replicaCount; serverId++) {
          cluster.addServer().requireSuccess();
          int port = Integer.parseInt(cluster.getAddresses(serverId).split(":", -1)[1]);
          String listenAddress = "127.0.0.1:" + (port + 10);
          links.add(new LimitedLink(port + 100, listenAddress, 1L << 30));
          cluster.launchServer(serverId, "--set", "network.peer_listen=" + listenAddress);
          cluster.requireReady(serverId);
        }
        LoadResult fast = runLoad(cluster);
        links.forEach(link -> link.setBytesPerSecond(1 << 20));
        LoadResult slow = runLoad(cluster);
        requireCondition(fast.savedCount() > 1200, "the host is too busy: " + fast);
        reportVerdict(
            slow.savedCount() >= 0.8 * fast.savedCount(),
            "about " + fast + " with slow links to " + replicaCount + " replicas too",
            slow);
      });
}

LoadResult runLoad(Cluster cluster) throws Exception {
  List<Long> latencies = Collections.synchronizedList(new ArrayList<>());
  AtomicInteger failedCount = new AtomicInteger();
  try (ExecutorService threads = Executors.newCachedThreadPool()) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      var _ =
          threads.submit(
              () -> {
                try (TidemarkClient client = cluster.connectClient(0, 1, 2)) {
                  for (long startNanos = System.nanoTime();
                      getElapsedSeconds(startNanos) < LOAD_SECONDS; ) {
                    long commitNanos = System.nanoTime();
                    try (Transaction transaction = client.begin()) {
                      transaction.create(createRandomBytes(OBJECT_BYTES));
                      transaction.commit();
                      latencies.add((System.nanoTime() - commitNanos) / 1_000_000);
                    } catch (TidemarkException failure) {
                      if (failedCount.incrementAndGet() == 1) {
                        System.out.println(failure);
                      }
                    }
                    Thread.sleep(
                        Math.max(
                            0, INTERVAL_MILLIS - (System.nanoTime() - commitNanos) / 1_000_000));
                  }
                }
                return null;
              });
    }
  }
  Collections.sort(latencies);
  return new LoadResult(
      latencies.size(),
      failedCount.get(),
      latencies.get(latencies.size() / 2),
      latencies.getLast());
}
