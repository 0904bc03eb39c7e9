import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.*;
import dev.tidemark.spring.*;
import java.util.function.*;
import org.springframework.boot.*;
import org.springframework.boot.autoconfigure.*;
import org.springframework.context.annotation.Import;
import org.springframework.transaction.annotation.Transactional;

/**
 * A Spring application that runs the action named by its first argument, and prints a line that
 * starts with "result".
 */
@ImportAutoConfiguration(TidemarkAutoConfiguration.class)
@Import(SpringApplicationUser.Articles.class)
public class SpringApplicationUser {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));

  public record Article(String title) {}

  public static class Articles {
    private final TidemarkTransactions transactions;

    public Articles(TidemarkTransactions transactions) {
      this.transactions = transactions;
    }

    @Transactional(label = "nightly")
    public Ref<Article> createWithOneLabel() {
      return transactions.getTransaction().create(new Article("Tide"));
    }

    @Transactional(label = {"nightly", "reprice", "catalog"})
    public Ref<Article> createWithThreeLabels() {
      return transactions.getTransaction().create(new Article("Tide"));
    }

    @Transactional(readOnly = true)
    public <T> T renderPage(Supplier<T> page) {
      return page.get();
    }
  }

  static boolean sleepPastThreshold() {
    try {
      Thread.sleep(500);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
    return true;
  }

  /** Commits through a second client, as another web server does, and returns the TID. */
  static long commitElsewhere() {
    try (var client =
            TidemarkClient.builder()
                .servers(System.getenv("TIDEMARK_SERVERS"))
                .inMemoryCache()
                .cacheSizeBytes(1 << 20)
                .connect();
        var transaction = ObjectDatabase.open(client, Article.class).begin()) {
      transaction.create(new Article("Gale"));
      return transaction.commit();
    }
  }

  public static void main(String[] arguments) {
    SpringApplication application = new SpringApplication(SpringApplicationUser.class);
    application.setBannerMode(Banner.Mode.OFF);
    System.setProperty("tidemark.types", Article.class.getName());
    try (var context = application.run(arguments)) {
      Articles articles = context.getBean(Articles.class);
      ObjectDatabase database = context.getBean(ObjectDatabase.class);
      Object result =
          switch (arguments[0]) {
            case "writer" ->
                database.listRevisions(articles.createWithOneLabel(), 1).getFirst().writer();
            case "label" ->
                database
                    .listRevisions(
                        IS_CONTROL
                            ? articles.createWithOneLabel()
                            : articles.createWithThreeLabels(),
                        1)
                    .getFirst()
                    .label();
            case "slow" ->
                IS_CONTROL
                    ? database.read(
                        (ObjectSnapshot snapshot) -> {
                          return sleepPastThreshold();
                        })
                    : articles.renderPage(SpringApplicationUser::sleepPastThreshold);
            case "at-least" -> {
              long[] savedTid = {0};
              Supplier<Boolean> page =
                  () -> {
                    if (savedTid[0] == 0) {
                      savedTid[0] = commitElsewhere();
                    }
                    return database.readAtLeast(
                        savedTid[0], snapshot -> snapshot.getSnapshotTid() >= savedTid[0]);
                  };
              try {
                yield IS_CONTROL ? page.get() : articles.renderPage(page);
              } catch (RuntimeException failure) {
                yield failure;
              }
            }
            default -> throw new IllegalArgumentException("Unknown action " + arguments[0]);
          };
      System.out.println("result " + result);
    }
  }
}
