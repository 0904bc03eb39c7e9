package dev.tidemark.objects;

import static dev.tidemark.objects.IndexFixture.BY_SLUG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.IndexFixture.Post;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No query uses an index of an earlier release or another tokenizer, and a rebuild replaces it. */
class IndexRebuildTest {
  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final ObjectDatabase database = ObjectDatabase.open(client, Post.class);
  private long fixtureTid;

  @BeforeEach
  void storeFixture() throws IOException {
    fixtureTid = IndexFixture.storeObjects(client);
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "incomplete", "unfinished"})
  void oldCollectionIsRefusedUntilItsRebuild(String name) {
    IndexedCollection<Post> posts = openPosts(name);
    Ref<Post> member = listMembers(posts).getLast();
    byte[] data = client.read(tx -> tx.load(member.oid()));
    assertNeedsRebuild(() -> database.read(tx -> posts.find(tx, BY_SLUG, "a")));
    assertNeedsRebuild(() -> database.run(tx -> posts.insert(tx, new Post("d"))));
    assertNeedsRebuild(() -> database.run(tx -> tx.set(member, new Post("d"))));
    assertNeedsRebuild(() -> database.run(tx -> tx.delete(member)));
    assertThat(database.<Post>read(tx -> tx.get(member))).isEqualTo(new Post("c"));

    posts.rebuildIndexes();
    assertMembers(posts, "a", "b", "c", "late");
    assertThat(client.<byte[]>read(tx -> tx.load(member.oid()))).isEqualTo(data);
    assertThatThrownBy(() -> client.run(tx -> tx.delete(member.oid())))
        .isInstanceOf(RefusedException.class);
    try (ObjectSnapshot before = database.beginAt(fixtureTid)) {
      assertNeedsRebuild(() -> posts.select(before, BY_SLUG));
    }
    long lastTid = client.getLastTid();
    posts.rebuildIndexes();
    assertThat(client.getLastTid()).as("a second call writes nothing").isEqualTo(lastTid);
  }

  @Test
  void rebuildDeletesTheOldMaps() {
    IndexedCollection<Post> posts = openPosts("unfinished");
    StoredCollection old = database.read(tx -> tx.get(posts.definitions));
    StoredIndex index = old.indexes().getFirst();
    posts.buildIndex(BY_SLUG);
    for (Ref<?> reference :
        List.of(old.members(), index.root(), index.descriptor().orElseThrow())) {
      assertThat(client.<Boolean>read(tx -> tx.loadVersion(reference.oid()).exists())).isFalse();
    }
  }

  @Test
  void rebuildFollowsTheByteLevelWritesOfTheOldRelease() {
    IndexedCollection<Post> posts = openPosts("whole");
    List<Ref<Post>> members = listMembers(posts);
    Ref<Post> nonMember = database.run(tx -> tx.create(new Post("replaced")));
    long copyOid =
        client.run(
            tx -> {
              byte[] lateData = tx.load(members.get(0).oid());
              tx.delete(members.get(0).oid());
              tx.store(members.get(1).oid(), tx.load(nonMember.oid()));
              tx.store(members.get(2).oid(), lateData);
              return tx.create(lateData);
            });
    posts.rebuildIndexes();
    assertMembers(posts, "c", "late");
    database.run(tx -> tx.set(new Ref<>(copyOid), new Post("copy")));
    assertMembers(posts, "c", "late");
    database.execute(
        tx -> List.of(members.get(1), new Ref<Post>(copyOid)).forEach(each -> posts.add(tx, each)));
    assertMembers(posts, "c", "copy", "late", "replaced");
  }

  @Test
  void duplicateKeyIsNamedAndOnlyItsCorrectionTakesAKey() {
    IndexedCollection<Post> posts = openPosts("duplicate");
    List<Ref<Post>> members = listMembers(posts);
    assertThatThrownBy(posts::rebuildIndexes)
        .isInstanceOf(UniqueViolationException.class)
        .hasMessageContainingAll("bySlug", "the key a,", "so object " + members.get(1).oid());
    // The rebuild has not reached the member "c".
    assertNeedsRebuild(() -> database.run(tx -> posts.insert(tx, new Post("c"))));
    assertNeedsRebuild(() -> database.run(tx -> tx.set(members.get(2), new Post("c"))));
    database.run(tx -> tx.set(members.get(1), new Post("late")));
    posts.rebuildIndexes();
    assertMembers(posts, "a", "b", "c", "late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void commandResumesAfterAnyBatchAndBesideWriters(int batchCount) {
    IndexedCollection<Post> posts = openPosts("incomplete");
    List<Ref<Post>> members = listMembers(posts);
    database.execute(
        tx -> posts.admin.openLifecycle(tx).startRebuild(Set.of(), List.of(BY_SLUG), Set.of()));
    IndexBatches batches = new IndexBatches(posts.definitions.oid());
    for (int count = 0; count < batchCount; count++) {
      database.run(tx -> batches.protectBatch(tx) && batches.buildBatch(tx, _ -> true));
    }
    database.run(tx -> tx.delete(members.get(1)).set(members.get(2), new Post("b")));
    CollectionAdmin.open(client, "incomplete").finishBuilds();
    assertMembers(posts, "b", "c", "late");
  }

  @Test
  void undeclaredOldIndexMustBeDroppedFirst() {
    IndexedCollection<Post> posts = database.openCollection("whole", Post.class);
    assertThatThrownBy(posts::rebuildIndexes)
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("bySlug", "openCollection", "drop");
    assertThat(posts.dropIndex("bySlug")).isTrue();
    assertNeedsRebuild(() -> database.run(tx -> posts.insert(tx, new Post("d"))));
    posts.buildIndex(BY_SLUG);
    assertMembers(posts, "a", "b", "c", "late");
  }

  @Test
  void indexOfAnotherTokenizerIsRefusedUntilItsRebuild() {
    var byWord =
        Index.declareMultiValued(
            "byWord", Post.class, String.class, post -> Words.splitText(post.slug()));
    IndexedCollection<Post> posts = database.openCollection("new", Post.class, BY_SLUG, byWord);
    database.run(tx -> posts.insert(tx, new Post("high tide")));
    storeOtherTokenizer(posts, byWord);

    database.openCollection("new", Post.class, BY_SLUG, byWord);
    assertNeedsRebuild(() -> database.read(tx -> posts.select(tx, byWord)));
    assertNeedsRebuild(() -> database.run(tx -> posts.insert(tx, new Post("low tide"))));
    assertThat(database.<Boolean>read(tx -> posts.isComplete(tx, BY_SLUG))).isTrue();
    CollectionAdmin.open(client, "new").rebuildIndexes(Set.of());
    database.run(tx -> posts.insert(tx, new Post("low tide")));
    assertThat(database.<Long>read(tx -> posts.select(tx, byWord).equalTo("tide").countEntries()))
        .isEqualTo(2);
  }

  @Test
  void onlyARebuildReplacesTheIndexOfAnotherTokenizer() {
    var byWord =
        Index.declareMultiValued(
            "byWord", Post.class, String.class, post -> Words.splitText(post.slug()));
    var byLength =
        Index.declareNonUnique("byLength", Post.class, int.class, post -> post.slug().length());
    IndexedCollection<Post> counted =
        database.openCollection("counted", Post.class, BY_SLUG, byWord);
    IndexedCollection<Post> uncounted = database.openCollection("uncounted", Post.class, byWord);
    counted.buildMemberCount();
    storeOtherTokenizer(counted, byWord);
    storeOtherTokenizer(uncounted, byWord);

    long lastTid = client.getLastTid();
    counted.buildMemberCount();
    counted.buildIndex(BY_SLUG);
    assertNeedsRebuild(() -> counted.buildIndex(byWord));
    assertNeedsRebuild(() -> counted.buildIndex(byLength));
    assertNeedsRebuild(uncounted::buildMemberCount);
    assertThat(client.getLastTid()).isEqualTo(lastTid);
  }

  @Test
  void buildIncludesMemberThatCommitsDuringItsFirstTransaction() {
    IndexedCollection<Post> posts = database.openCollection("new", Post.class);
    Ref<Post> late = database.run(tx -> tx.create(new Post("late")));
    database.execute(tx -> List.of("a", "b").forEach(slug -> posts.insert(tx, new Post(slug))));
    try (ObjectTransaction start = database.begin()) {
      posts.admin.openLifecycle(start).startBuild(BY_SLUG);
      database.run(tx -> posts.add(tx, late));
      start.commit();
    }
    posts.buildIndex(BY_SLUG);
    assertMembers(posts, "a", "b", "late");
  }

  private void storeOtherTokenizer(IndexedCollection<Post> posts, Index<Post, ?, ?> declared) {
    var _ = StoredTokenizers.storeVersion(database, posts, declared, "1");
  }

  private IndexedCollection<Post> openPosts(String name) {
    return database.openCollection(name, Post.class, BY_SLUG);
  }

  /** Returns the fourth member of {@link IndexFixture}, and then "a", "b" and "c". */
  private List<Ref<Post>> listMembers(IndexedCollection<Post> posts) {
    long[] oids = database.read(tx -> new MemberMap(tx.get(posts.definitions)).listOids(tx, 0, 9));
    return Arrays.stream(oids).mapToObj(Ref<Post>::new).toList();
  }

  private static void assertNeedsRebuild(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(IncompleteIndexException.class)
        .hasMessageContaining("rebuildIndexes");
  }

  private void assertMembers(IndexedCollection<Post> posts, String... slugs) {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.select(snapshot, BY_SLUG).listValues())
          .extracting(Post::slug)
          .containsExactly(slugs);
      assertThat(posts.checkIndexes(snapshot))
          .isEqualTo(new IndexReport(slugs.length, slugs.length, List.of()));
    }
    assertThatThrownBy(() -> database.run(tx -> posts.insert(tx, new Post("late"))))
        .isInstanceOf(UniqueViolationException.class);
  }
}
