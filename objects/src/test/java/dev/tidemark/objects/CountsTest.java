package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.query.CountMap;
import dev.tidemark.objects.query.CountMap.KeyCount;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Counts stay exact through every way to write a member. */
class CountsTest {
  record Post(String slug, String section, String text) {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<Post, String, Void> BY_SECTION =
      Index.declareNonUnique("bySection", Post.class, String.class, Post::section);
  private static final Index<Post, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord", Post.class, String.class, post -> Words.splitText(post.text()));

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Post.class);

  @Test
  void concurrentWritersOfOneCountDoNotConflict() {
    IndexedCollection<Post> posts = openCounted();
    Ref<Post> deleted = database.run(tx -> posts.insert(tx, createPost(0)));
    try (ObjectTransaction first = database.beginLatest();
        ObjectTransaction second = database.beginLatest()) {
      posts.insert(first, createPost(3));
      posts.insert(second, createPost(6));
      second.delete(deleted);
      first.commit();
      second.commit();
    }
    assertCounts(posts, 2, Map.of("x0", 2L));
  }

  @Test
  void countReadsNoEntry() {
    IndexedCollection<Post> posts = openCounted();
    posts.insertAll(IntStream.range(0, 9000).mapToObj(CountsTest::createPost));
    ObjectDatabase reader = SERVER.openDatabase(Post.class);
    IndexedCollection<Post> all = reader.openCollection(name, Post.class);

    assertThat(
            TestDatabase.countRequests(
                reader,
                tx -> {
                  assertThat(all.countMembers(tx)).isEqualTo(9000);
                  assertThat(all.select(tx, BY_SLUG).countEntries()).isEqualTo(9000);
                  assertThat(all.select(tx, BY_WORD).equalTo("tide").countEntries())
                      .isEqualTo(9000);
                  assertThat(all.select(tx, BY_SECTION).countByKey()).containsEntry("x1", 3000L);
                }))
        .isEqualTo(4);
  }

  @Test
  void undoAndTextEditsKeepTheCounts() {
    IndexedCollection<Post> posts = openCounted();
    String text = "a long text that has the word tide twice, since it ends with tide ".repeat(20);
    Ref<Post> edited = database.run(tx -> posts.insert(tx, new Post("a", "x0", text + "gale")));
    Ref<Post> deleted = database.run(tx -> posts.insert(tx, createPost(1)));
    long tid;
    try (ObjectTransaction tx = database.beginLatest()) {
      tx.set(edited, new Post("b", "x2", text + "tide fog")).delete(deleted);
      IntStream.of(5, 8).forEach(number -> posts.insert(tx, createPost(number)));
      tid = tx.commit();
    }
    assertCounts(posts, 3, Map.of("x2", 3L));
    database.run(tx -> posts.insert(tx, createPost(2)));

    long undoTid = database.undoCommits(tid);
    assertCounts(posts, 3, Map.of("x0", 1L, "x1", 1L, "x2", 1L));
    database.undoCommits(undoTid);
    assertCounts(posts, 4, Map.of("x2", 4L));
  }

