import dev.tidemark.client.*;
import dev.tidemark.objects.*;
import java.util.concurrent.atomic.*;

/** The programs of the cases with large members. The first argument selects one. */
record Article(String slug, String section, String body) {}

static final Index<Article, String, Void> BY_SLUG =
    Index.declareUnique("bySlug", Article.class, String.class, Article::slug);
static final Index<Article, String, Void> BY_SECTION =
    Index.declareNonUnique("bySection", Article.class, String.class, Article::section);

final boolean isControl = "1".equals(System.getenv("CONTROL"));
final TidemarkClient client =
    TidemarkClient.builder()
        .servers(System.getenv("TIDEMARK_SERVERS"))
        .inMemoryCache()
        .cacheSizeBytes(16 << 20)
        .connect();
final ObjectDatabase database = ObjectDatabase.open(client, Article.class);
final IndexedCollection<Article> articles =
    database.openCollection("articles", Article.class, BY_SLUG, BY_SECTION);

Article createArticle(int number, int bodyChars) {
  return new Article(
      "article-" + number,
      "archive",
      String.format(Locale.ROOT, "text %07d ", number).repeat(bodyChars / 13));
}

/**
 * Loads smallCount small values and then largeCount large ones. The control loads the same values
 * in the opposite order.
 */
void loadArticles(int smallCount, int largeCount, int bodyChars) {
  int totalCount = smallCount + largeCount;
  Stream<Article> values =
      IntStream.range(0, totalCount)
          .map(index -> isControl ? totalCount - 1 - index : index)
          .mapToObj(number -> createArticle(number, number < smallCount ? 100 : bodyChars));
  articles.insertAbsent(BY_SLUG, values);
  IO.println("members " + database.<Long>read(articles::countMembers));
}

/**
 * Stores articles, starts a subscription's position, and deletes them. The control rewrites them
 * instead.
 */
void changeArticles(int count, int bodyChars) {
  articles.insertAll(
      IntStream.range(0, count).mapToObj(number -> createArticle(number, bodyChars)));
  database.subscribe("search", Article.class, _ -> {}).close();
  if (isControl) {
    articles.updateAll("move", article -> new Article(article.slug(), "moved", article.body()));
  } else {
    database.read(snapshot -> articles.select(snapshot, BY_SECTION).equalTo("archive")).deleteAll();
  }
}

/** Waits until the subscription has delivered count objects, or for timeoutSeconds. */
void deliverChanges(int count, int timeoutSeconds) throws InterruptedException {
  Set<Long> deliveredOids = ConcurrentHashMap.newKeySet();
  AtomicLong maxBatchChars = new AtomicLong();
  Subscription subscription =
      database.subscribe(
          "search",
          Article.class,
          changes -> {
            long batchChars = 0;
            for (ChangeFeed.Item<Article> change : changes) {
              batchChars +=
                  change
                      .value()
                      .or(change::previousValue)
                      .map(article -> article.body().length())
                      .orElse(0);
              deliveredOids.add(change.reference().oid());
            }
            maxBatchChars.accumulateAndGet(batchChars, Math::max);
          });
  Set<String> failures = new TreeSet<>();
  long deadlineNanos = System.nanoTime() + timeoutSeconds * 1_000_000_000L;
  while (deliveredOids.size() < count && System.nanoTime() < deadlineNanos) {
    subscription
        .getFailure()
        .ifPresent(failure -> failures.add(failure.getClass().getSimpleName()));
    Thread.sleep(50);
  }
  IO.println(
      "delivered %s largest_batch_mib %s failures %s"
          .formatted(deliveredOids.size(), maxBatchChars.get() >> 20, failures));
}

void main(String[] arguments) {
  int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
  try {
    switch (arguments[0]) {
      case "load" -> loadArticles(numbers[0], numbers[1], numbers[2]);
      case "change" -> changeArticles(numbers[0], numbers[1]);
      case "deliver" -> deliverChanges(numbers[0], numbers[1]);
      default -> throw new IllegalArgumentException("Unknown program " + arguments[0]);
    }
  } catch (Throwable failure) {
    failure.printStackTrace();
    IO.println("failure " + failure);
    Runtime.getRuntime().halt(1);
  }
  Runtime.getRuntime().halt(0);
}
