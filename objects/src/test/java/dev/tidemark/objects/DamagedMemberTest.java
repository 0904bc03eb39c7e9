package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only server has no intact record of one member, nor of a named root that is no member. */
class DamagedMemberTest {
  record Post(String slug, String title) {}

  private static final String MARKER = "q7x2k9w4z1v8";
  private static final String DEFINITIONS_MARKER = "j3m8r5t0y6b2";
  private static final Post INTACT_POST = new Post("gale", "old wind");
  private static final Index<Post, String, String> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug)
          .including(String.class, post -> post.title().substring(0, 3));
  private static final Index<Post, String, Void> BY_INITIAL =
      Index.declareMultiValued(
          "byInitial-" + DEFINITIONS_MARKER,
          Post.class,
          String.class,
          post -> Stream.of(post.title().split(" ")).map(word -> word.substring(0, 1)).toList());

  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private ObjectDatabase database;
  private IndexedCollection<Post> posts;
  private Ref<Post> member;
  private Ref<Post> nonMember;
  private byte[] memberData;

  @BeforeEach
  void createDamagedDatabase() throws IOException {
    openDatabase();
    posts.buildIndex(BY_SLUG.counted());
    posts.buildIndex(BY_INITIAL.counted());
    posts.buildMemberCount();
    member = database.run(tx -> posts.insert(tx, new Post("tide", "old " + MARKER)));
    database.run(tx -> posts.insert(tx, INTACT_POST));
    nonMember =
        database.run(tx -> tx.getOrCreateRoot("note", Post.class, () -> new Post("fog", MARKER)));
    memberData = client.read(tx -> tx.load(member.oid()));
    damageRecords(MARKER);
    openDatabase();
    for (Ref<Post> reference : List.of(member, nonMember)) {
      assertDamagedRecord(() -> database.read(tx -> tx.get(reference)));
    }
  }

  @AfterEach
  void closeDatabase() {
    client.close();
    server.close();
  }

  @Test
  void byteLevelWriteReplacesOnlyTheNonMember() {
    for (Consumer<Transaction> write :
        List.<Consumer<Transaction>>of(
            tx -> tx.delete(member.oid()),
            tx -> tx.store(member.oid(), new byte[1]),
            tx -> tx.allowDanglingReferences().store(member.oid(), memberData),
            tx -> tx.checkCurrent(posts.definitions.oid()).delete(member.oid()))) {
      try (Transaction transaction = client.begin()) {
        write.accept(transaction);
        assertThatThrownBy(transaction::commit)
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("indexed collection");
      }
    }
    client.run(tx -> tx.store(nonMember.oid(), new byte[1]));
    assertThat(client.<byte[]>read(tx -> tx.load(nonMember.oid()))).hasSize(1);
  }

  @Test
  void countUnderAFilterReadsTheIndexInstead() {
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var initials = posts.select(snapshot, BY_INITIAL);
      assertThat(initials.intersect(initials.equalTo("o")).countByKey())
          .isEqualTo(Map.of("o", 2L, "q", 1L, "w", 1L));
    }
  }

  @Test
  void deleteRemovesTheEntries() {
    database.run(tx -> tx.delete(member));
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.select(snapshot, BY_INITIAL).equalTo("o").listValues())
          .containsExactly(INTACT_POST);
      assertThat(posts.checkIndexes(snapshot)).isEqualTo(new IndexReport(1, 3, List.of()));
    }
  }

  @Test
  void setWithClearedFieldsReplacesTheEntries() {
    Post replacement = new Post("tide", "new");
    assertThatThrownBy(() -> database.run(tx -> tx.set(member, replacement)))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("clearFields");
    database.execute(
        tx -> {
          assertThatThrownBy(() -> tx.set(member, UnknownFields.clearFields(INTACT_POST)))
              .isInstanceOf(UniqueViolationException.class);
          assertThat(tx.getWriteCount()).isZero();
          tx.set(member, UnknownFields.clearFields(replacement));
        });
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.find(snapshot, BY_SLUG, "tide")).contains(new Member<>(member, replacement));
      assertThat(posts.select(snapshot, BY_SLUG).listIncluded()).containsExactly("old", "new");
      assertThat(posts.checkIndexes(snapshot)).isEqualTo(new IndexReport(2, 5, List.of()));
    }
  }

  @Test
  void damagedDefinitionsMustBeDeletedBeforeTheMember() throws IOException {
    damageRecords(DEFINITIONS_MARKER);
    startServer();
    database = ObjectDatabase.open(client, Post.class);

    assertDamagedRecord(() -> database.run(tx -> tx.delete(member)));
    database.run(tx -> tx.delete(posts.definitions).removeRoot("posts"));
    database.run(tx -> tx.delete(member).delete(nonMember));
    assertThat(database.<Boolean>read(tx -> tx.find(member).isEmpty())).isTrue();
  }

  @Test
  void deleteLeavesNoEntryInACollectionWithoutAName() {
    database.run(tx -> tx.removeRoot("posts").removeRoot("note"));
    assertThatThrownBy(() -> client.run(tx -> tx.delete(member.oid())))
        .hasMessageContaining("indexed collection");
    assertThat(countEntries()).isEqualTo(2);
    ObjectDatabase.open(client).run(tx -> tx.delete(member));
    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void deleteLeavesNoEntryInAnOpenCollectionThatObjectZeroOmits() {
    database.execute(
        tx ->
            tx.storeAt(0, new ObjectSnapshot.Roots(Map.of(), Set.of()), null, ObjectWriter.PLAIN));
    database.run(tx -> tx.delete(member));
    assertThat(countEntries()).isEqualTo(1);
  }

  @Test
  void deleteLeavesNoEntryInAnUnopenedCollectionThatObjectZeroOmits() {
    database.execute(
        tx ->
            tx.storeAt(0, new ObjectSnapshot.Roots(Map.of(), Set.of()), null, ObjectWriter.PLAIN));
    ObjectDatabase.open(client).run(tx -> tx.delete(member).delete(nonMember));
    assertThat(database.read(posts::checkIndexes)).isEqualTo(new IndexReport(1, 3, List.of()));
  }

  @Test
  void commitThatAllowsDanglingReferencesCannotDeleteTheMember() {
    long definitionsOid = posts.definitions.oid();
    assertThatThrownBy(
            () ->
                client.run(
                    tx ->
                        tx.allowDanglingReferences()
                            .store(definitionsOid, tx.load(definitionsOid))
                            .delete(member.oid())))
        .hasMessageContaining("indexed collection");
    assertThat(countEntries()).isEqualTo(2);
  }

  @Test
  void rebuildStopsAtTheMemberUntilItIsReplaced() {
    assertDamagedRecord(
        () -> CollectionAdmin.open(client, "posts").rebuildIndexes(Set.of("bySlug")));
    assertThatThrownBy(this::countEntries).isInstanceOf(IncompleteIndexException.class);
    database.run(tx -> tx.set(member, UnknownFields.clearFields(new Post("tide", "new"))));
    posts.rebuildIndexes();
    assertThat(database.read(posts::checkIndexes)).isEqualTo(new IndexReport(2, 5, List.of()));
  }

  @Test
  void rebuildReplacesAnIndexWithADamagedNode() throws IOException {
    var byTitle =
        Index.declareUnique(
            "byTitle", Post.class, String.class, post -> post.title().toUpperCase(Locale.ROOT));
    String key = MARKER.toUpperCase(Locale.ROOT);
    database.run(tx -> tx.set(member, UnknownFields.clearFields(new Post("tide", MARKER))));
    posts.buildIndex(byTitle);
    damageRecords(key);
    openDatabase();

    assertDamagedRecord(() -> database.read(tx -> posts.find(tx, byTitle, key)));
    CollectionAdmin.open(client, "posts").rebuildIndexes(Set.of("byTitle"));
    assertThat(database.<Boolean>read(tx -> posts.find(tx, byTitle, key).isPresent())).isTrue();
  }

  private long countEntries() {
    return database.read(snapshot -> posts.select(snapshot, BY_SLUG).listEntries().size());
  }

  private static void assertDamagedRecord(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.DAMAGED_RECORD));
  }

  /** Stops the server, and overwrites each occurrence of {@code text} in its segments. */
  private void damageRecords(String text) throws IOException {
    server.getServer().getCore().takeCheckpoint();
    closeDatabase();
    SegmentDamage.overwriteText(directory, text);
  }

  private void startServer() {
    server = EmbeddedServer.start(directory, Map.of());
    client = server.createClientBuilder().connect();
  }

  private void openDatabase() {
    startServer();
    database = ObjectDatabase.open(client, Post.class);
    posts = database.openCollection("posts", Post.class, BY_SLUG, BY_INITIAL);
  }
}
