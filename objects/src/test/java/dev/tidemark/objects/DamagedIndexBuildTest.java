package dev.tidemark.objects;

import static dev.tidemark.objects.IndexFixture.BY_SLUG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.IndexFixture.Post;
import dev.tidemark.objects.value.KeyCodec;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build or rebuild stops at a damaged member, and resumes after its delete or replacement. */
class DamagedIndexBuildTest {
  /** It has the length of the slug "late" of {@link IndexFixture}. */
  private static final String MARKER = "q7x2";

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

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void buildResumesAfterTheDeleteOfADamagedMember(int precedingCount) throws IOException {
    openDatabase();
    posts = database.openCollection("posts", Post.class);
    database.execute(
        tx -> IntStream.range(0, precedingCount).forEach(n -> posts.insert(tx, new Post("s" + n))));
    Ref<Post> member = database.run(tx -> posts.insert(tx, new Post(MARKER)));
    reopenWithDamage("posts");

    assertDamagedObject(member, () -> posts.buildIndex(BY_SLUG));
    database.run(tx -> tx.delete(member));
    posts.buildIndex(BY_SLUG);
    assertAllMembersIndexed(precedingCount);
  }

  @Test
  void rebuildOfAnOldCollectionResumesAfterTheDeleteOfADamagedMember() throws IOException {
    Ref<Post> member = damageOldMembers(2).getFirst();
    assertDamagedObject(member, posts::rebuildIndexes);
    database.run(tx -> tx.delete(member));
    posts.rebuildIndexes();
    assertAllMembersIndexed(3);
  }

  @Test
  void rebuildOfAnOldCollectionResumesAfterTheReplacementOfEachDamagedMember() throws IOException {
    for (Ref<Post> member : damageOldMembers(1, 3)) {
      assertDamagedObject(member, posts::rebuildIndexes);
      database.run(tx -> tx.set(member, UnknownFields.clearFields(new Post("s" + member.oid()))));
    }
    posts.rebuildIndexes();
    assertAllMembersIndexed(4);
  }

  @Test
  void rebuildOfAnOldCollectionOmitsAMemberOfAnotherCollection() throws IOException {
    long[] oids = storeOldCollection();
    Ref<Post> nonMember = database.run(tx -> tx.create(new Post("draft")));
    client.run(tx -> tx.store(oids[1], tx.load(nonMember.oid())));
    IndexedCollection<Post> archive = database.openCollection("archive", Post.class, BY_SLUG);
    database.run(tx -> archive.add(tx, new Ref<>(oids[1])));

    posts.rebuildIndexes();
    assertAllMembersIndexed(3);
    assertThat(database.read(archive::checkIndexes)).isEqualTo(new IndexReport(1, 1, List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersOfADamagedMemberMapCanBeAddedToANewCollection(boolean isRebuilt) throws IOException {
    long[] oids = storeOldCollection();
    if (isRebuilt) {
      posts.rebuildIndexes();
    }
    database.execute(
        tx -> {
          MapHandle handle = new MemberMap(tx.get(posts.definitions)).getHandle();
          byte[] key = KeyCodec.create(Long.class).encode(oids[0]).data();
          // The value is otherwise unused, and makes the leaf contain the marker.
          TreeEntry entry =
              new TreeEntry(key, MARKER.getBytes(StandardCharsets.UTF_8), new long[] {oids[0]});
          if (isRebuilt) {
            tx.writeProtectedMap(handle, map -> map.put(entry));
          } else {
            tx.openMap(handle).put(entry);
          }
        });
    reopenWithDamage("whole");
    assertThatThrownBy(
            () -> {
              posts.rebuildIndexes();
              database.read(posts::checkIndexes);
            })
        .isInstanceOf(RefusedException.class);

    posts.dropIndex("bySlug");
    database.run(tx -> tx.delete(posts.definitions).removeRoot("whole"));
    posts = database.openCollection("whole", Post.class, BY_SLUG);
    database.execute(tx -> LongStream.of(oids).forEach(oid -> posts.add(tx, new Ref<>(oid))));
    assertAllMembersIndexed(4);
  }

  /** Stores {@link IndexFixture}, and returns the OIDs of the members of the collection "whole". */
  private long[] storeOldCollection() throws IOException {
    openDatabase();
    IndexFixture.storeObjects(client);
    posts = database.openCollection("whole", Post.class, BY_SLUG);
    return database.read(tx -> new MemberMap(tx.get(posts.definitions)).listOids(tx, 0, 4));
  }

  private List<Ref<Post>> damageOldMembers(int... memberIndexes) throws IOException {
    long[] oids = storeOldCollection();
    byte[] markedData =
        new String(client.<byte[]>read(tx -> tx.load(oids[0])), StandardCharsets.ISO_8859_1)
            .replace("late", MARKER)
            .getBytes(StandardCharsets.ISO_8859_1);
    List<Ref<Post>> members =
        IntStream.of(memberIndexes).mapToObj(index -> new Ref<Post>(oids[index])).toList();
    members.forEach(member -> client.run(tx -> tx.store(member.oid(), markedData)));
    reopenWithDamage("whole");
    return members;
  }

  private void assertAllMembersIndexed(int memberCount) {
    assertThat(database.read(posts::checkIndexes))
        .isEqualTo(new IndexReport(memberCount, memberCount, List.of()));
  }

  private static void assertDamagedObject(Ref<Post> member, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(RefusedException.class)
        .hasMessageFindingMatch("(?i)object " + member.oid() + "\\b");
  }

  private void reopenWithDamage(String collectionName) throws IOException {
    server.getServer().getCore().takeCheckpoint();
    closeDatabase();
    SegmentDamage.overwriteText(directory, MARKER);
    openDatabase();
    posts = database.openCollection(collectionName, Post.class, BY_SLUG);
  }

  private void openDatabase() {
    server = EmbeddedServer.start(directory, Map.of());
    client = server.createClientBuilder().connect();
    database = ObjectDatabase.open(client, Post.class);
  }
}
