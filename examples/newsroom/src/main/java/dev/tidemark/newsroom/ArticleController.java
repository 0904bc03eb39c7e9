package dev.tidemark.newsroom;

import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.Member;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.spring.TidemarkTransactions;
import java.nio.charset.StandardCharsets;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** Publishes, shows and edits articles. */
@RestController
public class ArticleController {
  private final ObjectDatabase database;
  private final TidemarkTransactions transactions;
  private final IndexedCollection<Article> articles;

  ArticleController(
      ObjectDatabase database,
      TidemarkTransactions transactions,
      IndexedCollection<Article> articles) {
    this.database = database;
    this.transactions = transactions;
    this.articles = articles;
  }

  /** Returns the size of the article's section. The inner {@code read} sees the insert. */
  @PostMapping("/articles")
  @ResponseStatus(HttpStatus.CREATED)
  @Transactional(label = "publish")
  public long publishArticle(@RequestBody Article article) {
    articles.insert(transactions.getTransaction(), article);
    return database.read(
        snapshot ->
            articles
                .select(snapshot, Article.BY_SECTION)
                .equalTo(article.section())
                .countEntries());
  }

  /** The ETag is the article's version. With {@code atLeast}, an editor sees an own edit. */
  @GetMapping("/articles/{slug}")
  public ResponseEntity<Article> getArticle(
      @PathVariable String slug, @RequestParam(defaultValue = "0") long atLeast) {
    return database.readAtLeast(
        atLeast,
        snapshot -> {
          Member<Article> article = findArticle(snapshot, slug);
          long version = snapshot.getVersion(article.reference());
          return ResponseEntity.ok().eTag(Long.toString(version)).body(article.value());
        });
  }

  /** Saves the title only if nobody has changed the article since the form was loaded. */
  @PutMapping("/articles/{slug}/title")
  public ResponseEntity<Void> editTitle(
      @PathVariable String slug,
      @RequestHeader(HttpHeaders.IF_MATCH) String entityTag,
      @RequestParam(defaultValue = "") String reason,
      @RequestBody String title) {
    long version = Long.parseLong(entityTag.replace("\"", ""));
    long newVersion =
        database.runAtLeast(
            version,
            (ObjectTransaction transaction) -> {
              Member<Article> article = findArticle(transaction, slug);
              return transaction
                  .setIfCurrent(article.reference(), version, article.value().withTitle(title))
                  .setLabel("edit")
                  .setMetadata(reason.getBytes(StandardCharsets.UTF_8))
                  .commit();
            });
    return ResponseEntity.noContent().eTag(Long.toString(newVersion)).build();
  }

  private Member<Article> findArticle(ObjectSnapshot snapshot, String slug) {
    return articles
        .find(snapshot, Article.BY_SLUG, slug)
        .orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND));
  }
}
