package dev.tidemark.examples.publisher;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexQuery;
import dev.tidemark.objects.IndexReport;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.Member;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.Words;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A news site's operations. It is thread-safe, and each runs in the caller's transaction. */
public final class Publisher {
  private static final int LIST_SIZE = 10;

  // Publications change these indexes more often than one application server reads them, so each
  // query goes to a server.
  private static final Index<Article, String, String> BY_SLUG =
      Index.declareUnique("bySlug", Article.class, String.class, Article::slug)
          .including(String.class, Article::section)
          .cached(false);

  private static final Index<Article, String, String> BY_SECTION =
      Index.declareNonUnique("bySection", Article.class, String.class, Article::section)
          .orderedBy(Instant.class, Article::publishedAt)
          .including(String.class, Article::title)
          .cached(false);

  private static final Index<Article, Instant, Void> BY_DATE =
      Index.declareNonUnique("byDate", Article.class, Instant.class, Article::publishedAt)
          .cached(false);

  private static final Index<Article, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Article.class, String.class, article -> Words.splitText(article.body()))
          .orderedBy(Instant.class, Article::publishedAt);

  /** An article, its author, and the titles of the ten latest articles of its section. */
  public record Page(Article article, Author author, List<String> latestTitles) {}

  private final ObjectDatabase database;
  private final IndexedCollection<Article> articles;

  private Publisher(ObjectDatabase database) {
    this.database = database;
    articles =
        database.openCollection("articles", Article.class, BY_SLUG, BY_SECTION, BY_DATE, BY_WORD);
  }

  /**
   * Opens the site in the database of {@code client}, after creating an empty one if it has none.
   */
  public static Publisher open(TidemarkClient client) {
    return new Publisher(ObjectDatabase.open(client, Article.class));
  }

  /**
   * Rebuilds the indexes after an upgrade from Tidemark 0.3 or to another {@link Words#VERSION}.
   * Call it once, outside any transaction. It writes nothing if they are current.
   */
  public void rebuildIndexes() {
    articles.rebuildIndexes();
  }

  public ObjectDatabase getDatabase() {
    return database;
  }

  /**
   * Stores and indexes a new article.
   *
   * @throws dev.tidemark.objects.UniqueViolationException if its slug is in use
   */
  public Ref<Article> publish(ObjectTransaction tx, Article article) {
    return articles.insert(tx, article);
  }

  /**
   * Stores and indexes an archive, in transactions of its own, and returns the number of new
   * articles. It skips those whose slug is in use, so a second call resumes a failed one.
   */
  public long importArticles(Stream<Article> archive) {
    return articles.insertAbsent(BY_SLUG, archive);
  }

  /** Changes an article's body. The commit writes the words that appear or disappear. */
  public Article edit(ObjectTransaction tx, String slug, UnaryOperator<String> changeBody) {
    return tx.update(
        getMember(tx, slug).reference(), old -> old.withBody(changeBody.apply(old.body())));
  }

  /** Deletes an article and its index entries, and returns it. */
  public Article withdraw(ObjectTransaction tx, String slug) {
    Member<Article> member = getMember(tx, slug);
    tx.delete(member.reference());
    return member.value();
  }

  public Article getArticle(ObjectSnapshot snapshot, String slug) {
    return getMember(snapshot, slug).value();
  }

  /** Takes one round trip, which brings the article, its author and the titles. */
  public Page render(ObjectSnapshot snapshot, String slug) {
    IndexQuery<Article, String, String> latest =
        articles.select(snapshot, BY_SECTION).descending().limit(LIST_SIZE);
    Article article =
        articles
            .select(snapshot, BY_SLUG)
            .equalTo(slug)
            .fetchReferences(1)
            .join(Article::section, latest)
            .findFirst()
            .orElseThrow(() -> createNotFoundException(slug))
            .value();
    List<String> titles = latest.equalTo(article.section()).listIncluded();
    return new Page(article, snapshot.get(article.author()), titles);
  }

  /** Returns the {@code limit} most recent articles, newest first. */
  public List<Article> listLatest(ObjectSnapshot snapshot, int limit) {
    return articles.select(snapshot, BY_DATE).descending().limit(limit).listValues();
  }

  /** Returns the ten newest articles whose body has the one word, or both words. */
  public List<Article> search(ObjectSnapshot snapshot, String... words) {
    IndexQuery<Article, String, Void> all = articles.select(snapshot, BY_WORD);
    IndexQuery<Article, String, Void> matches =
        switch (words.length) {
          case 1 -> all.equalTo(Words.createKey(words[0]));
          case 2 -> all.withBothKeys(Words.createKey(words[0]), Words.createKey(words[1]));
          default ->
              throw new IllegalArgumentException("Expected one or two words, got " + words.length);
        };
    return matches.descending().limit(LIST_SIZE).listValues();
  }

  /** Compares every index with every article. */
  public IndexReport checkIndexes(ObjectSnapshot snapshot) {
    return articles.checkIndexes(snapshot);
  }

  /** Checks that every index has the entries of the articles {@code slugs}. */
  public IndexReport checkArticles(ObjectSnapshot snapshot, Collection<String> slugs) {
    return articles.checkMembers(
        snapshot, slugs.stream().map(slug -> getMember(snapshot, slug).reference()).toList());
  }

  private Member<Article> getMember(ObjectSnapshot snapshot, String slug) {
    return articles.find(snapshot, BY_SLUG, slug).orElseThrow(() -> createNotFoundException(slug));
  }

  private static NoSuchElementException createNotFoundException(String slug) {
    return new NoSuchElementException("No article has the slug " + slug);
  }
}
