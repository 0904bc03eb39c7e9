package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every combination of conditions gives its plain meaning or throws. */
class IndexQueryTest {
  record Post(String text) {}

  record Author(String name) {}

  record Unregistered(int number) {}

  private record Condition(
      UnaryOperator<IndexQuery<Post, String, Void>> narrowing, Predicate<String> acceptsKey) {}

  private static final Index<Post, String, Void> BY_TEXT =
      Index.declareUnique("byText", Post.class, String.class, Post::text);
  private static final Index<Post, String, Void> BY_WORD =
      Index.declareMultiValued(
          "byWord", Post.class, String.class, post -> Words.splitText(post.text()));
  private static final List<String> TEXTS = List.of("blue", "calm", "calm blue sea", "sea");

  private static final Condition EQUAL_TO = new Condition(q -> q.equalTo("calm"), "calm"::equals);
  private static final List<Condition> PREFIXES =
      List.of(
          new Condition(query -> query.startingWith("ca"), key -> key.startsWith("ca")),
          new Condition(query -> query.startingWith("s"), key -> key.startsWith("s")));
  private static final List<Condition> BOUNDS =
      List.of(
          new Condition(query -> query.atLeast("calm"), key -> key.compareTo("calm") >= 0),
          new Condition(query -> query.greaterThan("calm"), key -> key.compareTo("calm") > 0),
          new Condition(query -> query.atMost("calm"), key -> key.compareTo("calm") <= 0),
          new Condition(query -> query.lessThan("sea"), key -> key.compareTo("sea") < 0));
  private static final List<Condition> CONDITIONS =
      Stream.of(List.of(EQUAL_TO), PREFIXES, BOUNDS).flatMap(List::stream).toList();

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Post.class, Author.class);
  private final IndexedCollection<Post> posts =
      database.openCollection(UUID.randomUUID().toString(), Post.class, BY_TEXT, BY_WORD);
  private final List<Ref<Post>> members =
      database.run(tx -> TEXTS.stream().map(text -> posts.insert(tx, new Post(text))).toList());

  @Test
  void twoConditionsNarrowOneKeyOrThrow() {
    try (ObjectSnapshot snapshot = database.begin()) {
      for (Condition first : CONDITIONS) {
        for (Condition second : CONDITIONS) {
          assertNarrowsKeys(posts.select(snapshot, BY_TEXT), first, second);
          var words = posts.select(snapshot, BY_WORD);
          List<Condition> pair = List.of(first, second);
          if (pair.contains(EQUAL_TO) || PREFIXES.containsAll(pair)) {
            assertThatThrownBy(() -> second.narrowing.apply(first.narrowing.apply(words)))
                .isInstanceOf(IllegalStateException.class);
          } else {
            assertNarrowsKeys(words, first, second);
          }
        }
      }
    }
  }

  @Test
  void withBothKeysAcceptsNoOtherCondition() {
    try (ObjectSnapshot snapshot = database.begin()) {
      var words = posts.select(snapshot, BY_WORD);
      for (Condition other : CONDITIONS) {
        assertThatThrownBy(() -> other.narrowing.apply(words.withBothKeys("calm", "blue")))
            .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> other.narrowing.apply(words).withBothKeys("calm", "blue"))
            .isInstanceOf(IllegalStateException.class);
      }
      assertThat(words.withBothKeys("sea", "sea").countEntries()).isEqualTo(2);
      var swapped = words.withBothKeys("blue", "calm").listEntries().getFirst();
      var both = words.withBothKeys("calm", "blue");
      assertThat(both.listEntries()).hasSize(1);
      assertThat(both.after(swapped).listEntries()).isEmpty();
      assertThat(both.descending().after(swapped).listEntries()).isEmpty();
    }
  }

  @Test
  void orderOfTheCallsDoesNotMatter() {
    try (ObjectSnapshot snapshot = database.begin()) {
      var all = posts.select(snapshot, BY_TEXT);
      var entries = all.listEntries();
      assertThat(listKeys(all.limit(1).descending().lessThan("sea")))
          .containsExactly("calm blue sea");
      assertThat(listKeys(all.after(entries.get(2)).after(entries.get(0)))).containsExactly("sea");
      assertThat(listKeys(all.after(entries.get(1)).after(entries.get(3)).descending()))
          .containsExactly("blue");
    }
  }

  @Test
  void checkNeedsTheSnapshotOfTheQuery() {
    try (ObjectSnapshot earlier = database.begin()) {
      var query = posts.select(earlier, BY_TEXT).equalTo("gale");
      database.run(tx -> posts.insert(tx, new Post("gale")));
      assertThatThrownBy(() -> database.run(tx -> query.checkCurrent(tx)))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void longWordIsFoundByItsPrefixButALongerPrefixIsRefused() {
    String prefix = "x".repeat(Words.MAX_PREFIX_CHARS);
    Post post = new Post(prefix + "yz");
    database.run(tx -> posts.insert(tx, post));
    try (ObjectSnapshot snapshot = database.begin()) {
      var words = posts.select(snapshot, BY_WORD);
      assertThat(words.startingWith(prefix).listValues()).containsExactly(post);
      assertThat(words.equalTo(Words.createKey(post.text())).listValues()).containsExactly(post);
      assertThatThrownBy(() -> words.startingWith(prefix + "y")).hasMessageContaining("first 64");
      assertThatThrownBy(() -> words.atLeast(prefix + "y")).hasMessageContaining("first 64");
      assertThat(posts.select(snapshot, BY_TEXT).startingWith(prefix + "y").countEntries()).isOne();
    }
  }

  @Test
  void oidOfAnotherObjectGivesNoReference() {
    Ref<Post> member = members.getFirst();
    long postOid = database.run(tx -> tx.create(new Post("no member"))).oid();
    long authorOid = database.run(tx -> tx.create(new Author("Ann"))).oid();
    long unregisteredOid =
        ObjectDatabase.open(database.getClient(), Unregistered.class)
            .run(tx -> tx.create(new Unregistered(1)))
            .oid();
    long untypedOid = database.getClient().run(tx -> tx.create(new byte[1]));
    var others = database.openCollection(UUID.randomUUID().toString(), Post.class);
    database.run(tx -> tx.delete(members.getLast()));
    try (ObjectSnapshot snapshot = database.begin()) {
      assertThat(posts.findMember(snapshot, member.oid()))
          .contains(new Member<>(member, new Post("blue")));
      assertThat(others.findMember(snapshot, member.oid())).isEmpty();
      assertThat(posts.findMember(snapshot, postOid)).isEmpty();
      assertThat(snapshot.findReference(postOid, Post.class)).contains(new Ref<>(postOid));
      for (long oid :
          List.of(
              authorOid,
              unregisteredOid,
              untypedOid,
              members.getLast().oid(),
              posts.definitions.oid(),
              0L,
              -1L,
              1L << 35,
              Long.MAX_VALUE)) {
        assertThat(posts.findMember(snapshot, oid)).isEmpty();
        assertThat(snapshot.findReference(oid, Post.class)).isEmpty();
      }
    }
  }

  private static void assertNarrowsKeys(
      IndexQuery<Post, String, Void> all, Condition first, Condition second) {
    assertThat(listKeys(second.narrowing.apply(first.narrowing.apply(all))))
        .isEqualTo(listKeys(all).stream().filter(first.acceptsKey.and(second.acceptsKey)).toList());
  }

  private static List<String> listKeys(IndexQuery<Post, String, Void> query) {
    return query.streamEntries().map(IndexEntry::getKey).toList();
  }
}
