// Promise: indexes.md, a write of a member "conflicts with a build or a drop only when that starts
// or ends".
// Trigger: a transaction begins after defineIndex, and changes a member's key. A build then indexes
// that member, and stops at a later
// one whose key is too long, so it neither starts nor ends during the transaction. CONTROL=1 leaves
// the build out.
// Expected: the commit is saved.
// Got: ConflictException on the entry that the build has put and the writer removes.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

record Article(String section) {}

static final Index<Article, String, Void> BY_SECTION =
    Index.declareNonUnique("bySection", Article.class, String.class, Article::section);

void runCase(boolean isControl) {
  ObjectDatabase database = openDatabase();
  IndexedCollection<Article> articles = database.openCollection("articles", Article.class);
  Ref<Article> article =
      database.run(
          tx -> {
            Ref<Article> first = articles.insert(tx, new Article("news"));
            articles.insert(tx, new Article("x".repeat(600)));
            return first;
          });
  articles.defineIndex(BY_SECTION);
  try (ObjectTransaction transaction = database.beginLatest()) {
    transaction.set(article, new Article("sport"));
    if (!isControl) {
      try {
        articles.buildIndex(BY_SECTION);
        throw new IllegalStateException("The build did not stop at the long key");
      } catch (IllegalArgumentException _) {
        // The build has saved the entry of the first member.
      }
    }
    transaction.commit();
    reportVerdict(true, "the commit was saved");
  } catch (ConflictException conflict) {
    reportVerdict(
        false,
        "a build that neither started nor ended made the writer conflict: "
            + conflict.getMessage());
  }
}

ObjectDatabase openDatabase() {
  return ObjectDatabase.open(
      TidemarkClient.builder()
          .servers(System.getenv("TIDEMARK_SERVERS"))
          .inMemoryCache()
          .cacheSizeBytes(64 << 20)
          .connect(),
      Article.class);
}

void reportVerdict(boolean passed, String text) {
  IO.println((passed ? "PASS: " : "FAIL: ") + text);
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase("1".equals(System.getenv("CONTROL")));
  } catch (Throwable e) {
    e.printStackTrace();
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}
