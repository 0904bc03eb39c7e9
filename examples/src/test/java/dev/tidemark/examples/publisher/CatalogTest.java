package dev.tidemark.examples.publisher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final ObjectDatabase database = ObjectDatabase.open(client, Catalog.class);
  private final Catalog catalog =
      ArchiveImport.importArticles(
          database, IntStream.range(0, 700).mapToObj(CatalogTest::createArticle));

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void indexesFollowPublishEditAndReindex() {
    assertThat(Catalog.open(database)).isEqualTo(catalog);
    database.run(tx -> catalog.publish(tx, createArticle(700)));
    assertThatThrownBy(() -> database.run(tx -> catalog.publish(tx, createArticle(700))))
        .hasMessageContaining("slug-700 is in use");
    database.run(tx -> catalog.edit(tx, "slug-700", "Spring tide", "The harbour, flooded."));
    assertThat(searchSlugs("TIDE")).containsExactly("slug-700");
    assertThat(searchSlugs("title700")).isEmpty();
    assertThat(searchSlugs("harbour")).isEmpty();
    assertThat(searchSlugs("body700")).containsExactly("slug-700");

    database.run(tx -> catalog.reindex(tx, "slug-700"));
    assertThat(searchSlugs("harbour")).containsExactly("slug-700");
    assertThat(searchSlugs("body700")).isEmpty();
    database.read(
        tx -> {
          Catalog.Page page = catalog.render(tx, "slug-0");
          assertThat(page.sectionArticles())
              .extracting(Article::slug)
              .containsExactly("slug-700", "slug-693", "slug-686", "slug-679", "slug-672");
          assertThat(page.authorArticles())
              .extracting(Article::slug)
              .containsExactly("slug-700", "slug-650", "slug-600");
          assertThat(catalog.listLatest(tx, 2))
              .extracting(Article::slug)
              .containsExactly("slug-700", "slug-699");
          CatalogCheck.Result result = CatalogCheck.checkCatalog(tx, catalog);
          assertThat(result.violations()).isEmpty();
          assertThat(result.articles()).hasSize(701);
        });
  }

  @Test
  void checkFindsMissingAndStaleIndexEntries() {
    try (ObjectTransaction tx = database.begin()) {
      catalog.byDate().remove(tx, catalog.byDate().select(tx).findFirst().orElseThrow());
      tx.update(
          catalog.bySlug().get(tx, "slug-5").orElseThrow(),
          article -> article.withText("Other", article.body()));
      catalog.articleCount().add(tx, 1);
      assertThat(CatalogCheck.checkCatalog(tx, catalog).violations())
          .extracting(violation -> violation.substring(0, violation.indexOf(':')))
          .containsExactly("byDate", "byWord", "articleCount");
    }
  }

  private List<String> searchSlugs(String word) {
    return database.read(tx -> catalog.search(tx, word, 10)).stream().map(Article::slug).toList();
  }

  private static Article createArticle(int number) {
    return Article.createDraft(
            "slug-" + number,
            "section-" + number % 7,
            "author-" + number % 50,
            Instant.ofEpochSecond(number),
            "Title" + number,
            "common body" + number)
        .withCurrentKeywords();
  }
}
