package dev.tidemark.objects;

import static dev.tidemark.objects.UnknownFields.clearFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member is damaged, and the indexes are unverified, as those of version 0.2 are. */
class DamagedMemberVerificationTest {
  record Post(String slug, String title) {}

  private static final String MARKER = "q7x2k9w4z1v8";
  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
  private static final Index<Post, Integer, Void> BY_LENGTH =
      Index.declareMultiValued(
          "byLength", Post.class, Integer.class, post -> List.of(post.title().length()));

  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private ObjectDatabase database;
  private IndexedCollection<Post> posts;

  @AfterEach
  void closeDatabase() {
    client.close();
    server.close();
  }

  @Test
  void entriesOfTheDamagedMemberVerifyTheIndexes() throws IOException {
    Ref<Post> member = createDamagedMember("tide");
    assertThat(listUnverifiedIndexes()).isEmpty();
    assertThat(countEntries(BY_SLUG)).isEqualTo(41);
    database.run(tx -> posts.insert(tx, new Post("gale", "new")));
    database.run(tx -> tx.set(member, clearFields(new Post("ebb", "new"))));
    IndexReport report = database.read(tx -> posts.checkIndexes(tx));
    assertThat(report).isEqualTo(new IndexReport(42, 84, List.of()));
  }

  @Test
  void indexWithoutAnEntryOfTheDamagedMemberIsRefusedUntilItsReplacement() throws IOException {
    Ref<Post> member = createDamagedMember(null);
    assertThat(listUnverifiedIndexes()).containsExactly("bySlug");
    assertThat(countEntries(BY_LENGTH)).isEqualTo(41);
    assertDamagedRecord(() -> countEntries(BY_SLUG));
    assertDamagedRecord(() -> database.run(tx -> posts.insert(tx, new Post("gale", "new"))));
    assertDamagedRecord(() -> posts.buildIndex(BY_SLUG));
    database.run(tx -> tx.set(member, clearFields(new Post("ebb", "new"))));
    assertThat(countEntries(BY_SLUG)).isEqualTo(41);
    posts.buildIndex(BY_SLUG);
    assertThat(listUnverifiedIndexes()).isEmpty();
  }

  @Test
  void omittedDamagedMembersCanBeReplacedAfterADrop() throws IOException {
    openDatabase();
    Ref<Post> first = insertOmittedMember(new Post("tide", MARKER));
    Ref<Post> second = insertOmittedMember(new Post("gale", MARKER));
    reopenWithDamage();
    assertDamagedRecord(() -> countEntries(BY_SLUG));
    assertDamagedObject(
        second, () -> database.run(tx -> tx.set(first, clearFields(new Post("tide", "new")))));

    posts.dropIndex("bySlug");
    database.run(tx -> tx.set(first, clearFields(new Post("tide", "new"))));
    database.run(tx -> tx.set(second, clearFields(new Post("gale", "new"))));
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(2);
  }

  @Test
  void deleteOfAnOmittedDamagedMemberEndsTheRefusal() throws IOException {
    openDatabase();
    insertPosts(0, 3);
    Ref<Post> member = insertOmittedMember(new Post("tide", MARKER));
    reopenWithDamage();
    assertDamagedObject(member, () -> countEntries(BY_SLUG));
    database.run(tx -> tx.delete(member));
    assertAllMembersIndexed(3);
  }

  @Test
  void repairResumesAfterTheReplacementOfADamagedMember() throws IOException {
    openDatabase();
    Ref<Post> member = database.run(tx -> posts.insert(tx, new Post("tide", MARKER)));
    insertOmittedMember(new Post("gale", "intact"));
    reopenWithDamage();
    assertThatThrownBy(() -> countEntries(BY_SLUG)).isInstanceOf(IncompleteIndexException.class);
    assertDamagedObject(member, () -> posts.buildIndex(BY_SLUG));
    database.run(tx -> tx.set(member, clearFields(new Post("tide", "new"))));
    posts.buildIndex(BY_SLUG);
    posts.buildIndex(BY_LENGTH);
    assertAllMembersIndexed(2);
  }

