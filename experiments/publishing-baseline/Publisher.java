package dev.tidemark.examples.publisher;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The publisher's operations on four maps that it keeps in step by hand. Thread-safe. */
public final class Publisher {
  private static final int LIST_LENGTH = 10;
  private static final int WORD_NODE_BYTES = 2048;

  public record Page(Article article, Author author, List<String> latestTitles) {}

  public record IndexReport(long memberCount, long entryCount, List<String> violations) {}

  record TermKey(String term, Instant publishedAt, Ref<Article> article) {}

  record Indexes(
      PersistentSortedMap<String, Ref<Article>> bySlug,
      PersistentSortedMap<Instant, Ref<Article>> byDate,
      PersistentSortedMap<TermKey, String> titlesBySection,
      PersistentSortedSet<TermKey> byWord) {
    static Indexes create(ObjectTransaction tx) {
      return new Indexes(
          PersistentSortedMap.createIndex(tx, String.class),
          PersistentSortedMap.createIndex(tx, Instant.class),
          PersistentSortedMap.create(tx, TermKey.class, String.class),
          PersistentSortedSet.create(tx, TermKey.class, WORD_NODE_BYTES));
    }
  }

  private final ObjectDatabase database;
  private final Indexes indexes;

  private Publisher(ObjectDatabase database) {
    this.database = database;
    indexes =
        database.run(
            tx -> tx.get(tx.getOrCreateRoot("indexes", Indexes.class, () -> Indexes.create(tx))));
  }

  public static Publisher open(TidemarkClient client) {
    return new Publisher(ObjectDatabase.open(client, Indexes.class));
  }

  public ObjectDatabase getDatabase() {
    return database;
  }

  public void preloadSlugs(ObjectSnapshot snapshot, List<String> slugs) {
    indexes.bySlug.preload(snapshot, slugs);
  }

  public void publish(ObjectTransaction tx, Article article) {
    Ref<Article> reference = tx.create(article);
    if (indexes.bySlug.put(tx, article.slug(), reference).isPresent()) {
      throw new IllegalArgumentException("The slug " + article.slug() + " is in use");
    }
    indexes.byDate.put(tx, article.publishedAt(), reference);
    indexes.titlesBySection.put(
        tx, new TermKey(article.section(), article.publishedAt(), reference), article.title());
    updateWordIndex(tx, Set.of(), createWordKeys(reference, article));
  }

  public Article edit(ObjectTransaction tx, String slug, UnaryOperator<String> changeBody) {
    Ref<Article> reference = indexes.bySlug.get(tx, slug).orElseThrow();
    Article old = tx.get(reference);
    Article edited =
        new Article(
            slug,
            old.section(),
            old.author(),
            old.publishedAt(),
            old.title(),
            changeBody.apply(old.body()),
            old.revision() + 1);
    tx.set(reference, edited);
    updateWordIndex(tx, createWordKeys(reference, old), createWordKeys(reference, edited));
    return edited;
  }

  public Page render(ObjectSnapshot snapshot, String slug) {
    Article article = snapshot.get(indexes.bySlug.get(snapshot, slug).orElseThrow());
    return new Page(
        article,
        snapshot.get(article.author()),
        indexes.titlesBySection.select(snapshot).withPrefix(article.section()).descending().stream()
            .limit(LIST_LENGTH)
            .map(Map.Entry::getValue)
            .toList());
  }

  public List<Article> search(ObjectSnapshot snapshot, String... words) {
    return snapshot.getAll(
        indexes.byWord.select(snapshot).withPrefix(words[0]).descending().stream()
            .filter(
                key ->
                    words.length == 1
                        || indexes.byWord.contains(
                            snapshot, new TermKey(words[1], key.publishedAt, key.article)))
            .limit(LIST_LENGTH)
            .map(TermKey::article)
            .toList());
  }

  public IndexReport checkArticles(ObjectSnapshot snapshot, List<String> slugs) {
    List<String> violations = new ArrayList<>();
    long entryCount = 0;
    for (String slug : slugs) {
      Ref<Article> reference = indexes.bySlug.get(snapshot, slug).orElseThrow();
      Set<TermKey> keys = createWordKeys(reference, snapshot.get(reference));
      entryCount += keys.size();
      indexes.byWord.preload(snapshot, keys);
      keys.stream()
          .filter(key -> !indexes.byWord.contains(snapshot, key))
          .forEach(key -> violations.add("The word index lacks " + key));
    }
    return new IndexReport(slugs.size(), entryCount, violations);
  }

  public IndexReport checkIndexes(ObjectSnapshot snapshot) {
    long expectedCount =
        indexes.bySlug.select(snapshot).stream()
            .mapToLong(
                entry -> createWordKeys(entry.getValue(), snapshot.get(entry.getValue())).size())
            .sum();
    long entryCount = indexes.byWord.checkStructure(snapshot).entryCount();
    return new IndexReport(
        indexes.bySlug.checkStructure(snapshot).entryCount(),
        entryCount,
        entryCount == expectedCount
            ? List.of()
            : List.of("The word index has " + entryCount + " entries, expected " + expectedCount));
  }

  private void updateWordIndex(ObjectTransaction tx, Set<TermKey> previous, Set<TermKey> current) {
    List<TermKey> removed = previous.stream().filter(key -> !current.contains(key)).toList();
    List<TermKey> added = current.stream().filter(key -> !previous.contains(key)).toList();
    indexes.byWord.preload(tx, Stream.concat(removed.stream(), added.stream()).toList());
    removed.forEach(key -> indexes.byWord.remove(tx, key));
    added.forEach(key -> indexes.byWord.add(tx, key));
  }

  private static Set<TermKey> createWordKeys(Ref<Article> reference, Article article) {
    return Arrays.stream(article.body().split(" "))
        .map(word -> new TermKey(word, article.publishedAt(), reference))
        .collect(Collectors.toSet());
  }
}
