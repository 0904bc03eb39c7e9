// Promise (own servers): deleteAll "deletes every member that matches throughout the call". It need
// not delete later ones.
// Trigger: two writers keep inserting matching members, 500 in each transaction, while deleteAll
// runs on 1,000 members.
// Expected: the call returns within 40 s. Got: it deletes the new members too, and returns only
// after the writers stop.
// CONTROL=1 lets the writers insert members that do not match.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;
import support.*;

record Article(String section) {}

static final Index<Article, String, Void> BY_SECTION =
    Index.declareNonUnique("bySection", Article.class, String.class, Article::section);

void main() {
  runCase(
      () -> {
        Cluster cluster = Cluster.startCluster(1);
        ObjectDatabase database = ObjectDatabase.open(cluster.connectClient(), Article.class);
        IndexedCollection<Article> articles =
            database.openCollection("articles", Article.class, BY_SECTION);
        articles.insertAll(Stream.generate(() -> new Article("archive")).limit(1000));
        for (int writerIndex = 0; writerIndex < 2; writerIndex++) {
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    while (true) {
                      database.execute(
                          tx ->
                              IntStream.range(0, 500)
                                  .forEach(
                                      _ ->
                                          articles.insert(
                                              tx, new Article(IS_CONTROL ? "news" : "archive"))));
                      LockSupport.parkNanos(10_000_000);
                    }
                  });
        }
        Thread.sleep(500);
        AtomicReference<JobProgress> progress = new AtomicReference<>();
        CompletableFuture<Long> deletion =
            CompletableFuture.supplyAsync(
                () ->
                    database
                        .read(tx -> articles.select(tx, BY_SECTION).equalTo("archive"))
                        .deleteAll(progress::set));
        boolean returned = waitUntil(40, deletion::isDone);
        reportVerdict(
            returned,
            "a return within 40 s",
            returned ? deletion.join() + " deletions" : "none; " + progress);
      });
}
