package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips, read checks and refusals of what {@link QueryModelTest} checks for results. */
class CombinedQueryTest {
  record Post(String slug, String section, long author, int day, String text) {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<Post, String, Void> BY_SECTION =
      Index.declareNonUnique("bySection", Post.class, String.class, Post::section)
          .orderedBy(int.class, Post::day);
  private static final Index<Post, Long, Void> BY_AUTHOR =
      Index.declareNonUnique("byAuthor", Post.class, Long.class, Post::author)
          .orderedBy(Integer.class, Post::day);
  private static final Index<Post, Integer, Void> BY_DAY =
      Index.declareNonUnique("byDay", Post.class, Integer.class, Post::day);
  private static final Index<Post, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Post.class, String.class, post -> Words.splitText(post.text()))
          .orderedBy(Integer.class, Post::day);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Post.class);
  private final IndexedCollection<Post> posts = createCollection(name);

  @Test
  void eachQueryTakesOneRoundTripWithOwnWrites() {
    insertPosts(posts, 1500);
    List<Function<IndexedCollection<Post>, Function<ObjectSnapshot, List<?>>>> queries =
        List.of(
            all -> tx -> selectSectionAndAuthor(all, tx).descending().limit(20).listValues(),
            all ->
                tx ->
                    all.select(tx, BY_WORD).withAllKeys(Words.splitText("Tide a1 b1")).listValues(),
            all ->
                tx ->
                    all.select(tx, BY_WORD)
                        .startingWith("c10")
                        .limit(20)
                        .listMemberPage()
                        .getItems(),
            all ->
                tx -> all.select(tx, BY_AUTHOR).withAnyKey(List.of(1L, 3L)).limit(9).listValues(),
            all ->
                tx -> all.select(tx, BY_SLUG).withAnyKey(List.of("s7", "s999", "x")).listValues(),
            all ->
                tx ->
                    all.select(tx, BY_SECTION)
                        .equalTo("x1")
                        .sortValueAtLeast(900)
                        .limit(9)
                        .listValues(),
            all -> tx -> selectManyDays(all, tx).limit(20).listValues(),
            all -> tx -> all.select(tx, BY_SECTION).listDistinctKeys(),
            all ->
                tx ->
                    all.select(tx, BY_WORD)
                        .intersect(selectSectionAndAuthor(all, tx))
                        .listDistinctKeys(),
            all ->
                tx ->
                    List.copyOf(
                        all.select(tx, BY_WORD)
                            .intersect(all.select(tx, BY_WORD).equalTo("b1"))
                            .countByKey()
                            .values()));
    for (var query : queries) {
      ObjectDatabase reader = SERVER.openDatabase(Post.class);
      IndexedCollection<Post> all = reader.openCollection(name, Post.class);
      try (ObjectTransaction tx = reader.beginLatest()) {
        all.insert(tx, new Post("new", "x1", 1, 1000, "tide a1 b1 c10"));
        tx.delete(all.find(tx, BY_SLUG, "s1").orElseThrow().reference());
        long requestCount = reader.getClient().getStatistics().readRequestCount();

        assertThat(query.apply(all).apply(tx)).hasSizeGreaterThan(1);
        assertThat(reader.getClient().getStatistics().readRequestCount() - requestCount)
            .as("query %s", queries.indexOf(query))
            .isOne();
      }
    }
  }

  @Test
  void prefixOfMoreKeysThanOneRequestTakesListsEachMemberOnce() {
    insertPosts(posts, 2500);
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var query = posts.select(snapshot, BY_WORD).startingWith("").descending();
      assertThat(query.listEntries().stream().map(entry -> entry.getSortValue(int.class)).toList())
          .isEqualTo(IntStream.range(0, 2500).boxed().toList().reversed());
      assertThat(query.listDistinctKeys()).hasSize(2500 + 1 + 3 + 7);
    }
  }

  @Test
  void keysOfLargeMembersAreCountedInTheIndex() {
    // Random punctuation has no words, and compresses little.
    int[] marks = new Random(1).ints(60_000, '!', '/').toArray();
    String padding = new String(marks, 0, marks.length);
    posts.insertAll(
        IntStream.range(0, 300)
            .mapToObj(day -> new Post("s" + day, "x" + day % 3, 1, day, "tide " + padding)));
    ObjectDatabase reader = SERVER.openDatabase(Post.class);
    IndexedCollection<Post> all = reader.openCollection(name, Post.class);
    try (ObjectSnapshot snapshot = reader.begin()) {
      var filter = all.select(snapshot, BY_AUTHOR).equalTo(1L);

      assertThat(all.select(snapshot, BY_SECTION).intersect(filter).countByKey())
          .isEqualTo(Map.of("x0", 100L, "x1", 100L, "x2", 100L));
      assertThat(all.select(snapshot, BY_WORD).intersect(filter).countByKey())
          .isEqualTo(Map.of("tide", 300L));
      assertThat(snapshot.getStatistics().receivedBytes()).isLessThan(5_000_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,true", "false,false", "true,true", "true,false"})
  void serializableCountConflictsWithAChangedOrANewMatch(boolean isChanged, boolean conflicts) {
    insertPosts(posts, 30);
    try (ObjectTransaction tx = database.beginLatest()) {
      tx.unwrap().setIsolation(Isolation.SERIALIZABLE);
      var filter = posts.select(tx, BY_AUTHOR).equalTo(1L);
      assertThat(posts.select(tx, BY_SECTION).intersect(filter).countByKey())
          .isEqualTo(Map.of("x0", 3L, "x1", 3L));
      tx.create(new Post("", "", 0, 0, ""));
      int number = conflicts ? 1 : 2;
      Post written = new Post("new", "x9", number, number, "");
      database.execute(
          other -> {
            if (isChanged) {
              other.set(
                  posts.find(other, BY_SLUG, "s" + number).orElseThrow().reference(), written);
            } else {
              posts.insert(other, written);
            }
          });
      if (conflicts) {
        assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
      } else {
        tx.commit();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false,x1,9,5,true", "false,x0,1,5,true", "false,x0,9,5,false", "false,x1,1,500,false",
    "true,x1,9,5,true", "true,x0,1,5,true", "true,x0,9,5,false", "true,x1,1,500,false"
  })
  void readCheckCoversBothIndexesWithinTheSortRange(
      boolean isSerializable, String section, long author, int day, boolean conflicts) {
    insertPosts(posts, 30);
    try (ObjectTransaction tx = database.beginLatest()) {
      var query = selectSectionAndAuthor(posts, tx).sortValueAtMost(100);
      if (isSerializable) {
        tx.unwrap().setIsolation(Isolation.SERIALIZABLE);
      } else {
        query.checkCurrent(tx);
      }
      assertThat(query.listEntries()).hasSize(3);
      tx.create(new Post("", "", 0, 0, ""));
      database.run(other -> posts.insert(other, new Post("new", section, author, day, "")));
      if (conflicts) {
        assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
      } else {
        tx.commit();
      }
    }
  }

  @Test
  void tokenSurvivesTheDeletionOfItsMemberAndOtherBounds() {
    insertPosts(posts, 10);
    Page<Member<Post>> first =
        database.read(tx -> posts.select(tx, BY_SECTION).equalTo("x0").limit(2).listMemberPage());
    database.run(tx -> tx.delete(first.getItems().getLast().reference()));
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var query = posts.select(snapshot, BY_SECTION).after(first.getNextToken()).equalTo("x0");
      Page<Member<Post>> last = query.sortValueAtMost(6).limit(2).listMemberPage();
      assertThat(last.getItems()).extracting(member -> member.value().day()).containsExactly(4, 6);
      assertThat(last.getNextToken()).isNull();
    }
  }

  @Test
  void malformedOrForeignTokenIsRefused() {
    IndexedCollection<Post> others = createCollection(name + "2");
    insertPosts(posts, 10);
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var sections = posts.select(snapshot, BY_SECTION);
      var query = sections.equalTo("x0");
      String token = query.limit(2).listEntryPage().getNextToken();
      for (int index = 1; index < token.length(); index++) {
        char other = token.charAt(index) == 'A' ? 'B' : 'A';
        for (String malformed :
            List.of(
                token.substring(0, index),
                token.substring(0, index) + other + token.substring(index + 1),
                token + "=",
                "<script>",
                "A".repeat(100_000))) {
          assertThatThrownBy(() -> query.after(malformed))
              .isInstanceOf(InvalidPageTokenException.class)
              .hasMessageContaining("malformed")
              .hasMessageNotContaining("script");
        }
      }
      for (IndexQuery<Post, ?, ?> foreign :
          List.<IndexQuery<Post, ?, ?>>of(
              sections,
              sections.equalTo("x1"),
              sections.withAnyKey(List.of("x0", "x1")),
              query.descending(),
              query.intersect(posts.select(snapshot, BY_AUTHOR).equalTo(0L)),
              posts.select(snapshot, BY_WORD).equalTo("x0"),
              others.select(snapshot, BY_SECTION).equalTo("x0"))) {
        assertThatThrownBy(() -> foreign.after(token).listEntryPage())
            .isInstanceOf(InvalidPageTokenException.class)
            .hasMessageContaining("another query");
      }
    }
  }

  @Test
  void longestKeyGivesAValidToken() {
    String slug = "y".repeat(Index.MAX_KEY_BYTES - 10);
    database.run(tx -> posts.insert(tx, new Post("a", slug, 0, Integer.MAX_VALUE, "")));
    database.run(tx -> posts.insert(tx, new Post("b", "z", 0, 0, "")));
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var query = posts.select(snapshot, BY_SECTION).limit(1);
      assertThat(query.after(query.listEntryPage().getNextToken()).listValues())
          .extracting(Post::slug)
          .containsExactly("b");
    }
  }

  @Test
  void queryWithoutAMeaningIsRefused() {
    try (ObjectSnapshot snapshot = database.beginLatest();
        ObjectSnapshot other = database.beginLatest()) {
      var sections = posts.select(snapshot, BY_SECTION);
      var words = posts.select(snapshot, BY_WORD);
      var days = posts.select(snapshot, BY_DAY);
      List<String> manyWords = IntStream.range(0, 33).mapToObj(number -> "w" + number).toList();

      assertThatThrownBy(() -> sections.intersect(days)).hasMessageContaining("same orderedBy");
      assertThatThrownBy(() -> days.intersect(posts.select(snapshot, BY_SLUG)))
          .hasMessageContaining("not unique");
      assertThatThrownBy(() -> sections.intersect(words.limit(5))).hasMessageContaining("a limit");
      assertThatThrownBy(() -> sections.intersect(posts.select(other, BY_WORD)))
          .hasMessageContaining("same transaction");
      assertThatThrownBy(() -> words.withAllKeys(List.of())).hasMessageContaining("keys is empty");
      assertThatThrownBy(() -> words.withAllKeys(manyWords)).hasMessageContaining("limit is 32");
      assertThat(words.withAllKeys(manyWords.subList(0, 32)).listEntries()).isEmpty();
      assertThatThrownBy(() -> sections.withAllKeys(manyWords))
          .hasMessageContaining("multi-valued");
      assertThatThrownBy(() -> days.sortValueAtLeast(1)).hasMessageContaining("no sort value");
      assertThatThrownBy(() -> sections.sortValueAtLeast(1L)).hasMessageContaining("Integer");
      assertThatThrownBy(() -> sections.limit(0).listEntryPage()).hasMessageContaining("limit");
      assertThatThrownBy(() -> sections.join(Post::section, sections.sortValueAtLeast(1)))
          .hasMessageContaining("has a condition");
    }
  }

  @Test
  void updateLoopOverAUnionMeetsEachMemberOnce() {
    insertPosts(posts, 10);
    try (ObjectTransaction tx = database.beginLatest()) {
      int updateCount = 0;
      var entries = posts.select(tx, BY_SECTION).withAnyKey(List.of("x0", "x1")).streamEntries();
      for (var entry : (Iterable<IndexEntry<Post, String>>) entries.limit(100)::iterator) {
        tx.update(
            entry.getReference(),
            old -> new Post(old.slug(), old.section(), old.author(), old.day() + 30, old.text()));
        updateCount++;
      }
      assertThat(updateCount).isEqualTo(10);
    }
  }

  private IndexedCollection<Post> createCollection(String collectionName) {
    return database.openCollection(
        collectionName, Post.class, BY_SLUG, BY_SECTION, BY_AUTHOR, BY_DAY, BY_WORD);
  }

  private static void insertPosts(IndexedCollection<Post> posts, int postCount) {
    posts.insertAll(
        IntStream.range(0, postCount)
            .mapToObj(
                day ->
                    new Post(
                        "s" + day,
                        "x" + day % 2,
                        day % 5,
                        day,
                        "tide a%s b%s c%s".formatted(day % 3, day % 7, day))));
  }

  /** Its 2,000 cursors read more nodes than a server allows for the dependents of a query. */
  private static IndexQuery<Post, Integer, Void> selectManyDays(
      IndexedCollection<Post> posts, ObjectSnapshot snapshot) {
    var days = posts.select(snapshot, BY_DAY);
    return days.withAnyKey(IntStream.range(0, 1000).boxed().toList())
        .intersect(days.lessThan(1000));
  }

  private static IndexQuery<Post, String, Void> selectSectionAndAuthor(
      IndexedCollection<Post> posts, ObjectSnapshot snapshot) {
    return posts
        .select(snapshot, BY_SECTION)
        .equalTo("x1")
        .intersect(posts.select(snapshot, BY_AUTHOR).equalTo(1L));
  }
}