  @Test
  void twoBuildsBesideAWriterCountEachMemberOnce() {
    IndexedCollection<Post> posts = database.openCollection(name, Post.class, BY_SLUG, BY_WORD);
    posts.insertAll(IntStream.range(0, 6000).mapToObj(CountsTest::createPost));
    AtomicBoolean isBuilt = new AtomicBoolean();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      var writer = CompletableFuture.runAsync(() -> replacePosts(posts, isBuilt), threads);
      try {
        Stream.generate(() -> CompletableFuture.runAsync(() -> buildCounts(posts), threads))
            .limit(2)
            .toList()
            .forEach(CompletableFuture::join);
      } finally {
        isBuilt.set(true);
      }
      writer.join();
    }
    assertCounts(posts, 6000, Map.of("x0", 2000L, "x1", 2000L, "x2", 2000L));
  }

  @Test
  void declaredCountsAreRefusedUntilAnyProcessFinishesThem() {
    IndexedCollection<Post> posts = database.openCollection(name, Post.class, BY_SECTION);
    database.run(tx -> posts.insert(tx, createPost(0)));
    posts.defineIndex(BY_SECTION.counted());
    database.run(tx -> posts.insert(tx, createPost(3)));
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.isComplete(snapshot, BY_SECTION.counted())).isFalse();
      assertThat(posts.select(snapshot, BY_SECTION).countEntries()).isEqualTo(2);
      assertThat(posts.select(snapshot, BY_SECTION.counted()).listValues()).hasSize(2);
      assertThatThrownBy(() -> posts.select(snapshot, BY_SECTION.counted()).countByKey())
          .isInstanceOf(IncompleteIndexException.class);
    }
    CollectionAdmin admin = CollectionAdmin.open(SERVER.connectClient(), name);
    assertThat(admin.listIndexes().getFirst().state()).isEqualTo("COUNTING");
    admin.finishBuilds();
    assertCounts(posts, 2, Map.of("x0", 2L));
  }

  @Test
  void checkReportsAWrongCountAndARebuildRepairsIt() {
    IndexedCollection<Post> posts = openCounted();
    database.run(tx -> posts.insert(tx, createPost(0)));
    database.execute(
        tx -> {
          List<KeyCount> amounts = List.of(new KeyCount(CountMap.TOTAL_KEY, 2));
          CountWriter.addAmounts(tx, readStored(posts, tx).findCounts("bySection"), amounts);
        });
    assertThat(database.read(posts::checkIndexes).violations())
        .containsExactly("bySection: the count of the index differs from its entries by 2");

    posts.admin.rebuildIndexes(Set.of("bySection"));
    assertCounts(posts, 1, Map.of("x0", 1L));
  }

  @Test
  void dropDeletesTheMapsOfCounts() {
    IndexedCollection<Post> posts = openCounted();
    database.run(tx -> posts.insert(tx, createPost(0)));
    List<StoredIndex> counts = database.read(tx -> readStored(posts, tx).counts());

    assertThat(posts.dropIndex("byWord") && posts.dropMemberCount()).isTrue();
    assertThat(posts.dropCounts("bySlug") && posts.dropCounts("bySection")).isTrue();
    assertThat(posts.dropCounts("bySlug")).isFalse();
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(counts).hasSize(4).noneMatch(each -> snapshot.unwrap().exists(each.root().oid()));
      assertThat(posts.countMembers(snapshot)).isOne();
      assertThat(posts.select(snapshot, BY_SECTION).countByKey()).isEqualTo(Map.of("x0", 1L));
    }
  }

  private IndexedCollection<Post> openCounted() {
    IndexedCollection<Post> posts =
        database.openCollection(
            name, Post.class, BY_SLUG.counted(), BY_SECTION.counted(), BY_WORD.counted());
    posts.buildMemberCount();
    return posts;
  }

  private static void buildCounts(IndexedCollection<Post> posts) {
    posts.buildIndex(BY_WORD.counted());
    posts.buildIndex(BY_SECTION.counted());
    posts.buildMemberCount();
  }

  /** Keeps the number of members in each section, but not that of each word. */
  private void replacePosts(IndexedCollection<Post> posts, AtomicBoolean isBuilt) {
    for (int next = 0; !isBuilt.get(); next++) {
      int number = next;
      database.execute(
          tx -> {
            tx.delete(posts.find(tx, BY_SLUG, "s" + number).orElseThrow().reference());
            posts.insert(tx, createPost(number + 6000));
          });
    }
  }

  private void assertCounts(
      IndexedCollection<Post> posts, long memberCount, Map<String, Long> countsBySection) {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.countMembers(snapshot)).isEqualTo(memberCount);
      assertThat(posts.select(snapshot, BY_SECTION.counted()).countByKey())
          .isEqualTo(countsBySection);
      assertThat(posts.checkIndexes(snapshot).violations()).isEmpty();
    }
  }

  private static StoredCollection readStored(
      IndexedCollection<Post> posts, ObjectSnapshot snapshot) {
    return CollectionVersion.getVersion(snapshot, posts.definitions.oid()).stored;
  }

  private static Post createPost(int number) {
    return new Post("s" + number, "x" + number % 3, "tide w" + number);
  }
}
