package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Code versions with different types share one stored definition, or are refused. */
class IndexEvolutionTest {
  @StoredType(name = "Post")
  record Post(String slug) {}

  @StoredType(name = "Post")
  record RatedPost(String slug, @StoredField(defaultValue = "3") int stars) {}

  @StoredType(name = "Post")
  record WidePost(Optional<String> slug, @StoredField(defaultValue = "3") long stars) {}

  @StoredType(name = "Post")
  record OtherDefaultPost(String slug, @StoredField(defaultValue = "1") int stars) {}

  @StoredType(name = "Post")
  record AliasedPost(@StoredField(aliases = "path") String slug) {}

  @StoredType(name = "Post")
  record RenamedPost(@StoredField(aliases = "slug") String path) {}

  @StoredType(name = "Post")
  record NumberedPost(int slug) {}

  @StoredType(name = "Post")
  record IdentifiedPost(String slug, @StoredField(defaultToEmpty = true) UUID id) {
    IdentifiedPost {
      id = id == null ? UUID.randomUUID() : id;
    }
  }

  @StoredType(name = "Post")
  record EmptyPost() {}

  @StoredType(name = "Post")
  record PathPost(String path) {}

  @StoredType(name = "Post")
  record DefaultSlugPost(String slug) {
    DefaultSlugPost {
      slug = slug == null ? "general" : slug;
    }
  }

  record Author(String name) {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<RatedPost, Integer, Void> BY_STARS =
      Index.declareNonUnique("byStars", RatedPost.class, int.class, RatedPost::stars);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Post.class, Author.class);
  private final IndexedCollection<Post> posts = database.openCollection(name, Post.class, BY_SLUG);
  private final Ref<Post> first = database.run(tx -> posts.insert(tx, new Post("first")));

  @Test
  void codeWithoutAFieldMaintainsItsIndex() {
    ObjectDatabase newer = openVersion(RatedPost.class);
    IndexedCollection<RatedPost> rated = newer.openCollection(name, RatedPost.class);
    rated.buildIndex(BY_STARS);
    long oid = newer.run(tx -> rated.insert(tx, new RatedPost("best", 5))).oid();
    database.run(tx -> tx.set(new Ref<>(oid), new Post("kept")));
    database.run(tx -> posts.insert(tx, new Post("old")));
    assertThat(newer.<List<RatedPost>>read(tx -> rated.select(tx, BY_STARS).listValues()))
        .containsExactly(
            new RatedPost("first", 3), new RatedPost("old", 3), new RatedPost("kept", 5));
    assertThat(database.read(posts::checkIndexes)).isEqualTo(new IndexReport(3, 6, List.of()));
  }

  @Test
  void widerTypesHaveTheSameDefinitionButAnotherDefaultDoesNot() {
    openVersion(RatedPost.class).openCollection(name, RatedPost.class).buildIndex(BY_STARS);
    var bySlug =
        Index.declareUnique(
            "bySlug", WidePost.class, String.class, post -> post.slug().orElse(null));
    var byStars = Index.declareNonUnique("byStars", WidePost.class, long.class, WidePost::stars);
    ObjectDatabase wide = openVersion(WidePost.class);
    var widePosts = wide.openCollection(name, WidePost.class, bySlug, byStars);
    assertThat(wide.<Long>read(tx -> widePosts.select(tx, byStars).equalTo(3L).countEntries()))
        .isEqualTo(1);
    var otherDefault =
        Index.declareNonUnique(
            "byStars", OtherDefaultPost.class, int.class, OtherDefaultPost::stars);
    assertThatThrownBy(
            () ->
                openVersion(OtherDefaultPost.class)
                    .openCollection(name, OtherDefaultPost.class, otherDefault))
        .hasMessageContaining("stored as NON_UNIQUE(integer: stars?3), but declared as");
  }