  /** The first transaction of a build indexes 64 members. */
  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void buildResumesAfterTheDeleteOfADamagedMember(int precedingCount) throws IOException {
    openDatabase();
    posts.dropIndex("bySlug");
    insertPosts(0, precedingCount);
    Ref<Post> member = database.run(tx -> posts.insert(tx, new Post("tide", MARKER)));
    reopenWithDamage();
    assertDamagedObject(member, () -> posts.buildIndex(BY_SLUG));
    database.run(tx -> tx.delete(member));
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(precedingCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersInADamagedLeafOfTheirMapAreVerified(boolean isMemberOmitted) throws IOException {
    openDatabase();
    insertPosts(0, 1000);
    IndexedCollection<Post> other = database.openCollection("other", Post.class);
    database.run(tx -> other.insert(tx, new Post("fog", "intact")));
    Post post = new Post("tide", "intact");
    Ref<Post> member =
        isMemberOmitted ? insertOmittedMember(post) : database.run(tx -> posts.insert(tx, post));
    insertPosts(1000, 2000);
    reopenWithDamagedLeaf(member);

    if (isMemberOmitted) {
      assertThatThrownBy(() -> countEntries(BY_SLUG)).isInstanceOf(IncompleteIndexException.class);
    } else {
      assertThat(listUnverifiedIndexes()).isEmpty();
      database.run(tx -> posts.insert(tx, new Post("gale", "new")));
      assertThat(countEntries(BY_SLUG)).isEqualTo(2002);
    }
  }

  @Test
  void entriesOfDeletedMembersAreRemovedDespiteADamagedLeaf() throws IOException {
    openDatabase();
    int memberCount = IndexVerifier.BATCH_MEMBERS + 3000;
    insertPosts(0, memberCount);
    List<Ref<Post>> members =
        database.read(
            tx ->
                Stream.of(1000, 2000, memberCount - 1, 1001)
                    .map(index -> posts.find(tx, BY_SLUG, "s" + index).orElseThrow().reference())
                    .toList());
    long definitionsOid = posts.definitions.oid();
    // The primary does not check an import that writes the definitions.
    client.run(
        tx ->
            tx.allowDanglingReferences()
                .store(definitionsOid, tx.load(definitionsOid))
                .delete(members.get(1).oid())
                .delete(members.get(2).oid())
                .delete(members.get(3).oid()));
    reopenWithDamagedLeaf(members.getFirst());

    assertThat(listUnverifiedIndexes()).isEmpty();
    assertThat(countEntries(BY_SLUG)).isEqualTo(memberCount - 3);
  }

  /** Damages the leaf of the map of members that lists {@code member}. */
  private void reopenWithDamagedLeaf(Ref<Post> member) throws IOException {
    // The entry's value is otherwise unused, and makes its leaf contain the marker.
    TreeEntry entry =
        new TreeEntry(
            StoredCollection.createMemberEntry(member.oid()).key(),
            MARKER.getBytes(StandardCharsets.ISO_8859_1),
            new long[] {member.oid()});
    database.execute(tx -> tx.openMap(tx.get(posts.definitions).getMembersHandle()).put(entry));
    reopenWithDamage(
        path -> path.toString().contains("/state/") && path.toString().endsWith(".segment"));
    assertDamagedRecord(
        () -> database.read(tx -> tx.get(posts.definitions).listMemberOids(tx, member.oid(), 1)));
  }

  /** Stores a member without entries, as if the builds of version 0.2 had omitted it. */
  private Ref<Post> insertOmittedMember(Post post) {
    return database.run(
        tx -> {
          long oid = tx.unwrap().allocateOids(1);
          tx.createAt(oid, post, new Membership(posts.definitions.oid(), List.of()));
          tx.checkCurrent(posts.definitions)
              .openMap(tx.get(posts.definitions).getMembersHandle())
              .put(StoredCollection.createMemberEntry(oid));
          return new Ref<Post>(oid);
        });
  }

  private void assertAllMembersIndexed(int memberCount) {
    assertThat(countEntries(BY_SLUG)).isEqualTo(memberCount);
    assertThat(countEntries(BY_LENGTH)).isEqualTo(memberCount);
    IndexReport report = database.read(tx -> posts.checkIndexes(tx));
    assertThat(report).isEqualTo(new IndexReport(memberCount, 2L * memberCount, List.of()));
  }

  private static void assertDamagedObject(Ref<Post> member, ThrowingCallable operation) {
    assertDamagedRecord(operation);
    assertThatThrownBy(operation).hasMessageFindingMatch("(?i)object " + member.oid() + "\\b");
  }

  private Ref<Post> createDamagedMember(String slug) throws IOException {
    openDatabase();
    insertPosts(0, 21);
    Ref<Post> member = database.run(tx -> posts.insert(tx, new Post(slug, MARKER)));
    insertPosts(21, 40);
    reopenWithDamage();
    assertDamagedRecord(() -> database.read(tx -> tx.get(member)));
    return member;
  }

  /** Makes the indexes unverified, and damages each record that contains {@link #MARKER}. */
  private void reopenWithDamage() throws IOException {
    reopenWithDamage(path -> path.endsWith("objects/00000001.segment"));
  }

  private void reopenWithDamage(Predicate<Path> fileFilter) throws IOException {
    database.run(
        tx ->
            tx.update(
                posts.definitions,
                old ->
                    new StoredCollection(
                        old.name(), old.members(), old.nextIndexId(), old.indexes(), Set.of())));
    server.getServer().getCore().takeCheckpoint();
    closeDatabase();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(fileFilter).toList()) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(
            file,
            content.replace(MARKER, "-".repeat(MARKER.length())),
            StandardCharsets.ISO_8859_1);
      }
    }
    openDatabase();
  }

  private void insertPosts(int start, int end) {
    database.execute(
        tx ->
            IntStream.range(start, end)
                .forEach(index -> posts.insert(tx, new Post("s" + index, "intact"))));
  }

  private long countEntries(Index<Post, ?, ?> index) {
    return database.read(tx -> posts.select(tx, index).countEntries());
  }

  private List<String> listUnverifiedIndexes() {
    StoredCollection stored = database.read(tx -> tx.get(posts.definitions));
    return stored.indexes().stream()
        .filter(stored::needsVerification)
        .map(StoredIndex::name)
        .toList();
  }

  private static void assertDamagedRecord(ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.DAMAGED_RECORD));
  }

  private void openDatabase() {
    server = EmbeddedServer.start(directory, Map.of());
    client = server.createClientBuilder().connect();
    database = ObjectDatabase.open(client, Post.class);
    posts = database.openCollection("posts", Post.class, BY_SLUG, BY_LENGTH);
  }
}
