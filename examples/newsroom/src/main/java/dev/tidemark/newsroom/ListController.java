package dev.tidemark.newsroom;

import dev.tidemark.client.TransactionStatistics;
import dev.tidemark.objects.Included;
import dev.tidemark.objects.IndexQuery;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.Page;
import dev.tidemark.objects.Words;
import dev.tidemark.spring.TidemarkTransactions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.http.ResponseEntity;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Lists, searches and counts articles. */
@RestController
@Transactional(readOnly = true)
public class ListController {
  /** One page of a list. Any web server continues it with {@code after=nextToken}. */
  public record TeaserPage(List<Article.Teaser> teasers, @Nullable String nextToken) {}

  /** What the front page's navigation shows. */
  public record Summary(long articleCount, Map<String, Long> sections, List<String> authors) {}

  private static final int PAGE_SIZE = 20;

  private final TidemarkTransactions transactions;
  private final IndexedCollection<Article> articles;

  ListController(TidemarkTransactions transactions, IndexedCollection<Article> articles) {
    this.transactions = transactions;
    this.articles = articles;
  }

  /** Lists the newest articles that meet all given conditions, in one round trip. */
  @GetMapping("/articles")
  public ResponseEntity<TeaserPage> listArticles(
      @RequestParam Optional<List<String>> sections,
      @RequestParam Optional<String> author,
      @RequestParam Optional<String> words,
      @RequestParam Optional<String> prefix,
      @RequestParam Optional<Instant> since,
      @RequestParam(defaultValue = "") String after) {
    ObjectSnapshot snapshot = transactions.getSnapshot();
    IndexQuery<Article, String, Void> byWord = articles.select(snapshot, Article.BY_WORD);
    IndexQuery<Article, String, Article.Teaser> query =
        articles.select(snapshot, Article.BY_SECTION).orderBySortValue();
    query = sections.map(query::withAnyKey).orElse(query);
    query = since.map(query::sortValueAtLeast).orElse(query);
    query =
        words.map(Words::splitText).map(byWord::withAllKeys).map(query::intersect).orElse(query);
    query =
        prefix.map(Words::createKey).map(byWord::startingWith).map(query::intersect).orElse(query);
    if (author.isPresent()) {
      query = query.intersect(articles.select(snapshot, Article.BY_AUTHOR).equalTo(author.get()));
    }
    Page<Included<Article, Article.Teaser>> page =
        query.descending().after(after).limit(PAGE_SIZE).listIncludedPage();
    List<Article.Teaser> teasers = page.getItems().stream().map(Included::value).toList();
    return ResponseEntity.ok()
        .header("Server-Timing", formatTiming(snapshot.getStatistics()))
        .body(new TeaserPage(teasers, page.getNextToken()));
  }

  /** Reads counters, and one entry of each author. */
  @GetMapping("/summary")
  public Summary getSummary() {
    ObjectSnapshot snapshot = transactions.getSnapshot();
    return new Summary(
        articles.countMembers(snapshot),
        articles.select(snapshot, Article.BY_SECTION).countByKey(),
        articles.select(snapshot, Article.BY_AUTHOR).listDistinctKeys());
  }

  /** A browser's developer tools show this header beside the request. */
  private static String formatTiming(TransactionStatistics statistics) {
    return "tidemark;dur=%s;desc=\"round trips: %s\""
        .formatted(statistics.loadWait().toMillis(), statistics.roundTripCount());
  }
}
