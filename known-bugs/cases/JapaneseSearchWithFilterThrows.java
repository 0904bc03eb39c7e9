// Promise: indexes.md, Word indexes: pass what a user typed to withAllKeys; queries.md: a query
// intersects up to 32 keys and queries.
// Trigger: a search for at most 7 Japanese words, which have exactly 32 character pairs, is
// intersected with one other query. CONTROL=1 uses no intersect.
// Expected: every search finds the article, as in release 0.4.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

@StoredType(name = "SearchArticle")
record Article(String text, String section) {}

static final String COMMON_WORDS = "データベース インターネット アプリケーション マネジメント プログラミング ";
static final List<String> LAST_WORDS = List.of("猫", "カメラ", "ホテル 猫", "カタログ", "カレンダー", "レストラン カメラ");

void runCase(boolean isControl) {
  TidemarkClient client =
      TidemarkClient.builder()
          .servers(System.getenv("TIDEMARK_SERVERS"))
          .inMemoryCache()
          .cacheSizeBytes(64 << 20)
          .connect();
  ObjectDatabase database = ObjectDatabase.open(client, Article.class);
  Index<Article, String, Void> byWord =
      Index.declareMultiValued(
          "byWord", Article.class, String.class, article -> Words.splitText(article.text()));
  Index<Article, String, Void> bySection =
      Index.declareNonUnique("bySection", Article.class, String.class, Article::section);
  IndexedCollection<Article> articles =
      database.openCollection("articles-" + UUID.randomUUID(), Article.class, byWord, bySection);
  database.execute(
      tx -> articles.insert(tx, new Article(COMMON_WORDS + String.join(" ", LAST_WORDS), "news")));
  List<String> failures = new ArrayList<>();
  for (String lastWord : LAST_WORDS) {
    Words words = Words.splitText(COMMON_WORDS + lastWord);
    long wordCount = StreamSupport.stream(words.spliterator(), false).count();
    try {
      int foundCount =
          database.read(
              snapshot -> {
                IndexQuery<Article, String, Void> query =
                    articles.select(snapshot, byWord).withAllKeys(words);
                return (isControl
                        ? query
                        : query.intersect(articles.select(snapshot, bySection).equalTo("news")))
                    .listEntries()
                    .size();
              });
      if (foundCount != 1) {
        failures.add("%s found %s".formatted(lastWord, foundCount));
      }
    } catch (IllegalArgumentException refusal) {
      failures.add("%s words: %s".formatted(wordCount, refusal));
    }
  }
  reportVerdict(
      failures.isEmpty(),
      "%s of %s searches failed %s".formatted(failures.size(), LAST_WORDS.size(), failures));
}

void reportVerdict(boolean passed, String text) {
  IO.println((passed ? "PASS: " : "FAIL: ") + text);
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase("1".equals(System.getenv("CONTROL")));
  } catch (Throwable e) {
    e.printStackTrace(System.out);
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}
