package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.codec.KeyWriter;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class IndexedCollectionTest {
  @StoredType(name = "Post")
  record Post(String slug, String section, int day, String title, String body) {
    Post withBody(String newBody) {
      return new Post(slug, section, day, title, newBody);
    }
  }

  @StoredType(name = "Post")
  record RatedPost(String slug, String section, int day, String title, String body, int stars) {}

  record SectionDay(String section, int day) {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<Post, String, String> BY_SECTION =
      Index.declareNonUnique("bySection", Post.class, String.class, post -> post.section())
          .orderedBy(int.class, post -> post.day())
          .including(String.class, Post::title);
  private static final Index<Post, String, Void> BY_WORD =
      Index.declareMultiValued(
              "byWord", Post.class, String.class, post -> List.of(post.body().split(" ")))
          .orderedBy(int.class, Post::day);
  private static final Index<Post, SectionDay, Void> BY_SECTION_DAY =
      Index.declareNonUnique(
          "bySectionDay",
          Post.class,
          SectionDay.class,
          post -> new SectionDay(post.section(), post.day()));
  private static final Index<Post, String, Void> BY_TITLE =
      Index.declareUnique("byTitle", Post.class, String.class, Post::title);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private ObjectDatabase database;
  private IndexedCollection<Post> posts;

  @BeforeEach
  void openCollection() {
    database = SERVER.openDatabase(Post.class);
    posts = database.openCollection(name, Post.class, BY_SLUG, BY_SECTION, BY_WORD);
  }

  @Test
  void parallelStreamKeepsTheOrderOfEntries() {
    insertPosts(500);
    database.read(
        snapshot -> {
          var query = posts.select(snapshot, BY_SLUG);
          assertThat(query.streamEntries().parallel().map(IndexEntry::getKey).toList())
              .hasSize(500)
              .isSorted();
        });
  }

  @Test
  void queriesSelectByKeyRangePrefixAndIntersection() {
    insertPosts(30);
    database.read(
        snapshot -> {
          assertThat(posts.find(snapshot, BY_SLUG, "s7").orElseThrow().value())
              .isEqualTo(createPost(7));
          assertThat(posts.find(snapshot, BY_SLUG, "s")).isEmpty();
          var slugs = posts.select(snapshot, BY_SLUG);
          assertThat(listDays(slugs.greaterThan("s2").atMost("s22"))).containsExactly(20, 21, 22);
          assertThat(listDays(slugs.atLeast("s2").lessThan("s22"))).containsExactly(2, 20, 21);
          assertThat(slugs.startingWith("s1").countEntries()).isEqualTo(11);
          assertThat(slugs.atLeast("s3").lessThan("s2").listEntries()).isEmpty();
          var sections = posts.select(snapshot, BY_SECTION);
          assertThat(sections.equalTo("odd").descending().limit(2).listIncluded())
              .containsExactly("t29", "t27");
          assertThat(sections.greaterThan("even").countEntries()).isEqualTo(15);
          assertThat(sections.atMost("even").countEntries()).isEqualTo(15);
          assertThat(sections.limit(0).listValues()).isEmpty();
          var both = posts.select(snapshot, BY_WORD).withBothKeys("a0", "b1").descending();
          assertThat(listDays(both)).containsExactly(21, 6);
          assertThat(listDays(both.after(both.limit(1).listEntries().getFirst())))
              .containsExactly(6);
          assertThat(both.listEntries().getFirst().getKey()).isEqualTo("a0");
        });
  }

  @Test
  void writesOnlyTheChangedKeysAndSeesThem() {
    Ref<Post> post = insertPosts(1).getFirst();
    try (ObjectTransaction tx = database.begin()) {
      tx.update(post, old -> old.withBody("all a0 new new"));
      assertThat(tx.getWriteCount()).as("the object, b0 and new").isEqualTo(3);
      assertThat(listDays(posts.select(tx, BY_WORD).withBothKeys("new", "all"))).containsExactly(0);
      assertThat(posts.select(tx, BY_WORD).equalTo("b0").listEntries()).isEmpty();
      tx.commit();
    }
    try (ObjectTransaction tx = database.begin()) {
      tx.update(post, old -> new Post(old.slug(), old.section(), 0, "changed", old.body()));
      assertThat(tx.getWriteCount()).as("the object and its included title").isEqualTo(2);
      tx.commit();
    }
    assertIndexesMatch(posts, 1, 5);
    database.run(tx -> tx.delete(post));
    assertIndexesMatch(posts, 0, 0);
  }

  @Test
  void uniqueViolationHasNoEffectAndConcurrentOneConflicts() {
    Ref<Post> existing = insertPosts(1).getFirst();
    try (ObjectTransaction first = database.begin();
        ObjectTransaction second = database.begin();
        ObjectTransaction third = database.begin()) {
      assertThatThrownBy(() -> posts.insert(first, createPost(0)))
          .isInstanceOfSatisfying(
              UniqueViolationException.class,
              e -> assertThat(e.getExistingMember()).isEqualTo(existing))
          .hasMessageContainingAll("bySlug", name, "s0");
      assertThat(first.getWriteCount()).isZero();
      posts.insert(first, createPost(1));
      posts.insert(second, createPost(1));
      posts.insert(third, createPost(2));
      first.commit();
      assertThatThrownBy(second::commit).isInstanceOf(ConflictException.class);
      third.commit();
    }
    assertThatThrownBy(() -> database.run(tx -> tx.set(existing, createPost(1))))
        .isInstanceOf(UniqueViolationException.class);
    assertIndexesMatch(posts, 3, 15);
  }

  @Test
  void writersHoldTheirDefinitionChecksTogether() {
    List<Ref<Post>> references = insertPosts(2);
    try (ObjectTransaction first = database.begin();
        ObjectTransaction second = database.begin()) {
      first.unwrap().setIsolation(Isolation.SERIALIZABLE);
      first.update(references.get(0), old -> old.withBody("all same"));
      second.update(references.get(1), old -> old.withBody("all same"));
      first.unwrap().vote();
      second.commit();
      first.unwrap().finish();
    }
    assertIndexesMatch(posts, 2, 8);
  }

  @Test
  void longKeyIsRefusedAndLongOrNullIncludedValueIsComputed() {
    String longText = "x".repeat(5000);
    database.run(
        tx -> {
          assertThatThrownBy(() -> posts.insert(tx, createPost(0).withBody("short " + longText)))
              .isInstanceOf(IllegalArgumentException.class)
              .hasMessageContainingAll("byWord", "5002 bytes", "500");
          posts.insert(tx, new Post("y".repeat(499), "news", 1, longText, "a"));
          posts.insert(tx, new Post(null, "news", 2, null, "a"));
          posts.insert(tx, new Post(null, "news", 3, "", "a"));
          posts.insert(tx, new Post(null, "z".repeat(497), 4, "v".repeat(479), "a"));
        });
    database.read(
        snapshot -> {
          assertThat(posts.select(snapshot, BY_SECTION).listIncluded())
              .containsExactly(longText, null, "", "v".repeat(479));
          assertThat(posts.find(snapshot, BY_SLUG, "y".repeat(5000))).isEmpty();
          assertThat(listDays(posts.select(snapshot, BY_SLUG).atMost("y".repeat(5000))))
              .containsExactly(1);
          assertThat(listDays(posts.select(snapshot, BY_WORD).equalTo(longText))).isEmpty();
          assertThat(listDays(posts.select(snapshot, BY_WORD).withBothKeys("a", longText)))
              .isEmpty();
        });
    assertIndexesMatch(posts, 4, 9);
  }

  @Test
  void queryCheckConflictsWithChangeOfIncludedValueThatIsNotStored() {
    Ref<Post> post = database.run(tx -> posts.insert(tx, new Post("s", "news", 1, null, "a")));
    for (String title : new String[] {"a".repeat(500), "b".repeat(500), null}) {
      try (ObjectTransaction reader = database.begin()) {
        posts.select(reader, BY_SECTION).equalTo("news").checkCurrent(reader);
        reader.create(createPost(0));
        database.run(tx -> tx.set(post, new Post("s", "news", 1, title, "a")));
        assertThatThrownBy(reader::commit).isInstanceOf(ConflictException.class);
      }
    }
    assertIndexesMatch(posts, 1, 3);
  }

  @Test
  void queryCheckConflictsWithAnInsertDuringADrop() {
    try (ObjectTransaction reader = database.begin()) {
      posts.select(reader, BY_SECTION).equalTo("news").checkCurrent(reader);
      reader.create(createPost(0));
      database.run(tx -> posts.admin.openLifecycle(tx).startDrop(BY_SECTION.getName()));
      database.run(tx -> posts.insert(tx, new Post("s", "news", 1, "t", "a")));
      assertThatThrownBy(reader::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void codeWithoutADeclarationMaintainsEveryIndex() {
    List<Ref<Post>> references = insertPosts(2);
    ObjectDatabase other = SERVER.openDatabase(Post.class);
    other.run(tx -> tx.update(references.getFirst(), old -> old.withBody("changed")));
    SERVER.openDatabase().run(tx -> tx.delete(references.getLast()));
    IndexedCollection<Post> partial = other.openCollection(name, Post.class);
    other.run(tx -> partial.insert(tx, createPost(2)));
    assertThatThrownBy(() -> other.run(tx -> partial.insert(tx, createPost(0))))
        .isInstanceOf(UniqueViolationException.class);
    TestDatabase.catchUp(database);
    assertIndexesMatch(posts, 2, 8);
    assertThat(partial.dropIndex("byWord")).isTrue();
    assertThat(partial.dropIndex("byWord")).isFalse();
    TestDatabase.catchUp(database);
    assertThatThrownBy(() -> database.read(snapshot -> posts.select(snapshot, BY_WORD)))
        .isInstanceOf(IncompleteIndexException.class);
    posts.buildIndex(BY_WORD);
    assertIndexesMatch(posts, 2, 8);
  }

  @Test
  void anotherDefinitionOfOneNameIsRefused() {
    ObjectDatabase other = SERVER.openDatabase(Post.class);
    var upperCase =
        Index.declareUnique(
            "bySlug", Post.class, String.class, post -> post.slug().toUpperCase(Locale.ROOT));
    assertThatThrownBy(() -> other.openCollection(name, Post.class, upperCase))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(
            "stored as UNIQUE(string: slug), but declared as UNIQUE(string: upper_case[16](slug))");
    var absoluteDay =
        Index.declareNonUnique("bySection", Post.class, String.class, Post::section)
            .orderedBy(int.class, post -> post.day() < 0 ? -post.day() : post.day())
            .including(String.class, Post::title);
    var nonUnique = Index.declareNonUnique("bySlug", Post.class, String.class, Post::slug);
    for (Index<Post, String, ?> changed : List.of(upperCase, absoluteDay, nonUnique)) {
      assertThatThrownBy(() -> database.read(snapshot -> posts.select(snapshot, changed)))
          .isInstanceOf(SchemaException.class);
      assertThatThrownBy(() -> posts.buildIndex(changed)).isInstanceOf(SchemaException.class);
    }
  }

  @Test
  void serversRefuseByteLevelWritesOfEveryPart() {
    long memberOid = insertPosts(1).getFirst().oid();
    StoredCollection stored = database.read(tx -> tx.get(posts.definitions));
    List<Consumer<Transaction>> writes = new ArrayList<>();
    for (long oid :
        List.of(
            memberOid, posts.definitions.oid(), stored.membersDescriptor().orElseThrow().oid())) {
      writes.add(tx -> tx.store(oid, new byte[] {1}));
      writes.add(tx -> tx.allowDanglingReferences().store(oid, tx.load(oid)));
      writes.add(tx -> tx.delete(oid));
      writes.add(
          tx -> InternalTransaction.fromTransaction(tx).replaceWithMap(new MapHandle(oid, 4096)));
    }
    for (MapHandle handle :
        List.of(new MemberMap(stored).getHandle(), stored.findIndex("byWord").getHandle())) {
      writes.add(tx -> tx.openMap(handle, NodeCache.NONE).remove(new byte[1]));
      writes.add(tx -> tx.openMap(handle, NodeCache.NONE).clear());
      writes.add(tx -> tx.openMap(handle, NodeCache.NONE).delete());
    }
    writes.add(tx -> database.wrap(tx).set(posts.definitions, stored));
    writes.add(tx -> database.wrap(tx).delete(stored.membersDescriptor().orElseThrow()));
    for (Consumer<Transaction> write : writes) {
      try (Transaction transaction = database.getClient().beginLatest()) {
        write.accept(transaction);
        assertThatThrownBy(transaction::commit)
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("indexed collection");
      }
    }
  }

  @Test
  void byteLevelWriteOfAnIndexIsRefusedBeforeAndAfterATypedOne() {
    MapHandle handle = database.read(snapshot -> getStored(snapshot, BY_SLUG).getHandle());
    try (ObjectTransaction tx = database.begin()) {
      tx.unwrap().openMap(handle, NodeCache.NONE).remove(new byte[1]);
      posts.insert(tx, createPost(1));
      assertThatThrownBy(tx::commit).isInstanceOf(RefusedException.class);
    }
    database.execute(
        tx -> {
          long oid = posts.insert(tx, createPost(1)).oid();
          assertThatThrownBy(() -> tx.unwrap().openMap(handle, NodeCache.NONE).clear())
              .hasMessageContaining("indexed collection");
          assertThatThrownBy(() -> tx.unwrap().delete(oid))
              .hasMessageContaining("indexed collection");
        });
    assertIndexesMatch(posts, 1, 5);
  }

  @Test
  void byteLevelCopyOfAMemberIsNoMember() {
    long oid = insertPosts(1).getFirst().oid();
    Ref<Post> copy = new Ref<>(database.getClient().run(tx -> tx.create(tx.load(oid))));
    assertThat(database.<Boolean>read(tx -> posts.findMember(tx, copy.oid()).isEmpty())).isTrue();
    database.run(tx -> tx.delete(copy));
    assertIndexesMatch(posts, 1, 5);
  }

  @Test
  void byteLevelWriteThatChecksTheDefinitionsIsRefused() {
    long oid = insertPosts(1).getFirst().oid();
    try (Transaction transaction = database.getClient().beginLatest()) {
      transaction.checkCurrent(posts.definitions.oid()).delete(oid);
      assertThatThrownBy(transaction::commit).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void serializableByteLevelWriteThatReadTheDefinitionsIsRefused() {
    Ref<Post> post = insertPosts(1).getFirst();
    byte[] earlier = database.getClient().read(tx -> tx.load(post.oid()));
    database.run(tx -> tx.set(post, createPost(1)));
    MapHandle handle = new MapHandle(post.oid(), 4096);
    List<Consumer<Transaction>> writes =
        List.of(
            tx -> tx.store(post.oid(), earlier),
            tx -> tx.store(post.oid(), new byte[1]),
            tx -> InternalTransaction.fromTransaction(tx).replaceWithMap(handle),
            tx ->
                InternalTransaction.fromTransaction(tx)
                    .replaceWithMap(handle)
                    .openMap(handle, NodeCache.NONE)
                    .delete(),
            tx -> tx.delete(post.oid()));
    for (Consumer<Transaction> write : writes) {
      try (Transaction transaction = database.getClient().begin()) {
        transaction.setIsolation(Isolation.SERIALIZABLE).load(posts.definitions.oid());
        write.accept(transaction);
        assertThatThrownBy(transaction::commit).hasMessageContaining("indexed collection");
      }
      try (Transaction transaction = database.getClient().begin()) {
        write.accept(transaction);
        posts.insert(database.wrap(transaction), createPost(2));
        assertThatThrownBy(transaction::commit).hasMessageContaining("indexed collection");
      }
    }
    assertThat(database.read(posts::checkIndexes).violations()).isEmpty();
  }

  @Test
  void byteLevelDeleteIsRefusedIfAnotherMapWritesTheMemberKey() {
    List<Ref<Post>> members = insertPosts(2);
    Ref<Post> deleted = members.getFirst();
    PersistentSortedSet<Ref<Post>> favorites =
        database.run(tx -> PersistentSortedSet.<Post>createOfReferences(tx).addAll(tx, members));
    try (Transaction transaction = database.getClient().beginLatest()) {
      transaction.delete(deleted.oid());
      ObjectTransaction typed = database.wrap(transaction);
      typed.set(members.getLast(), createPost(2));
      favorites.remove(typed, deleted);
      assertThatThrownBy(transaction::commit)
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("indexed collection");
    }
    assertThat(database.read(posts::checkIndexes).violations()).isEmpty();
  }

  @Test
  void memberThatWasReplacedBeforeWrapCannotBeAdded() {
    Ref<Post> member = insertPosts(1).getFirst();
    Ref<Post> nonMember = database.run(tx -> tx.create(createPost(1)));
    try (Transaction transaction = database.getClient().begin()) {
      transaction.store(member.oid(), transaction.load(nonMember.oid()));
      posts.add(database.wrap(transaction), member);
      assertThatThrownBy(transaction::commit).isInstanceOf(RefusedException.class);
    }
    try (Transaction transaction = database.getClient().begin()) {
      transaction.store(nonMember.oid(), transaction.load(nonMember.oid()));
      assertThat(posts.add(database.wrap(transaction), nonMember)).isTrue();
      transaction.commit();
    }
    assertThat(database.read(posts::checkIndexes).violations()).isEmpty();
  }

  @Test
  void byteLevelWriteBesideATypedOneIsRefused() {
    long oid = insertPosts(1).getFirst().oid();
    assertThatThrownBy(
            () ->
                database.execute(
                    tx -> {
                      posts.insert(tx, createPost(1));
                      tx.unwrap().delete(oid);
                    }))
        .hasMessageContaining("byte-level write");
  }

  @Test
  void byteLevelWriteKeepsUniqueKeys() {
    Ref<Post> post = insertPosts(1).getFirst();
    byte[] earlier = database.getClient().read(tx -> tx.loadVersion(post.oid()).data());
    database.run(tx -> tx.set(post, createPost(1)));
    insertPosts(1);
    assertThatThrownBy(() -> database.run(tx -> tx.unwrap().store(post.oid(), earlier)))
        .isInstanceOf(TidemarkException.class);
  }

  @Test
  void changedFunctionKeepsUniqueKeys() {
    insertPosts(20);
    Post post = new Post("Tide", "news", 1, "t", "a");
    database.run(tx -> posts.insert(tx, post));
    ObjectDatabase other = SERVER.openDatabase(Post.class);
    var lowerCase =
        Index.declareUnique(
            "bySlug", Post.class, String.class, value -> value.slug().toLowerCase(Locale.ROOT));
    assertThatThrownBy(
            () -> {
              var changed = other.openCollection(name, Post.class, lowerCase, BY_SECTION, BY_WORD);
              other.run(tx -> changed.insert(tx, post));
            })
        .isInstanceOfAny(SchemaException.class, UniqueViolationException.class);
  }

  @Test
  void buildResumesAfterViolationAndQueriesWaitForIt() {
    List<Ref<Post>> references = insertPosts(200);
    database.run(tx -> tx.set(references.get(150), new Post("s150", "even", 150, "t3", "all")));
    var extended =
        database.openCollection(
            name, Post.class, BY_SLUG, BY_SECTION, BY_WORD, BY_TITLE, BY_SECTION_DAY);
    assertThatThrownBy(() -> extended.buildIndex(BY_TITLE))
        .isInstanceOf(UniqueViolationException.class);
    assertThatThrownBy(() -> database.read(snapshot -> extended.find(snapshot, BY_TITLE, "t1")))
        .isInstanceOf(IncompleteIndexException.class);
    database.run(tx -> tx.set(references.get(150), createPost(150)));
    ObjectDatabase other = SERVER.openDatabase(Post.class);
    other
        .openCollection(name, Post.class, BY_SLUG, BY_SECTION, BY_WORD, BY_TITLE)
        .buildIndex(BY_TITLE);
    TestDatabase.catchUp(database);
    extended.buildIndex(BY_SECTION_DAY);
    assertIndexesMatch(extended, 200, 1400);
    database.read(
        snapshot -> {
          var odd = extended.select(snapshot, BY_SECTION_DAY).withPrefix("odd");
          assertThat(listDays(odd.lessThan(new SectionDay("odd", 6)))).containsExactly(1, 3, 5);
        });
  }

  @Test
  void dropsAnIndexOfSeveralBatches() {
    insertPosts(3000);
    long rootOid = database.read(snapshot -> getStored(snapshot, BY_WORD).root().oid());
    assertThat(posts.dropIndex("byWord")).isTrue();
    assertIndexesMatch(posts, 3000, 6000);
    assertThat(
            database.read(snapshot -> snapshot.find(new Ref<>(rootOid)).isPresent()).booleanValue())
        .isFalse();
  }

  @Test
  void writerThatMissedNewIndexConflicts() {
    insertPosts(1);
    ObjectDatabase other = ObjectDatabase.open(database.getClient(), Post.class);
    var extended = other.openCollection(name, Post.class, BY_SLUG, BY_SECTION, BY_WORD, BY_TITLE);
    try (ObjectTransaction late = database.begin()) {
      posts.insert(late, createPost(1));
      extended.buildIndex(BY_TITLE);
      assertThatThrownBy(late::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void unknownFieldsSurviveAddBuildAndUpdate() {
    ObjectDatabase newer = ObjectDatabase.open(database.getClient(), RatedPost.class);
    Ref<RatedPost> rated = newer.run(tx -> tx.create(new RatedPost("s", "news", 1, "t", "a", 4)));
    Ref<Post> post = new Ref<>(rated.oid());
    var extended =
        database.openCollection(name, Post.class, BY_SLUG, BY_SECTION, BY_WORD, BY_TITLE);
    database.run(
        tx -> {
          assertThat(extended.add(tx, post)).isTrue();
          assertThat(extended.add(tx, post)).isFalse();
        });
    extended.buildIndex(BY_TITLE);
    database.run(tx -> tx.update(post, old -> old.withBody("b c")));
    RatedPost result = newer.read(snapshot -> snapshot.get(rated));
    assertThat(result).isEqualTo(new RatedPost("s", "news", 1, "t", "b c", 4));
    assertIndexesMatch(extended, 1, 5);
    var second = database.openCollection(name + "2", Post.class);
    assertThatThrownBy(() -> database.run(tx -> second.add(tx, post))).hasMessageContaining(name);
  }

  @Test
  void checksReportSurplusAndAbsentEntries() {
    Ref<Post> post = insertPosts(2).getFirst();
    database.run(
        tx -> {
          MapHandle handle = getStored(tx, BY_WORD).getHandle();
          tx.writeProtectedMap(
              handle, map -> map.put(TreeEntry.ofKey(encodeWordKey("extra", post))));
          assertThat(posts.checkIndexes(tx).violations())
              .singleElement()
              .asString()
              .contains("byWord");
          assertThat(posts.checkMembers(tx, List.of(post)).violations()).isEmpty();
          tx.writeProtectedMap(handle, map -> map.remove(encodeWordKey("a0", post)));
          assertThat(posts.checkIndexes(tx).violations()).hasSize(1);
          assertThat(posts.checkMembers(tx, List.of(post)).violations())
              .singleElement()
              .asString()
              .contains("under a0");
        });
  }

  @Test
  void anotherClientReadsItsOwnWriteByTid() {
    ObjectDatabase other = SERVER.openDatabase(Post.class);
    var otherPosts = other.openCollection(name, Post.class, BY_SLUG);
    List<Long> tids = new ArrayList<>();
    database.run(tx -> posts.insert(tx.afterCommit(tids::add), createPost(1)));
    try (ObjectTransaction tx = other.beginAtLeast(tids.getFirst())) {
      assertThat(otherPosts.find(tx, BY_SLUG, "s1")).isPresent();
    }
    database.execute(tx -> insertPost(tx, 2));
    try (ObjectTransaction tx = other.beginLatest()) {
      assertThat(otherPosts.find(tx, BY_SLUG, "s2")).isPresent();
    }
  }

  @Test
  void entryBytesArePinned() {
    Ref<Post> post = database.run(tx -> posts.insert(tx, createPost(7).withBody("ab ab")));
    TreeEntry entry =
        database.read(tx -> posts.select(tx, BY_WORD).listEntries().getFirst().stored);
    String oid = HexFormat.of().formatHex(KeyCodec.create(long.class).encode(post.oid()).data());
    assertThat(HexFormat.of().formatHex(entry.key())).isEqualTo("6162002107" + oid);
    assertThat(entry.getSizeBytes()).isEqualTo(entry.key().length + 6);
  }

  @Test
  void buildConflictsWithAWriterThatLeavesADuplicateKey() {
    List<Ref<Post>> references = insertPosts(2);
    database.run(tx -> tx.set(references.getLast(), new Post("s1", "odd", 1, "t0", "all")));
    assertThatThrownBy(() -> posts.buildIndex(BY_TITLE))
        .isInstanceOf(UniqueViolationException.class);
    try (ObjectTransaction writer = database.begin()) {
      writer.set(references.getLast(), createPost(1));
      database.run(tx -> tx.delete(references.getFirst()));
      database.run(tx -> new IndexBatches(posts.definitions.oid()).buildBatch(tx, _ -> true));
      assertThatThrownBy(writer::commit).isInstanceOf(ConflictException.class);
    }
    posts.buildIndex(BY_TITLE);
    assertIndexesMatch(posts, 1, 4);
  }

  @Test
  void buildStopsAtALongKeyUntilTheMemberIsCorrected() {
    Post post = new Post("s", "news", 1, "t".repeat(600), "a");
    Ref<Post> member = database.run(tx -> posts.insert(tx, post));
    assertThatThrownBy(() -> posts.buildIndex(BY_TITLE))
        .hasMessageContaining("object " + member.oid());
    database.run(tx -> tx.set(member, createPost(1)));
    long writeTid = database.getClient().getLastTid();
    posts.buildIndex(BY_TITLE);
    assertIndexesMatch(posts, 1, 6);
    assertThat(database.getClient().<Long>read(tx -> tx.loadVersion(member.oid()).startTid()))
        .as("a build writes no member")
        .isEqualTo(writeTid);
  }

  /** Returns the key of an entry of day 0 in {@link #BY_WORD}. */
  private static byte[] encodeWordKey(String word, Ref<Post> member) {
    KeyWriter output = new KeyWriter();
    output.writeString(word);
    output.writeLong(0);
    output.writeLong(member.oid());
    return output.toEncoded().data();
  }

  private static Post createPost(int day) {
    String body = "all a%s b%s".formatted(day % 3, day % 5);
    return new Post("s" + day, day % 2 == 0 ? "even" : "odd", day, "t" + day, body);
  }

  private void insertPost(ObjectTransaction tx, int day) {
    posts.insert(tx, createPost(day));
  }

  private List<Ref<Post>> insertPosts(int count) {
    return database.run(
        tx ->
            IntStream.range(0, count).mapToObj(day -> posts.insert(tx, createPost(day))).toList());
  }

  private StoredIndex getStored(ObjectSnapshot snapshot, Index<?, ?, ?> index) {
    return snapshot.get(posts.definitions).findIndex(index.getName());
  }

  private static List<Integer> listDays(IndexQuery<Post, ?, ?> query) {
    return query.listValues().stream().map(Post::day).toList();
  }

  private void assertIndexesMatch(
      IndexedCollection<Post> collection, int memberCount, int entryCount) {
    IndexReport report = database.read(snapshot -> collection.checkIndexes(snapshot));
    assertThat(report).isEqualTo(new IndexReport(memberCount, entryCount, List.of()));
  }
}
