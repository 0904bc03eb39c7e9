package dev.tidemark.objects;

import static dev.tidemark.objects.IndexFixture.BY_SLUG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.IndexFixture.Post;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No query uses an index that lacks a member, whichever release built it. */
class IndexCompletenessTest {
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

  @Test
  void buildIncludesMemberThatCommitsDuringItsFirstTransaction() {
    database.openCollection("new", Post.class);
    IndexedCollection<Post> posts = openPosts("new");
    Ref<Post> late = database.run(tx -> tx.create(new Post("late")));
    database.execute(
        tx -> List.of("a", "b", "c").forEach(slug -> posts.insert(tx, new Post(slug))));
    try (ObjectTransaction start = database.begin()) {
      posts.lifecycle.startBuild(start, BY_SLUG);
      database.run(tx -> posts.add(tx, late));
      start.commit();
    }
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(posts);
  }

  @Test
  void openingRepairsIncompleteIndex() {
    assertAllMembersIndexed(openPosts("incomplete"));
  }

  @Test
  void unfinishedBuildStartsAgain() {
    IndexedCollection<Post> posts = openPosts("unfinished");
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(posts);
  }

  @Test
  void duplicateKeyIsNamedAndCanBeResolved() {
    IndexedCollection<Post> posts = openPosts("duplicate");
    assertThatThrownBy(() -> database.read(tx -> listSlugs(posts, tx)))
        .isInstanceOf(IncompleteIndexException.class);
    long omittedOid = database.read(tx -> tx.get(posts.definitions).listMemberOids(tx, 0, 1)[0]);
    assertThatThrownBy(() -> posts.buildIndex(BY_SLUG))
        .isInstanceOf(UniqueViolationException.class)
        .hasMessageContainingAll(
            "bySlug", "the key a,", "object " + omittedOid, "object " + (omittedOid + 1));
    database.run(tx -> tx.set(new Ref<>(omittedOid), new Post("late")));
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(posts);
  }

  @Test
  void wholeIndexStaysUsableAndIsVerifiedOnce() {
    IndexedCollection<Post> posts = openPosts("whole");
    long verifiedTid = client.read(tx -> tx.loadVersion(posts.definitions.oid()).startTid());
    assertThat(verifiedTid).isGreaterThan(fixtureTid);
    try (ObjectSnapshot before = database.beginAt(verifiedTid - 1)) {
      assertThat(before.unwrap().loadVersion(posts.definitions.oid()).startTid())
          .as("no other state of the index preceded the verification")
          .isEqualTo(fixtureTid);
      assertThat(listSlugs(posts, before)).containsExactly("a", "b", "c", "late");
    }
    assertAllMembersIndexed(openPosts("whole"));
    long currentTid = client.read(tx -> tx.loadVersion(posts.definitions.oid()).startTid());
    assertThat(currentTid).isEqualTo(verifiedTid);
  }

  @Test
  void snapshotBeforeTheRepairIsRefused() {
    IndexedCollection<Post> posts = openPosts("incomplete");
    try (ObjectSnapshot before = database.beginAt(fixtureTid)) {
      assertThat(posts.isComplete(before, BY_SLUG)).isFalse();
      assertThatThrownBy(() -> listSlugs(posts, before))
          .isInstanceOf(IncompleteIndexException.class);
    }
    assertAllMembersIndexed(posts);
  }

  @Test
  void wholeIndexIsUsableIfTheVerificationIsNotSaved() {
    server.injectUnknownOutcome(false);
    assertAllMembersIndexed(openPosts("whole"));
  }

  @Test
  void incompleteIndexIsRefusedIfTheVerificationIsNotSaved() {
    server.injectUnknownOutcome(false);
    IndexedCollection<Post> posts = openPosts("incomplete");
    assertThatThrownBy(() -> database.read(tx -> listSlugs(posts, tx)))
        .isInstanceOf(IncompleteIndexException.class);
    assertThatThrownBy(() -> database.run(tx -> posts.insert(tx, new Post("late"))))
        .isInstanceOf(IncompleteIndexException.class);
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(posts);
  }

  @ParameterizedTest
  @ValueSource(ints = {IndexVerifier.BATCH_MEMBERS - 1, IndexVerifier.BATCH_MEMBERS})
  void omissionIsFoundAtTheBoundaryOfABatch(int precedingCount) {
    IndexedCollection<Post> posts = openPosts("large");
    database.run(
        tx -> {
          IntStream.range(0, precedingCount).forEach(n -> posts.insert(tx, new Post("s" + n)));
          long oid = tx.unwrap().allocateOids(1);
          tx.createAt(oid, new Post("late"), new Membership(posts.definitions.oid(), List.of()));
          StoredCollection stored = tx.get(posts.definitions);
          tx.openMap(stored.getMembersHandle()).put(StoredCollection.createMemberEntry(oid));
          tx.set(
              posts.definitions,
              new StoredCollection(
                  stored.name(),
                  stored.members(),
                  stored.nextIndexId(),
                  stored.indexes(),
                  Set.of()));
        });
    assertThatThrownBy(() -> database.read(tx -> listSlugs(posts, tx)))
        .isInstanceOf(IncompleteIndexException.class);
    posts.buildIndex(BY_SLUG);
    List<String> slugs = database.read(tx -> listSlugs(posts, tx));
    assertThat(slugs).hasSize(precedingCount + 1).contains("late");
  }

  private IndexedCollection<Post> openPosts(String name) {
    return database.openCollection(name, Post.class, BY_SLUG);
  }

  private static List<String> listSlugs(IndexedCollection<Post> posts, ObjectSnapshot snapshot) {
    return posts.select(snapshot, BY_SLUG).listValues().stream().map(Post::slug).toList();
  }

  private void assertAllMembersIndexed(IndexedCollection<Post> posts) {
    database.read(
        snapshot -> {
          assertThat(listSlugs(posts, snapshot)).containsExactly("a", "b", "c", "late");
          assertThat(posts.checkIndexes(snapshot)).isEqualTo(new IndexReport(4, 4, List.of()));
        });
    assertThatThrownBy(() -> database.run(tx -> posts.insert(tx, new Post("late"))))
        .isInstanceOf(UniqueViolationException.class);
  }
}