  @Test
  void newStoredNameNeedsAnIndexThatKnowsIt() {
    ObjectDatabase renamed = openVersion(RenamedPost.class);
    Ref<RenamedPost> member = new Ref<>(first.oid());
    assertThatThrownBy(() -> renamed.run(tx -> tx.set(member, new RenamedPost("new"))))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("only under a former name");

    var aliased =
        openVersion(AliasedPost.class)
            .openCollection(
                name,
                AliasedPost.class,
                Index.declareUnique("bySlug", AliasedPost.class, String.class, AliasedPost::slug));
    aliased.buildIndex(
        Index.declareUnique("byPath", AliasedPost.class, String.class, AliasedPost::slug));
    aliased.dropIndex("bySlug");
    var byPath = Index.declareUnique("byPath", RenamedPost.class, String.class, RenamedPost::path);
    var renamedPosts = renamed.openCollection(name, RenamedPost.class, byPath);
    renamed.run(tx -> tx.set(member, new RenamedPost("new")));
    assertThat(renamed.<List<RenamedPost>>read(tx -> renamedPosts.select(tx, byPath).listValues()))
        .containsExactly(new RenamedPost("new"));
  }

  @Test
  void newStoredNameIsRefusedForAMemberThatLacksTheField() {
    ObjectDatabase oldest = openVersion(EmptyPost.class);
    var oldestPosts = oldest.openCollection(name, EmptyPost.class);
    long oid = oldest.run(tx -> oldestPosts.insert(tx, new EmptyPost())).oid();
    ObjectDatabase renamed = openVersion(RenamedPost.class);
    assertThatThrownBy(() -> renamed.run(tx -> tx.set(new Ref<>(oid), new RenamedPost("first"))))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("only under a former name");
  }

  @Test
  void defaultThatAConstructorStartsToSupplyIsAnotherDefinition() {
    var bySlug =
        Index.declareUnique("bySlug", DefaultSlugPost.class, String.class, DefaultSlugPost::slug);
    assertThatThrownBy(
            () ->
                openVersion(DefaultSlugPost.class)
                    .openCollection(name, DefaultSlugPost.class, bySlug))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(
            "stored as UNIQUE(string: slug), but declared as UNIQUE(string: slug!)");
  }

  @Test
  void addedAliasIsRefusedIfAMemberIsStoredUnderIt() {
    var bySlug = Index.declareUnique("bySlug", AliasedPost.class, String.class, AliasedPost::slug);
    posts.insertAll(IntStream.range(0, 600).mapToObj(number -> new Post("post" + number)));
    openVersion(AliasedPost.class).openCollection(name, AliasedPost.class, bySlug);

    ObjectDatabase oldest = openVersion(PathPost.class);
    var oldestPosts = oldest.openCollection(name, PathPost.class);
    long oid = oldest.run(tx -> oldestPosts.insert(tx, new PathPost("old"))).oid();
    assertThatThrownBy(
            () -> openVersion(AliasedPost.class).openCollection(name, AliasedPost.class, bySlug))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("gives object %s other entries", oid);
  }

  @Test
  void fieldOfAnotherTypeIsRefused() {
    ObjectDatabase numbered = openVersion(NumberedPost.class);
    var numberedPosts = numbered.openCollection(name, NumberedPost.class);
    assertThatThrownBy(() -> numbered.run(tx -> numberedPosts.insert(tx, new NumberedPost(1))))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("bySlug", "another type");
    assertThatThrownBy(() -> database.openCollection(name, Author.class))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("members of the types [Post]");
  }

  @Test
  void valueThatAConstructorSuppliesIsStoredBeforeItIsIndexed() {
    var byId = Index.declareUnique("byId", IdentifiedPost.class, UUID.class, IdentifiedPost::id);
    ObjectDatabase newer = openVersion(IdentifiedPost.class);
    var identified = newer.openCollection(name, IdentifiedPost.class, byId);
    identified.defineIndex(byId);
    assertThatThrownBy(() -> CollectionAdmin.open(database.getClient(), name).finishBuilds())
        .hasMessageContaining("lacks the field id");
    assertThatThrownBy(() -> database.run(tx -> posts.insert(tx, new Post("old"))))
        .hasMessageContaining("lacks the field id");
    identified.buildIndex(byId);
    try (ObjectSnapshot snapshot = newer.begin()) {
      UUID id = snapshot.get(new Ref<IdentifiedPost>(first.oid())).id();
      assertThat(identified.find(snapshot, byId, id)).isPresent();
      assertThat(identified.checkIndexes(snapshot)).isEqualTo(new IndexReport(1, 2, List.of()));
    }
  }

  private ObjectDatabase openVersion(Class<?> type) {
    return ObjectDatabase.open(database.getClient(), type);
  }
}
