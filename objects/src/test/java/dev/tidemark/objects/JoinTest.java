package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the results and the round trips of dependent reads (M11). */
class JoinTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final int ARTICLE_COUNT = 300;
  private static final int SECTION_COUNT = 7;

  record Author(String name) {}

  record Article(int number, String section, Instant time, String body, Ref<Author> author) {}

  record Comment(Ref<Article> article, String text, Ref<Author> author) {}

  /** Each element type precedes the section, so a wrong length of one misplaces it. */
  record Summary(
      Instant time,
      UUID id,
      LocalDate date,
      LocalDateTime dateTime,
      double weight,
      boolean flag,
      Bytes hash,
      long offset,
      String section) {}

  record Note(int number, Summary summary) {}

  /** One client's view of the collections. */
  private static final class Site {
    final ObjectDatabase database =
        SERVER.openDatabase(Author.class, Article.class, Comment.class, Note.class);
    final Index<Article, Integer, String> byNumber;
    final Index<Article, String, Integer> bySection;
    final Index<Article, String, Void> byWord =
        Index.declareMultiValued(
                "byWord", Article.class, String.class, article -> Words.splitText(article.body()))
            .orderedBy(Instant.class, Article::time);
    final Index<Comment, ?, Void> byArticle;
    final IndexedCollection<Article> articles;
    final IndexedCollection<Comment> comments;

    Site(String name, boolean cached) {
      byNumber =
          Index.declareUnique("byNumber", Article.class, Integer.class, Article::number)
              .including(String.class, Article::section)
              .cached(cached);
      bySection =
          Index.declareNonUnique("bySection", Article.class, String.class, Article::section)
              .orderedBy(Instant.class, Article::time)
              .including(Integer.class, Article::number)
              .cached(cached);
      byArticle =
          Index.declareNonUnique("byArticle", Comment.class, Ref.class, Comment::article)
              .cached(cached);
      articles = database.openCollection(name, Article.class, byNumber, bySection, byWord);
      comments = database.openCollection(name + " comments", Comment.class, byArticle);
    }

    IndexQuery<Article, String, Integer> selectLatest(ObjectSnapshot snapshot) {
      return articles.select(snapshot, bySection).descending().limit(3);
    }

    /** Returns the author's name, and then the latest numbers of the article's section. */
    List<Object> renderPage(ObjectSnapshot snapshot, int number) {
      var latest = selectLatest(snapshot);
      Article article =
          articles
              .select(snapshot, byNumber)
              .equalTo(number)
              .fetchReferences(1)
              .join(Article::section, latest)
              .findFirst()
              .orElseThrow()
              .value();
      List<Object> page = new ArrayList<>(List.of(snapshot.get(article.author()).name()));
      page.addAll(latest.equalTo(article.section()).listIncluded());
      return page;
    }

    @SuppressWarnings("unchecked")
    IndexQuery<Comment, Ref<Article>, Void> selectComments(ObjectSnapshot snapshot) {
      return (IndexQuery<Comment, Ref<Article>, Void>) comments.select(snapshot, byArticle);
    }

    long countRequests(Consumer<ObjectSnapshot> reads) {
      return TestDatabase.countRequests(database, reads);
    }
  }

  private final String name = UUID.randomUUID().toString();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupBringsItsMemberItsReferencesAndItsJoin(boolean cached) {
    createSite(cached);
    Site reader = new Site(name, cached);

    // With a cached index, the second lookup finds its own entry in a cached leaf.
    assertThat(
            reader.countRequests(
                snapshot ->
                    assertThat(reader.renderPage(snapshot, 14))
                        .containsExactly("author 14", 294, 287, 280)))
        .isEqualTo(1);
    assertThat(
            reader.countRequests(
                snapshot ->
                    assertThat(reader.renderPage(snapshot, 15))
                        .containsExactly("author 15", 295, 288, 281)))
        .isEqualTo(1);
    assertThat(reader.countRequests(snapshot -> reader.renderPage(snapshot, 15)))
        .isEqualTo(cached ? 0 : 1);
    Ref<Article> article =
        reader.database.read(
            snapshot ->
                reader.articles.find(snapshot, reader.byNumber, 15).orElseThrow().reference());
    assertThat(reader.countRequests(snapshot -> snapshot.get(article)))
        .as("an uncached index brings its members past the cache")
        .isEqualTo(cached ? 0 : 1);
  }

  @Test
  void searchBringsItsMembers() {
    createSite(false);
    Site reader = new Site(name, false);

    assertThat(
            reader.countRequests(
                snapshot -> {
                  var all = reader.articles.select(snapshot, reader.byWord).descending().limit(4);
                  assertThat(all.equalTo("tide").listValues())
                      .map(Article::number)
                      .containsExactly(299, 298, 297, 296);
                  assertThat(all.withBothKeys("w3", "tide").listValues())
                      .map(Article::number)
                      .containsExactly(293, 283, 273, 263);
                }))
        .isEqualTo(2);
  }

  @Test
  void longListContinuesAfterTheMembersThatItsEntriesBring() {
    createSite(false);
    Site reader = new Site(name, false);
    try (ObjectSnapshot snapshot = reader.database.begin()) {
      var all = reader.articles.select(snapshot, reader.byWord);

      assertThat(all.equalTo("tide").listValues())
          .map(Article::number)
          .isEqualTo(IntStream.range(0, ARTICLE_COUNT).boxed().toList());
      assertThat(all.withBothKeys("tide", "tide").descending().limit(290).listValues())
          .map(Article::number)
          .isEqualTo(IntStream.range(10, ARTICLE_COUNT).boxed().toList().reversed());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nestedJoinsRunForEachResult(boolean cached) {
    createSite(cached);
    Site reader = new Site(name, cached);
    Consumer<ObjectSnapshot> reads =
        snapshot -> {
          var comments = reader.selectComments(snapshot).fetchReferences(1);
          var latest = reader.selectLatest(snapshot).fetchMembers().joinReferrers(comments);
          List<Article> results =
              reader
                  .articles
                  .select(snapshot, reader.byNumber)
                  .limit(20)
                  .join(Article::section, latest)
                  .listValues();
          assertThat(results).hasSize(20);
          for (Article result : results) {
            assertThat(latest.equalTo(result.section()).listMembers())
                .hasSize(3)
                .allSatisfy(
                    member ->
                        assertThat(comments.equalTo(member.reference()).listValues())
                            .map(comment -> snapshot.get(comment.author()).name())
                            .containsExactly("reader " + member.value().number()));
          }
        };

    assertThat(reader.countRequests(reads)).isEqualTo(1);
    assertThat(reader.countRequests(reads)).isLessThanOrEqualTo(1);
  }

  @Test
  void searchJoinsOnTheMemberAndFindUsesAJoinedPage() {
    createSite(false);
    Site reader = new Site(name, false);

    assertThat(
            reader.countRequests(
                snapshot -> {
                  var comments = reader.selectComments(snapshot);
                  var search = reader.articles.select(snapshot, reader.byWord).equalTo("w3");
                  for (var entry : search.limit(5).joinReferrers(comments).listEntries()) {
                    assertThat(comments.equalTo(entry.getReference()).countEntries()).isEqualTo(1);
                  }
                  var numbers = reader.articles.select(snapshot, reader.byNumber).fetchMembers();
                  var latest = reader.selectLatest(snapshot).join(Article::number, numbers);
                  for (int number : latest.equalTo("section 0").listIncluded()) {
                    assertThat(reader.articles.find(snapshot, reader.byNumber, number)).isPresent();
                  }
                }))
        .isEqualTo(2);
  }

  @Test
  void joinsOnAComponentOfAnIncludedRecord() {
    createSite(false);
    Site site = new Site(name, false);
    var index =
        Index.declareUnique("byNumber", Note.class, Integer.class, Note::number)
            .including(Summary.class, Note::summary)
            .cached(false);
    var notes = site.database.openCollection(name + " notes", Note.class, index);
    Summary summary =
        new Summary(
            Instant.ofEpochSecond(-5, 7),
            new UUID(-1L << 62, 0),
            LocalDate.EPOCH,
            LocalDateTime.of(2020, 1, 2, 3, 4),
            -0.5,
            true,
            Bytes.copyOf(new byte[] {0, 1, -1}),
            -300,
            "section 0");
    site.database.run(tx -> notes.insert(tx, new Note(1, summary)));

    assertThat(
            site.countRequests(
                snapshot -> {
                  var latest = site.selectLatest(snapshot);
                  notes
                      .select(snapshot, index)
                      .join(note -> note.summary().section(), latest)
                      .listEntries();
                  assertThat(latest.equalTo("section 0").listIncluded())
                      .containsExactly(294, 287, 280);
                }))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinReadsTheSnapshotWithOwnWrites(boolean cached) {
    Site writer = createSite(cached);
    Site reader = new Site(name, cached);
    try (ObjectTransaction tx = reader.database.begin()) {
      writer.database.run(other -> insertArticle(writer, other, 301));
      TestDatabase.catchUp(reader.database);
      tx.delete(reader.articles.find(tx, reader.byNumber, 287).orElseThrow().reference());
      insertArticle(reader, tx, 308);

      assertThat(reader.renderPage(tx, 14)).containsExactly("author 14", 308, 294, 280);
      assertThat(reader.renderPage(tx, 308)).containsExactly("author 308", 308, 294, 280);
    }
  }

  @Test
  void serializableTransactionChecksOnlyTheJoinedRangesThatItReads() {
    Site writer = createSite(false);
    Site reader = new Site(name, false);
    try (ObjectTransaction unread = beginSerializable(reader);
        ObjectTransaction read = beginSerializable(reader)) {
      var latest = reader.selectLatest(unread);
      var lookup = reader.articles.select(unread, reader.byNumber).equalTo(14);
      assertThat(lookup.join(Article::section, latest).findFirst()).isPresent();
      reader.renderPage(read, 14);
      writer.database.run(tx -> insertArticle(writer, tx, 301));
      unread.create(new Author("a"));
      read.create(new Author("b"));

      unread.commit();
      assertThatThrownBy(read::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void memberWithADanglingReferenceStaysWritableAfterAnUncachedLookup() {
    Site writer = createSite(false);
    writer.database.execute(
        tx ->
            tx.delete(writer.articles.find(tx, writer.byNumber, 5).orElseThrow().value().author()));
    Site editor = new Site(name, false);

    Article edited =
        editor.database.run(
            tx ->
                tx.update(
                    editor.articles.find(tx, editor.byNumber, 5).orElseThrow().reference(),
                    old -> new Article(5, old.section(), old.time(), "ebb", old.author())));

    assertThat(edited.body()).isEqualTo("ebb");
  }

  @Test
  void joinsBeyondOneReplyTakeFewRequests() {
    createSite(false);
    Site reader = new Site(name, false);

    assertThat(
            reader.countRequests(
                snapshot -> {
                  var comments = reader.selectComments(snapshot).fetchMembers();
                  var all = reader.articles.select(snapshot, reader.byNumber).limit(ARTICLE_COUNT);
                  assertThat(all.joinReferrers(comments).listEntries())
                      .hasSize(ARTICLE_COUNT)
                      .allSatisfy(
                          entry ->
                              assertThat(comments.equalTo(entry.getReference()).listValues())
                                  .map(Comment::text)
                                  .containsExactly("on " + entry.getKey()));
                }))
        .isBetween(2L, 4L);
  }

  @Test
  void refusesAJoinThatCannotBeFetched() {
    Site site = new Site(name, false);
    try (ObjectSnapshot snapshot = site.database.begin();
        ObjectSnapshot other = site.database.begin()) {
      var lookup = site.articles.select(snapshot, site.byNumber);
      var latest = site.selectLatest(snapshot);

      assertThatIllegalArgumentException()
          .isThrownBy(() -> lookup.join(Article::body, latest))
          .withMessageContaining("needs body in the entries of the index byNumber");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lookup.join(Article::section, latest.equalTo("a")))
          .withMessageContaining("has a condition");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lookup.join(Article::section, site.selectLatest(other)))
          .withMessageContaining("same transaction");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lookup.joinReferrers(latest))
          .withMessageContaining("whose key is a Ref");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> lookup.fetchReferences(4))
          .withMessageContaining("from 0 to 3");
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> {
                var query = lookup;
                for (int count = 0; count < 17; count++) {
                  query = query.join(Article::section, latest);
                }
                query.listEntries();
              })
          .withMessageContaining("the limit is 16");
    }
  }

  private static ObjectTransaction beginSerializable(Site site) {
    return site.database.wrap(site.database.getClient().begin(Isolation.SERIALIZABLE));
  }

  private Site createSite(boolean cached) {
    Site site = new Site(name, cached);
    site.database.execute(
        tx -> IntStream.range(0, ARTICLE_COUNT).forEach(number -> insertArticle(site, tx, number)));
    return site;
  }

  private static Ref<Article> insertArticle(Site site, ObjectTransaction tx, int number) {
    Ref<Article> article =
        site.articles.insert(
            tx,
            new Article(
                number,
                "section " + number % SECTION_COUNT,
                Instant.ofEpochSecond(number),
                "tide w" + number % 10,
                tx.create(new Author("author " + number))));
    site.comments.insert(
        tx, new Comment(article, "on " + number, tx.create(new Author("reader " + number))));
    return article;
  }
}
