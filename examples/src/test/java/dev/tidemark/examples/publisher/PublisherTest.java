package dev.tidemark.examples.publisher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.IncompleteIndexException;
import dev.tidemark.objects.IndexReport;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.UniqueViolationException;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PublisherTest {
  @AutoClose private final EmbeddedServer server = EmbeddedServer.start();
  @AutoClose private final TidemarkClient client = server.createClientBuilder().connect();
  private final Publisher publisher = Publisher.open(client);
  private final ObjectDatabase database = publisher.getDatabase();
  private final Ref<Author> author = database.run(tx -> tx.create(new Author("Ann")));

  @Test
  void rendersSearchesEditsAndWithdraws() {
    String longWord = "x".repeat(3000);
    IntStream.range(0, 30).forEach(this::publishArticle);
    database.run(tx -> publisher.edit(tx, "a4", body -> body + " Straße, " + longWord));
    database.run(tx -> publisher.edit(tx, "a28", _ -> "Replaced"));
    database.run(tx -> publisher.withdraw(tx, "a29"));
    assertThatThrownBy(() -> publishArticle(3)).isInstanceOf(UniqueViolationException.class);
    database.read(
        snapshot -> {
          Publisher.Page page = publisher.render(snapshot, "a4");
          assertThat(page.article().revision()).isEqualTo(1);
          assertThat(page.author().name()).isEqualTo("Ann");
          assertThat(page.latestTitles()).hasSize(10).startsWith("T28", "T26").endsWith("T10");
          assertThat(listSlugs(publisher.listLatest(snapshot, 2))).containsExactly("a28", "a27");
          assertThat(listSlugs(publisher.search(snapshot, "TIDE"))).hasSize(10).startsWith("a27");
          assertThat(listSlugs(publisher.search(snapshot, "w0", "tide")))
              .containsExactly("a21", "a14", "a7", "a0");
          assertThat(listSlugs(publisher.search(snapshot, "straße", longWord)))
              .containsExactly("a4");
          assertThat(publisher.search(snapshot, longWord + "x")).isEmpty();
          assertThat(publisher.checkArticles(snapshot, List.of("a4")))
              .isEqualTo(new IndexReport(1, 8, List.of()));
          assertThat(publisher.checkIndexes(snapshot))
              .isEqualTo(new IndexReport(29, 174, List.of()));
        });
  }

  /** A byte-level copy lacks the protection flags, as the data of release 0.3 does. */
  @Test
  void rebuildMakesOutdatedIndexesUsable() {
    IntStream.range(0, 30).forEach(this::publishArticle);
    try (EmbeddedServer otherServer = EmbeddedServer.start();
        TidemarkClient otherClient = otherServer.createClientBuilder().connect()) {
      copyObjects(otherClient);
      Publisher site = Publisher.open(otherClient);
      assertThatThrownBy(() -> renderPage(site, "a4")).isInstanceOf(IncompleteIndexException.class);
      site.rebuildIndexes();
      assertThat(renderPage(site, "a4")).isEqualTo(renderPage(publisher, "a4"));
      IndexReport report = site.getDatabase().read(site::checkIndexes);
      assertThat(report).isEqualTo(new IndexReport(30, 180, List.of()));
    }
  }

  @Test
  void concurrentPublicationsAndEditsKeepTheIndexesExact() throws Exception {
    publishArticle(0);
    List<Callable<Article>> tasks =
        IntStream.rangeClosed(1, 200)
            .<Callable<Article>>mapToObj(
                number ->
                    () -> {
                      publishArticle(number);
                      return database.run(tx -> publisher.edit(tx, "a0", _ -> "tide e" + number));
                    })
            .toList();
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      for (Future<Article> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
    database.read(
        snapshot -> {
          assertThat(publisher.getArticle(snapshot, "a0").revision()).isEqualTo(200);
          assertThat(publisher.checkIndexes(snapshot))
              .isEqualTo(new IndexReport(201, 1205, List.of()));
        });
  }

  @Test
  void renderEditAndSearchTakeOneReadRequestEach() {
    IntStream.range(0, 300).forEach(this::publishArticle);
    try (TidemarkClient reader = server.createClientBuilder().connect()) {
      reader.beginLatest().close();
      Publisher site = Publisher.open(reader);
      Runnable render = () -> site.getDatabase().read(snapshot -> site.render(snapshot, "a200"));
      assertThat(countReadRequests(reader, render)).isEqualTo(1);
      assertThat(
              countReadRequests(
                  reader,
                  () -> site.getDatabase().run(tx -> site.edit(tx, "a200", _ -> "new words"))))
          .isEqualTo(1);
      assertThat(
              countReadRequests(
                  reader,
                  () -> site.getDatabase().read(snapshot -> site.search(snapshot, "tide", "w3"))))
          .isEqualTo(1);
    }
  }

  private static long countReadRequests(TidemarkClient client, Runnable work) {
    long initialCount = client.getStatistics().readRequestCount();
    work.run();
    return client.getStatistics().readRequestCount() - initialCount;
  }

  private void publishArticle(int number) {
    Article article =
        new Article(
            "a" + number,
            "section" + number % 2,
            author,
            Instant.ofEpochSecond(number),
            "T" + number,
            "The tide, the w" + number % 7 + ".",
            0);
    database.run(tx -> publisher.publish(tx, article));
  }

  private void copyObjects(TidemarkClient target) {
    try (ReadTransaction source = client.beginRead();
        Transaction copy = target.begin()) {
      long[] oids = client.listOids(source.getSnapshotTid(), 0, client.claimOids(0)).toArray();
      target.claimOids(oids[oids.length - 1]);
      for (ObjectVersion version : source.loadVersions(oids)) {
        copy.create(version.oid(), version.data(), version.referencedOids());
      }
      copy.commit();
    }
  }

  private static Publisher.Page renderPage(Publisher site, String slug) {
    return site.getDatabase().read(snapshot -> site.render(snapshot, slug));
  }

  private static List<String> listSlugs(List<Article> articles) {
    return articles.stream().map(Article::slug).toList();
  }
}
