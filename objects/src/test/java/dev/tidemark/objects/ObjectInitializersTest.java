package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.FailingInitializers;
import dev.tidemark.testkit.EmbeddedServer;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** After the application's start, no call runs an initializer that a full heap could break. */
class ObjectInitializersTest {
  @Test
  void insertionAndQueryInitializeNoClassOfTidemarkOrALibrary() throws Exception {
    runApplication("insertAndQuery", List.of());
  }

  @Test
  void startRunsEveryStaticInitializerOfTheModule() throws Exception {
    // Only the declaration of an index needs the translator.
    runApplication(
        "checkInitialized",
        FailingInitializers.listModuleClasses(ObjectDatabase.class).stream()
            .filter(name -> !name.contains(".translator."))
            .toList());
  }

  private static void runApplication(String methodName, List<String> classNames) throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      Class<?> type =
          new FailingInitializers(
                  "dev.tidemark.",
                  "it.unimi.",
                  "org.roaringbitmap.",
                  "tools.jackson.",
                  "com.github.benmanes.",
                  "com.ibm.icu.")
              .loadClass(Application.class.getName());
      try (AutoCloseable application =
          (AutoCloseable)
              type.getConstructor(String.class, List.class)
                  .newInstance(server.getAddress(), classNames)) {
        type.getMethod(methodName).invoke(application);
      }
    }
  }

  record Article(String text, Set<BigDecimal> prices, Map<String, Double> scores) {}

  /** Public, because the test calls it across class loaders. */
  public static final class Application implements AutoCloseable {
    private static final Index<Article, String, ?> BY_WORD =
        Index.declareMultiValued(
            "byWord", Article.class, String.class, article -> Words.splitText(article.text()));
    private static final Index<Article, String, ?> BY_TEXT =
        Index.declareMultiValued(
            "byText",
            Article.class,
            String.class,
            article -> List.of(article.text().toLowerCase(Locale.ROOT)));

    private final TidemarkClient client;
    private final ObjectDatabase database;
    private final IndexedCollection<Article> articles;
    private final List<String> classNames;

    public Application(String address, List<String> classNames) {
      this.classNames = classNames;
      client =
          TidemarkClient.builder()
              .servers(address)
              .inMemoryCache()
              .cacheSizeBytes(16 << 20)
              .connect();
      database = ObjectDatabase.open(client, Article.class);
      articles = database.openCollection("articles", Article.class, BY_WORD, BY_TEXT);
    }

    public void insertAndQuery() {
      Article article =
          new Article(
              "Caf\u00e9 \u6771\u4eac \u00bd ".repeat(20),
              Set.of(BigDecimal.TEN),
              Map.of("a", 0.5));
      Throwable failure =
          FailingInitializers.runWithoutHeap(
              () -> {
                Ref<Article> inserted = database.run(tx -> articles.insert(tx, article));
                for (int count = 0; count < 3; count++) {
                  database.read(snapshot -> snapshot.get(inserted));
                }
                return database.read(
                    snapshot -> {
                      return articles
                          .select(snapshot, BY_WORD)
                          .withAllKeys(Words.splitText("caf\u00e9"))
                          .listValues();
                    });
              });

      assertThat(failure).isNull();
    }

    public void checkInitialized() {
      assertThat(FailingInitializers.listUninitialized(getClass().getClassLoader(), classNames))
          .as("classes missing from ObjectInitializers")
          .isEmpty();
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
