// Bug 910; docs/queries.md: "A server evaluates these in one round trip", "A query intersects at
// most 32 keys and
// queries", and its time "grows with the size of its result and the depth of its indexes". The
// exceptions name
// intersected prefixes and ranges, but not withAnyKey.
// Trigger: a collection of 100 members, and an intersection of 16 queries, each withAnyKey of 200
// keys.
// Expected: 10 results or a refusal within 30 s. Got: neither; the client runs one request for each
// of 4^16
// combinations of parts, and no timeout applies.
// CONTROL=1 gives each query 60 keys.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;

@StoredType(name = "Article")
record Article(List<String> tags) {}

static final Index<Article, String, Void> BY_TAG =
    Index.declareMultiValued("byTag", Article.class, String.class, Article::tags);

void main() {
  runCase(
      () -> {
        TidemarkClient client =
            TidemarkClient.builder()
                .servers(System.getenv("TIDEMARK_SERVERS"))
                .inMemoryCache()
                .cacheSizeBytes(16 << 20)
                .connect();
        ObjectDatabase database = ObjectDatabase.open(client, Article.class);
        IndexedCollection<Article> articles =
            database.openCollection("articles", Article.class, BY_TAG);
        articles.insertAll(
            IntStream.range(0, 100)
                .mapToObj(
                    number ->
                        new Article(
                            IntStream.range(0, 16)
                                .mapToObj(facet -> facet + ":" + number % 50)
                                .toList())));

        long startNanos = System.nanoTime();
        FutureTask<Integer> search =
            new FutureTask<>(
                () ->
                    database.read(
                        snapshot -> {
                          IndexQuery<Article, String, Void> query =
                              articles.select(snapshot, BY_TAG).withAnyKey(listKeys(0));
                          for (int facet = 1; facet < 16; facet++) {
                            query =
                                query.intersect(
                                    articles.select(snapshot, BY_TAG).withAnyKey(listKeys(facet)));
                          }
                          return query.limit(10).listMembers().size();
                        }));
        Thread.ofPlatform().daemon().start(search);
        String expected = "10 results or a refusal within 30 s";
        try {
          int resultCount = search.get(30, TimeUnit.SECONDS);
          reportVerdict(
              resultCount == 10,
              expected,
              String.format(
                  Locale.ROOT,
                  "%s results after %.1f s",
                  resultCount,
                  getElapsedSeconds(startNanos)));
        } catch (ExecutionException failure) {
          reportVerdict(
              failure.getCause() instanceof IllegalArgumentException, expected, failure.getCause());
        } catch (TimeoutException _) {
          reportVerdict(
              false, expected, "a query that is still running; " + client.getStatistics());
        }
      });
}

List<String> listKeys(int facet) {
  return IntStream.range(0, IS_CONTROL ? 60 : 200)
      .mapToObj(number -> facet + ":" + number)
      .toList();
}
