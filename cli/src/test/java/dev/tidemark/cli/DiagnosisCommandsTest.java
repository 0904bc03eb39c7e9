package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.Words;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The commands register none of the application's classes. */
class DiagnosisCommandsTest {
  @StoredType(name = "Author")
  record Author(String name) {}

  record Issue(LocalDate day, int number) {}

  @StoredType(name = "Article")
  record Article(String slug, String body, Issue issue, Ref<Author> author, List<String> tags) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Issue ISSUE = new Issue(LocalDate.of(2026, 3, 1), 7);
  private static final Index<Article, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Article.class, String.class, Article::slug);
  private static final Index<Article, Issue, Void> BY_ISSUE =
      Index.declareNonUnique("byIssue", Article.class, Issue.class, Article::issue);
  private static final Index<Article, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord", Article.class, String.class, article -> Words.splitText(article.body()));

  private final EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
  private final TidemarkClient client = server.createClientBuilder().name("web").connect();
  private final ObjectDatabase database = ObjectDatabase.open(client, Article.class);
  private final IndexedCollection<Article> articles =
      database.openCollection("articles", Article.class, BY_SLUG, BY_ISSUE, BY_WORD);
  private final Ref<Author> author = database.run(tx -> tx.create(new Author("Ada")));

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void conflictsNameTheirCollectionIndexAndKey() {
    Ref<Article> edited = database.run(tx -> articles.insert(tx, createArticle("moon", "a")));
    try (ObjectTransaction inserter = database.begin();
        ObjectTransaction editor = database.begin()) {
      articles.insert(inserter, createArticle("tide", "b"));
      editor.set(edited, createArticle("moon", "c"));
      database.run(tx -> articles.insert(tx, createArticle("tide", "d")));
      database.run(tx -> tx.set(edited, createArticle("moon", "e")));
      assertThatThrownBy(inserter::commit)
          .isInstanceOf(ConflictException.class)
          .hasMessageContaining("(collection articles, index bySlug, key tide)");
      assertThatThrownBy(editor::commit)
          .hasMessageContaining("object %s (a member of collection articles)", edited.oid());
    }
    assertThat(runCommand(ExitCode.SUCCESS, "status", "--conflicts"))
        .containsPattern("articles +bySlug +tide")
        .containsPattern(edited.oid() + " +1 +Article +articles");
  }

  @Test
  void disconnectReleasesALeakedSnapshotAndKeepsTheCache() {
    ReadTransaction leaked = client.beginRead();
    long laterTid = database.run(tx -> tx.set(author, new Author("Eve")).commit());
    assertThat(client.getHistory().trimHistory(laterTid))
        .isLessThanOrEqualTo(leaked.getSnapshotTid());

    assertThat(runCommand(ExitCode.SUCCESS, "client", "disconnect", "web"))
        .contains("Disconnected web");
    await().atMost(TIMEOUT).until(() -> client.getHistory().trimHistory(laterTid) >= laterTid);
    assertThatThrownBy(() -> leaked.load(author.oid()))
        .isInstanceOf(SnapshotTooOldException.class)
        .hasMessageContaining("client disconnect");
    assertThat(client.getStatistics().cacheResetCount()).isZero();
    assertThat(runCommand(ExitCode.FAILURE, "client", "disconnect", "other")).contains("'other'");
  }

  @Test
  void statusSortsClientsByTheirRates() {
    try (TidemarkClient reader = server.createClientBuilder().name("reader").connect()) {
      for (int count = 0; count < 500; count++) {
        reader.read(
            tx -> {
              tx.setCacheAdmission(false);
              return tx.load(author.oid());
            });
      }
      database.run(tx -> tx.set(author, new Author("Eve")));
      assertThat(runCommand(ExitCode.SUCCESS, "status", "--sort", "reads"))
          .containsSubsequence("READS/S", "\nreader", "\nweb");
      assertThat(runCommand(ExitCode.SUCCESS, "status", "--sort", "commits"))
          .containsSubsequence("\nweb", "\nreader");
    }
  }

  @Test
  void inspectFindsMembersByAKeyOfAnyType() {
    Ref<Article> tide =
        database.run(tx -> articles.insert(tx, createArticle("tide", "High\nwater\u001b")));
    database.run(tx -> articles.insert(tx, createArticle("tides", "Low water")));

    assertThat(inspectArticles(ExitCode.SUCCESS, "bySlug", "tide").lines())
        .containsSubsequence(
            "Object " + tide.oid(),
            "  slug: \"tide\"",
            "  body: \"High",
            "    | water\\u001b\"",
            "  issue.number: 7",
            "  author: object " + author.oid(),
            "  tags: [\"sea\", \"moon\"]")
        .noneMatch(line -> line.contains("tides"))
        .anyMatch(line -> line.contains("Article in articles") && line.contains("client web"));
    assertThat(inspectArticles(ExitCode.SUCCESS, "byWord", "LOW"))
        .contains("tides")
        .doesNotContain("High");
    assertThat(inspectArticles(ExitCode.SUCCESS, "byIssue", "2026-03-01", "--key", 7))
        .contains("High", "Low");
    assertThat(inspectArticles(ExitCode.SUCCESS, "byIssue", "2026-03-01", "--limit", 1))
        .contains("raise --limit")
        .doesNotContain("Low");
    assertThat(inspectArticles(ExitCode.FAILURE, "bySlug", "tid")).contains("No member", "[tid]");
    assertThat(inspectArticles(ExitCode.USAGE, "byIssue", "March")).contains("'March'", "date");
    assertThat(inspectArticles(ExitCode.USAGE, "slug", "tide")).contains("bySlug");
    assertThat(runCommand(ExitCode.USAGE, "inspect", "articles")).contains("--index and --key");
  }

  @Test
  void inspectShowsWhatChangedBetweenRevisions() {
    String padding = "word ".repeat(100);
    Ref<Article> article =
        database.run(tx -> articles.insert(tx, createArticle("a", padding + "old" + padding)));
    long firstTid = client.getLastTid();
    database.run(tx -> tx.set(article, createArticle("a", padding + "new" + padding)));
    long secondTid = client.getLastTid();
    database.run(tx -> tx.set(article, createArticle("b", padding + "new" + padding)));

    assertThat(
            runCommand(ExitCode.SUCCESS, "inspect", article.oid(), "--diff", "--versions", 1)
                .lines()
                .skip(2))
        .containsExactly("- slug: \"a\"", "+ slug: \"b\"");
    String context = "word ".repeat(8);
    assertThat(
            runCommand(
                    ExitCode.SUCCESS,
                    "inspect",
                    article.oid(),
                    "--from",
                    firstTid,
                    "--to",
                    secondTid)
                .lines()
                .skip(2))
        .containsExactly(
            "- body: ..." + context + "old" + context + "...",
            "+ body: ..." + context + "new" + context + "...");
    database.run(tx -> tx.delete(article));
    assertThat(runCommand(ExitCode.SUCCESS, "inspect", article.oid(), "--diff"))
        .containsSubsequence("deleted", "- slug: \"b\"");
  }

  @Test
  void inspectNeedsNoReadableRoot() {
    byte[] authorData = client.read(tx -> tx.load(author.oid()));
    client.run(tx -> tx.store(TidemarkClient.ROOT_OID, authorData));
    assertThat(runCommand(ExitCode.SUCCESS, "inspect", author.oid())).contains("name: \"Ada\"");
  }

  private Article createArticle(String slug, String body) {
    return new Article(slug, body, ISSUE, author, List.of("sea", "moon"));
  }

  private String inspectArticles(ExitCode expectedCode, String index, Object... keyAndOptions) {
    return runCommand(
        expectedCode,
        Stream.concat(
                Stream.of("inspect", "articles", "--index", index, "--key"),
                Stream.of(keyAndOptions))
            .toArray());
  }

  private String runCommand(ExitCode expectedCode, Object... arguments) {
    return IndexCommandTest.runCommand(server, expectedCode, arguments);
  }
}
