package dev.tidemark.newsroom;

import dev.tidemark.objects.Included;
import dev.tidemark.objects.IndexQuery;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.Member;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Page;
import dev.tidemark.objects.Words;
import dev.tidemark.spring.TidemarkTransactions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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

/** Publishes, edits, lists and counts articles. */
@RestController
public class ArticleController {
  /** One page of a list. Any web server continues it with {@code after=nextToken}. */
  public record TeaserPage(List<Article.Teaser> teasers, @Nullable String nextToken) {}

  private static final int PAGE_SIZE = 20;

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

  @PostMapping("/articles")
  @ResponseStatus(HttpStatus.CREATED)
  @Transactional(label = "publish")
  public void publishArticle(@RequestBody Article article) {
    articles.insert(transactions.getTransaction(), article);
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
      @RequestBody String title) {
    long version = Long.parseLong(entityTag.replace("\"", ""));
    long newVersion =
        database.run(
            (ObjectTransaction transaction) -> {
              Member<Article> article = findArticle(transaction, slug);
              return transaction
                  .setIfCurrent(article.reference(), version, article.value().withTitle(title))
                  .setLabel("edit")
                  .commit();
            });
    return ResponseEntity.noContent().eTag(Long.toString(newVersion)).build();
  }

  /** Lists the newest articles that meet all given conditions, in one round trip. */
  @GetMapping("/articles")
  @Transactional(readOnly = true)
  public TeaserPage listArticles(
      @RequestParam Optional<String> section,
      @RequestParam Optional<String> author,
      @RequestParam Optional<String> words,
      @RequestParam Optional<Instant> since,
      @RequestParam(defaultValue = "") String after) {
    ObjectSnapshot snapshot = transactions.getSnapshot();
    IndexQuery<Article, String, Article.Teaser> query =
        articles.select(snapshot, Article.BY_SECTION).orderBySortValue();
    query = section.map(query::equalTo).orElse(query);
    query = since.map(query::sortValueAtLeast).orElse(query);
    if (author.isPresent()) {
      query = query.intersect(articles.select(snapshot, Article.BY_AUTHOR).equalTo(author.get()));
    }
    if (words.isPresent()) {
      query =
          query.intersect(
              articles.select(snapshot, Article.BY_WORD).withAllKeys(Words.splitText(words.get())));
    }
    Page<Included<Article, Article.Teaser>> page =
        query.descending().after(after).limit(PAGE_SIZE).listIncludedPage();
    return new TeaserPage(
        page.getItems().stream().map(Included::value).toList(), page.getNextToken());
  }

  /** Reads one counter for each section. */
  @GetMapping("/sections")
  @Transactional(readOnly = true)
  public Map<String, Long> countBySection() {
    return articles.select(transactions.getSnapshot(), Article.BY_SECTION).countByKey();
  }

  private Member<Article> findArticle(ObjectSnapshot snapshot, String slug) {
    return articles
        .find(snapshot, Article.BY_SLUG, slug)
        .orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND));
  }
}
