// Promise (own servers): a subscription delivers every change of its type, and does so before its
// position expires.
// Trigger: for 20 s, eight writers put 200 random keys of a cached map in each commit. They stop,
// and one article changes.
// The feed loads each changed node again for every batch that names it, at a snapshot that becomes
// ever older.
// Expected: the article is delivered within 60 idle seconds, three times as long as the load. Got:
// it is not.
// CONTROL=1 makes the map uncached, so that the changes do not name its nodes.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;
import dev.tidemark.tree.*;
import support.*;

record Article(int revision) {}

static final int WRITER_COUNT = 8;
static final int KEY_COUNT = 400_000;

void main() {
  runCase(
      () -> {
        Cluster cluster = Cluster.startCluster(1);
        ObjectDatabase database = ObjectDatabase.open(cluster.connectClient(), Article.class);
        Ref<Article> article =
            database.run(tx -> tx.getOrCreateRoot("article", Article.class, () -> new Article(0)));
        TidemarkClient client = database.getClient();
        MapHandle map =
            client.run(
                (Transaction transaction) ->
                    IS_CONTROL ? transaction.createUncachedMap(4096) : transaction.createMap(4096));
        for (int firstKey = 0; firstKey < KEY_COUNT; firstKey += 20_000) {
          putKeys(client, map, IntStream.range(firstKey, firstKey + 20_000).toArray());
        }
        AtomicInteger deliveredRevision = new AtomicInteger();
        Subscription subscription =
            ObjectDatabase.open(cluster.connectClient(), Article.class)
                .subscribe(
                    "search",
                    Article.class,
                    changes ->
                        changes.forEach(
                            change ->
                                deliveredRevision.set(change.value().orElseThrow().revision())));
        requireCondition(
            waitUntil(10, subscription::isDelivering), "the subscription did not start in 10 s");
        long startNanos = System.nanoTime();
        AtomicInteger commitCount = new AtomicInteger();
        try (ExecutorService writers = Executors.newCachedThreadPool()) {
          for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
            int residue = writerIndex;
            var _ =
                writers.submit(
                    () -> {
                      while (getElapsedSeconds(startNanos) < 20) {
                        putKeys(
                            client,
                            map,
                            ThreadLocalRandom.current()
                                .ints(200, 0, KEY_COUNT / WRITER_COUNT)
                                .map(key -> key * WRITER_COUNT + residue)
                                .toArray());
                        commitCount.incrementAndGet();
                      }
                    });
          }
        }
        database.execute(tx -> tx.set(article, new Article(1)));
        long changeNanos = System.nanoTime();
        boolean delivered = waitUntil(60, () -> deliveredRevision.get() == 1);
        reportVerdict(
            delivered,
            "a delivery within 60 idle seconds",
            String.format(
                Locale.ROOT,
                "%s after %.0f s, behind %s commits of the map",
                delivered ? "a delivery" : "none",
                getElapsedSeconds(changeNanos),
                commitCount.get()));
      });
}

void putKeys(TidemarkClient client, MapHandle map, int[] keys) {
  client.run(
      (Transaction transaction) -> {
        MapWriter writer = transaction.openMap(map, NodeCache.NONE);
        for (int key : keys) {
          writer.put(
              new TreeEntry(
                  ByteBuffer.allocate(4).putInt(key).array(),
                  UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8),
                  new long[0]));
        }
      });
}
