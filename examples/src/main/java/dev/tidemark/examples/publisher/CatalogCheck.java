package dev.tidemark.examples.publisher;

import dev.tidemark.examples.publisher.Catalog.GroupKey;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.TreeStatistics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Checks, in one snapshot, that every tree is sound and every index agrees with the articles. */
public final class CatalogCheck {
  private static final int BATCH_SIZE = 1000;

  /**
   * What a check found.
   *
   * @param violations empty if the catalog is consistent
   */
  public record Result(
      List<Article> articles, long indexEntryCount, long nodeCount, List<String> violations) {}

  private final ObjectSnapshot snapshot;
  private final Map<Ref<Article>, Article> articles = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private long indexEntryCount;
  private long nodeCount;

  private CatalogCheck(ObjectSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /**
   * Reads the whole catalog.
   *
   * @throws TidemarkException if a tree fails its structure check
   */
  public static Result checkCatalog(ObjectSnapshot snapshot, Catalog catalog) {
    CatalogCheck check = new CatalogCheck(snapshot);
    check.loadArticles(catalog.bySlug());
    Collection<Article> articles = check.articles.values();
    int count = articles.size();
    check.checkIndex(
        "bySection",
        catalog.bySection(),
        count,
        GroupKey::article,
        (key, article) -> key.equals(GroupKey.ofSection(key.article(), article)));
    check.checkIndex(
        "byAuthor",
        catalog.byAuthor(),
        count,
        GroupKey::article,
        (key, article) -> key.equals(GroupKey.ofAuthor(key.article(), article)));
    check.checkIndex(
        "byDate",
        catalog.byDate(),
        count,
        Catalog.DateKey::article,
        (key, article) -> key.publishedAt().equals(article.publishedAt()));
    long wordCount =
        articles.stream().mapToLong(article -> article.collectIndexedWords().size()).sum();
    check.checkIndex(
        "byWord",
        catalog.byWord(),
        wordCount,
        Catalog.WordKey::article,
        (key, article) -> article.isIndexedUnder(key.word()));
    check.checkCount("articleCount", catalog.articleCount().get(snapshot), count);
    return new Result(
        List.copyOf(articles), check.indexEntryCount, check.nodeCount, check.violations);
  }

  private void loadArticles(PersistentSortedMap<String, Ref<Article>> bySlug) {
    addStatistics(bySlug.checkStructure(snapshot));
    bySlug.select(snapshot).stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(
            entries -> {
              Iterator<Article> loaded =
                  snapshot.getAll(entries.stream().map(Map.Entry::getValue).toList()).iterator();
              for (Map.Entry<String, Ref<Article>> entry : entries) {
                Article article = loaded.next();
                articles.put(entry.getValue(), article);
                if (!article.slug().equals(entry.getKey())) {
                  violations.add("bySlug: " + entry + " points to the article " + article.slug());
                }
              }
            });
  }

  /**
   * Keys are distinct, so if all agree with their articles and the count is right, none is missing.
   */
  private <K> void checkIndex(
      String name,
      PersistentSortedSet<K> index,
      long expectedCount,
      Function<K, Ref<Article>> getReference,
      BiPredicate<K, Article> agrees) {
    TreeStatistics statistics = index.checkStructure(snapshot);
    addStatistics(statistics);
    checkCount(name, statistics.entryCount(), expectedCount);
    index.select(snapshot).stream()
        .filter(
            key -> {
              Article article = articles.get(getReference.apply(key));
              return article == null || !agrees.test(key, article);
            })
        .findFirst()
        .ifPresent(key -> violations.add(name + ": " + key + " disagrees with its article"));
  }

  private void checkCount(String name, long actual, long expected) {
    if (actual != expected) {
      violations.add(name + ": the count is " + actual + ", expected " + expected);
    }
  }

  private void addStatistics(TreeStatistics statistics) {
    indexEntryCount += statistics.entryCount();
    nodeCount += statistics.nodeCount();
  }
}
