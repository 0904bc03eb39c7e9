package dev.tidemark.examples.publisher;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentCounter;
import dev.tidemark.objects.PersistentSortedMap;
import dev.tidemark.objects.PersistentSortedSet;
import dev.tidemark.objects.Ref;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The publisher's root object, and its operations. The record holds only handles, so it never
 * changes. Every operation runs in the caller's transaction, and keeps all indexes in step.
 */
public record Catalog(
    PersistentSortedMap<String, Ref<Article>> bySlug,
    PersistentSortedSet<GroupKey> bySection,
    PersistentSortedSet<GroupKey> byAuthor,
    PersistentSortedSet<DateKey> byDate,
    PersistentSortedSet<WordKey> byWord,
    PersistentCounter articleCount) {
  public static final String ROOT_NAME = "catalog";
  private static final int SECTION_LINK_COUNT = 5;
  private static final int AUTHOR_LINK_COUNT = 3;

  /** A re-index rewrites a leaf per word. Smaller leaves mean fewer bytes and fewer conflicts. */
  private static final int WORD_NODE_BYTES = 2048;

  /** Orders the articles of each section or author by date. */
  public record GroupKey(String group, Instant publishedAt, Ref<Article> article) {
    static GroupKey ofSection(Ref<Article> reference, Article article) {
      return new GroupKey(article.section(), article.publishedAt(), reference);
    }

    static GroupKey ofAuthor(Ref<Article> reference, Article article) {
      return new GroupKey(article.author(), article.publishedAt(), reference);
    }
  }

  public record DateKey(Instant publishedAt, Ref<Article> article) {}

  public record WordKey(String word, Ref<Article> article) {}

  /** An article, and the latest ones of its section and its author. */
  public record Page(
      Article article, List<Article> sectionArticles, List<Article> authorArticles) {}

  /** Creates empty indexes. */
  public static Catalog create(ObjectTransaction tx) {
    return new Catalog(
        PersistentSortedMap.createIndex(tx, String.class),
        PersistentSortedSet.create(tx, GroupKey.class),
        PersistentSortedSet.create(tx, GroupKey.class),
        PersistentSortedSet.create(tx, DateKey.class),
        PersistentSortedSet.create(tx, WordKey.class, WORD_NODE_BYTES),
        PersistentCounter.create(tx));
  }

  /** Returns the database's catalog, after creating an empty one if there is none. */
  public static Catalog open(ObjectDatabase database) {
    return database.run(
        tx -> tx.get(tx.getOrCreateRoot(ROOT_NAME, Catalog.class, () -> create(tx))));
  }

  /** Stores and indexes a new article, whose slug must be unused. */
  public Ref<Article> publish(ObjectTransaction tx, Article article) {
    if (bySlug.containsKey(tx, article.slug())) {
      throw new IllegalArgumentException("The slug " + article.slug() + " is in use");
    }
    Ref<Article> reference = tx.create(article);
    bySlug.put(tx, article.slug(), reference);
    updateWordIndex(tx, reference, Set.of(), article.collectIndexedWords());
    byAuthor.add(tx, GroupKey.ofAuthor(reference, article));
    bySection.add(tx, GroupKey.ofSection(reference, article));
    byDate.add(tx, new DateKey(article.publishedAt(), reference));
    articleCount.add(tx, 1);
    return reference;
  }

  /** Replaces an article's text. The word index follows the title now, and the body later. */
  public Article edit(ObjectTransaction tx, String slug, String title, String body) {
    return replaceArticle(tx, slug, article -> article.withText(title, body));
  }

  /** Brings the word index up to date with an article's body, which can write hundreds of nodes. */
  public Article reindex(ObjectTransaction tx, String slug) {
    return replaceArticle(tx, slug, Article::withCurrentKeywords);
  }

  public Article getArticle(ObjectSnapshot snapshot, String slug) {
    return snapshot.get(getReference(snapshot, slug));
  }

  public Page render(ObjectSnapshot snapshot, String slug) {
    Article article = getArticle(snapshot, slug);
    return new Page(
        article,
        listLatestInGroup(snapshot, bySection, article.section(), SECTION_LINK_COUNT),
        listLatestInGroup(snapshot, byAuthor, article.author(), AUTHOR_LINK_COUNT));
  }

  /** Returns the {@code limit} most recent articles, newest first. */
  public List<Article> listLatest(ObjectSnapshot snapshot, int limit) {
    return snapshot.getAll(
        byDate.select(snapshot).descending().stream().limit(limit).map(DateKey::article).toList());
  }

  /** Returns up to {@code limit} articles that are indexed under {@code word}. */
  public List<Article> search(ObjectSnapshot snapshot, String word, int limit) {
    return snapshot.getAll(
        byWord.select(snapshot).withPrefix(word.toLowerCase(Locale.ROOT)).stream()
            .limit(limit)
            .map(WordKey::article)
            .toList());
  }

  private static List<Article> listLatestInGroup(
      ObjectSnapshot snapshot, PersistentSortedSet<GroupKey> index, String group, int limit) {
    return snapshot.getAll(
        index.select(snapshot).withPrefix(group).descending().stream()
            .limit(limit)
            .map(GroupKey::article)
            .toList());
  }

  private Ref<Article> getReference(ObjectSnapshot snapshot, String slug) {
    return bySlug
        .get(snapshot, slug)
        .orElseThrow(() -> new NoSuchElementException("No article has the slug " + slug));
  }

  private Article replaceArticle(ObjectTransaction tx, String slug, UnaryOperator<Article> change) {
    Ref<Article> reference = getReference(tx, slug);
    Article previous = tx.get(reference);
    Article current = tx.update(reference, change);
    updateWordIndex(tx, reference, previous.collectIndexedWords(), current.collectIndexedWords());
    return current;
  }

  private void updateWordIndex(
      ObjectTransaction tx, Ref<Article> article, Set<String> previous, Set<String> current) {
    List<WordKey> removed = createMissingKeys(article, previous, current);
    List<WordKey> added = createMissingKeys(article, current, previous);
    byWord.preload(tx, Stream.concat(removed.stream(), added.stream()).toList());
    removed.forEach(key -> byWord.remove(tx, key));
    added.forEach(key -> byWord.add(tx, key));
  }

  private static List<WordKey> createMissingKeys(
      Ref<Article> article, Set<String> words, Set<String> otherWords) {
    return words.stream()
        .filter(word -> !otherWords.contains(word))
        .map(word -> new WordKey(word, article))
        .toList();
  }
}
