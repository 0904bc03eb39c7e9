package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Unverified indexes have the entries of members that a byte-level write deleted or replaced. */
class FormerMembersTest {
  record Post(String slug) {}

  private static final Index<Post, String, String> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug)
          .including(String.class, Post::slug);
  private static final Index<Post, String, Void> BY_TAG =
      Index.declareMultiValued("byTag", Post.class, String.class, _ -> List.of("x", "y"));

  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final ObjectDatabase database = ObjectDatabase.open(client, Post.class);

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void openingRemovesTheEntriesOfDeletedMembers() {
    int memberCount = FormerMembers.BATCH_ENTRIES + 3;
    List<Ref<Post>> members = insertPosts(openPosts(), memberCount);
    commitAsVersion02(
        tx -> members.subList(1, memberCount).forEach(member -> tx.delete(member.oid())));

    IndexedCollection<Post> posts = openPosts();
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(1, 3, List.of()));
    assertThat(database.read(tx -> tx.get(posts.definitions)).verifiedIndexIds()).hasSize(2);
    database.run(tx -> posts.insert(tx, new Post("s1")));
    assertThat(listSlugs(posts)).containsExactly("s0", "s1");
  }

  @Test
  void replacedMemberIsReportedUntilItIsAddedAgain() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    byte[] data = createNonMemberData();
    commitAsVersion02(tx -> tx.store(member.oid(), data));

    IndexedCollection<Post> posts = openPosts();
    assertThat(listSlugs(posts)).containsExactly("s1");
    assertThat(checkIndexes(posts).violations())
        .singleElement()
        .asString()
        .startsWith("object " + member.oid());
    database.run(tx -> posts.add(tx, member));
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(2, 6, List.of()));
  }

  @Test
  void queriesSkipTheEntriesInASnapshotBeforeTheRemoval() {
    List<Ref<Post>> members = insertPosts(openPosts(), 4);
    byte[] data = createNonMemberData();
    long tid =
        commitAsVersion02(tx -> tx.delete(members.get(0).oid()).store(members.get(1).oid(), data));

    IndexedCollection<Post> posts = openPosts();
    try (ObjectSnapshot snapshot = database.beginAt(tid)) {
      assertThat(posts.select(snapshot, BY_SLUG).listIncluded()).containsExactly("s2", "s3");
      assertThat(posts.select(snapshot, BY_TAG).countEntries()).isEqualTo(4);
      assertThat(posts.select(snapshot, BY_TAG).equalTo("x").limit(1).listValues())
          .containsExactly(new Post("s2"));
      assertThat(posts.select(snapshot, BY_TAG).withBothKeys("x", "y").limit(1).listValues())
          .containsExactly(new Post("s2"));
      assertThat(posts.find(snapshot, BY_SLUG, "s0")).isEmpty();
      assertThat(posts.find(snapshot, BY_SLUG, "s1")).isEmpty();
    }
  }

  @Test
  void codeThatLacksAnIndexSkipsTheEntriesUntilTheObjectIsAddedAgain() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    byte[] data = createNonMemberData();
    commitAsVersion02(tx -> tx.store(member.oid(), data));

    IndexedCollection<Post> reader = database.openCollection("posts", Post.class, BY_SLUG);
    assertThat(listSlugs(reader)).containsExactly("s1");
    IndexedCollection<Post> writer = openPosts();
    database.run(tx -> writer.add(tx, member));
    assertThat(listSlugs(reader)).containsExactly("draft", "s1");
  }

  @Test
  void buildIndexResumesAFailedRemoval() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    commitAsVersion02(tx -> tx.delete(member.oid()));

    server.injectUnknownOutcome(false);
    IndexedCollection<Post> posts = openPosts();
    assertThat(checkIndexes(posts).violations()).isNotEmpty();
    assertThat(listSlugs(posts)).containsExactly("s1");
    posts.buildIndex(BY_SLUG);
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(1, 3, List.of()));
  }

  @Test
  void unfinishedBuildRemovesTheEntries() {
    Ref<Post> member = insertPosts(database.openCollection("posts", Post.class), 2).getFirst();
    IndexedCollection<Post> posts = openPosts();
    database.run(tx -> posts.lifecycle.startBuild(tx, BY_SLUG));
    commitAsVersion02(tx -> tx.delete(member.oid()));

    posts.buildIndex(BY_SLUG);
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(1, 1, List.of()));
  }

  @Test
  @ExpectedFailure(bug = 160, message = "the entries after a byte-level write of a member's data")
  void openingReplacesTheEntriesOfARevertedMember() {
    Ref<Post> member = insertPosts(openPosts(), 1).getFirst();
    byte[] firstData = client.read(tx -> tx.load(member.oid()));
    database.run(tx -> tx.set(member, new Post("edited")));
    commitAsVersion02(tx -> tx.store(member.oid(), firstData));

    assertThat(listSlugs(openPosts()))
        .as("the entries after a byte-level write of a member's data")
        .containsExactly("s0");
  }

  @Test
  void openingKeepsTheEntryOfAMemberWithoutAChecksum() {
    Ref<Post> member =
        insertPosts(database.openCollection("posts", Post.class, BY_TAG), 2).getFirst();
    byte[] dataBeforeBuild = client.read(tx -> tx.load(member.oid()));
    IndexedCollection<Post> posts = openPosts();
    posts.buildIndex(BY_SLUG);
    commitAsVersion02(tx -> tx.store(member.oid(), dataBeforeBuild));

    database.openCollection("posts", Post.class, BY_SLUG);
    assertThat(checkIndexes(posts).entryCount()).isEqualTo(6);
  }

  @Test
  void openingWithADifferentFunctionChangesNoEntry() {
    insertPosts(openPosts(), 20);
    commitAsVersion02(_ -> {});
    Index<Post, String, Void> changedIndex =
        Index.declareMultiValued(
            "byTag",
            Post.class,
            String.class,
            post -> post.slug().equals("s19") ? List.of("z") : List.of("x", "y"));

    database.openCollection("posts", Post.class, BY_SLUG, changedIndex);
    assertThat(checkIndexes(openPosts())).isEqualTo(new IndexReport(20, 60, List.of()));
  }

  @Test
  void queryOfAnEarlierSnapshotDoesNotChangeLaterResults() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    long earlierTid = commitAsVersion02(_ -> {});
    long deletionTid = commitAsVersion02(tx -> tx.delete(member.oid()));
    long latestTid = commitAsVersion02(_ -> {});

    IndexedCollection<Post> reader = database.openCollection("posts", Post.class, BY_SLUG);
    for (long tid : List.of(earlierTid, deletionTid, earlierTid, latestTid)) {
      try (ObjectSnapshot snapshot = database.beginAt(tid)) {
        assertThat(reader.select(snapshot, BY_SLUG).countEntries())
            .isEqualTo(tid == earlierTid ? 2 : 1);
      }
    }
  }

  @Test
  void buildOfACompleteIndexNeedsNoOtherDeclaration() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    commitAsVersion02(tx -> tx.delete(member.oid()));

    IndexedCollection<Post> reader = database.openCollection("posts", Post.class, BY_SLUG);
    reader.buildIndex(BY_SLUG);
    assertThat(listSlugs(reader)).containsExactly("s1");
  }

  @Test
  void memberOfAnotherCollectionIsAFormerMember() {
    Ref<Post> member = insertPosts(openPosts(), 2).getFirst();
    byte[] data = createNonMemberData();
    commitAsVersion02(tx -> tx.store(member.oid(), data));
    IndexedCollection<Post> archive =
        database.openCollection("archive", Post.class, BY_SLUG, BY_TAG);
    database.run(tx -> archive.add(tx, member));

    IndexedCollection<Post> posts = openPosts();
    assertThat(listSlugs(posts)).containsExactly("s1");
    assertThat(checkIndexes(posts).violations())
        .singleElement()
        .asString()
        .startsWith("object " + member.oid());
    assertThat(checkIndexes(archive)).isEqualTo(new IndexReport(1, 3, List.of()));
  }

  @Test
  void entriesOfAnUncreatedMemberAreSkippedUntilBuildIndexRemovesThem() {
    IndexedCollection<Post> original = openPosts();
    insertPosts(original, 1);
    database.execute(
        tx -> {
          long oid = tx.unwrap().allowDanglingReferences().allocateOids(1);
          original.writer.writeMember(tx, oid, null, new Post("absent"), _ -> {});
        });
    commitAsVersion02(_ -> {});

    IndexedCollection<Post> posts = openPosts();
    assertThat(listSlugs(posts)).containsExactly("s0");
    assertThat(checkIndexes(posts).entryCount()).isEqualTo(6);
    posts.buildIndex(BY_SLUG);
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(1, 3, List.of()));
  }

  @Test
  void commitThatRewritesTheDefinitionsCannotLeaveAFormerMember() {
    IndexedCollection<Post> posts = openPosts();
    long memberOid = insertPosts(posts, 1).getFirst().oid();
    long definitionsOid = posts.definitions.oid();
    for (Consumer<Transaction> write :
        List.<Consumer<Transaction>>of(
            tx -> tx.delete(memberOid), tx -> tx.store(memberOid, new byte[1]))) {
      try (Transaction transaction = client.begin()) {
        write.accept(transaction.store(definitionsOid, transaction.load(definitionsOid)));
        assertThatThrownBy(transaction::commit)
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("indexed collection " + definitionsOid);
      }
    }
    client.run(
        tx ->
            tx.store(definitionsOid, tx.load(definitionsOid)).store(memberOid, tx.load(memberOid)));
    assertThat(checkIndexes(posts)).isEqualTo(new IndexReport(1, 3, List.of()));
    client.run(tx -> tx.delete(definitionsOid).delete(memberOid));
  }

  /**
   * Saves a byte-level {@code write} with unverified definitions, and returns the TID. The primary
   * does not check an import that writes the definitions.
   */
  private long commitAsVersion02(Consumer<Transaction> write) {
    Ref<StoredCollection> definitions =
        database.read(tx -> tx.getRoot("posts", StoredCollection.class));
    database.run(
        tx ->
            tx.update(
                definitions,
                old ->
                    new StoredCollection(
                        old.name(), old.members(), old.nextIndexId(), old.indexes(), Set.of())));
    try (Transaction transaction = client.begin()) {
      transaction.allowDanglingReferences();
      write.accept(transaction.store(definitions.oid(), transaction.load(definitions.oid())));
      return transaction.commit();
    }
  }

  private IndexedCollection<Post> openPosts() {
    return database.openCollection("posts", Post.class, BY_SLUG, BY_TAG);
  }

  private List<Ref<Post>> insertPosts(IndexedCollection<Post> posts, int count) {
    return database.run(
        tx ->
            IntStream.range(0, count)
                .mapToObj(index -> posts.insert(tx, new Post("s" + index)))
                .toList());
  }

  private byte[] createNonMemberData() {
    Ref<Post> draft = database.run(tx -> tx.create(new Post("draft")));
    return client.read(tx -> tx.load(draft.oid()));
  }

  private List<String> listSlugs(IndexedCollection<Post> posts) {
    return database.read(tx -> posts.select(tx, BY_SLUG).listIncluded());
  }

  private IndexReport checkIndexes(IndexedCollection<Post> posts) {
    return database.read(tx -> posts.checkIndexes(tx));
  }
}
