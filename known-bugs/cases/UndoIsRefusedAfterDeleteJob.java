// Promise: jobs.md, deleteJob "Frees the name, and cancels a running call", and "tidemark undo
// --label 'job NAME' reverts the members".
// Trigger: deleteJob, which is the only way to cancel a bad job or to reuse a nightly job's name,
// precedes the undo.
// CONTROL=1 leaves deleteJob out.
// Expected: the undo restores every member, since no other commit has written one.
// Got: exit code 1, "later commits ... wrote the same objects". That commit is deleteJob's own, and
// has no label.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

record Article(String slug, int price) {}

void main() throws Exception {
  try (var client =
      TidemarkClient.builder()
          .servers(System.getenv("TIDEMARK_SERVERS"))
          .inMemoryCache()
          .cacheSizeBytes(16 << 20)
          .connect()) {
    var database = ObjectDatabase.open(client, Article.class);
    var bySlug = Index.declareUnique("bySlug", Article.class, String.class, Article::slug);
    var articles = database.openCollection("articles", Article.class, bySlug);
    articles.insertAll(IntStream.range(0, 100).mapToObj(number -> new Article("a" + number, 5)));
    articles.updateAll("reprice", article -> new Article(article.slug(), 0));
    if (!"1".equals(System.getenv("CONTROL"))) {
      articles.deleteJob("reprice");
    }
    int exitCode =
        new ProcessBuilder(System.getenv("TIDEMARK"), "undo", "--label", "job reprice")
            .inheritIO()
            .start()
            .waitFor();
    long restoredCount;
    try (var snapshot = database.beginLatest()) {
      restoredCount =
          articles.select(snapshot, bySlug).listValues().stream()
              .filter(article -> article.price() == 5)
              .count();
    }
    boolean hasPassed = exitCode == 0 && restoredCount == 100;
    IO.println(
        (hasPassed ? "PASS" : "FAIL")
            + ": undo exited with "
            + exitCode
            + " and restored "
            + restoredCount
            + " of 100 members");
    System.exit(hasPassed ? 0 : 1);
  }
}
