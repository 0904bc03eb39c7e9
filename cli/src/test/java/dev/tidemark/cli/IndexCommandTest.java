package dev.tidemark.cli;

import static dev.tidemark.cli.fixtures.IndexedFixtureContents.BY_NUMBER;
import static dev.tidemark.cli.fixtures.IndexedFixtureContents.BY_WORD;
import static dev.tidemark.cli.fixtures.IndexedFixtureContents.createPost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.cli.fixtures.IndexedFixtureContents.Post;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.Ref;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands register none of the application's classes. */
class IndexCommandTest {
  private static final int POST_COUNT = 300;

  private final EmbeddedServer server = EmbeddedServer.start();
  private final TidemarkClient client = server.createClientBuilder().connect();
  private final ObjectDatabase database = ObjectDatabase.open(client, Post.class);
  private final IndexedCollection<Post> posts =
      database.openCollection("posts", Post.class, BY_NUMBER);
  private final List<Ref<Post>> members =
      database.run(
          tx ->
              IntStream.range(0, POST_COUNT)
                  .mapToObj(number -> posts.insert(tx, createPost(number, 0)))
                  .toList());

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void buildsAndDropsAnIndexThatTheApplicationHasDefined() {
    posts.defineIndex(BY_WORD);
    assertThat(runIndexCommand(ExitCode.SUCCESS, "list"))
        .contains("byNumber  COMPLETE  UNIQUE(integer: number)", "byWord  BUILDING");
    assertThat(runIndexCommand(ExitCode.SUCCESS, "build", "posts")).contains("byWord  COMPLETE");
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(posts.select(snapshot, BY_WORD).equalTo("post7").listValues())
          .containsExactly(createPost(7, 0));
    }
    assertThat(runIndexCommand(ExitCode.SUCCESS, "drop", "posts", "byWord"))
        .doesNotContain("byWord");
  }

  @Test
  void checkFindsAWrongEntryAndRebuildCorrectsIt() {
    long oid = members.getFirst().oid();
    database.run(tx -> tx.set(members.getFirst(), createPost(POST_COUNT, 0)));
    byte[] otherData = client.read(tx -> tx.load(oid));
    database.run(tx -> tx.set(members.getFirst(), createPost(0, 0)));
    try (Transaction transaction = client.begin()) {
      InternalTransaction.fromTransaction(transaction)
          .runProtectedWrites(ObjectKind.PROTECTED, () -> transaction.store(oid, otherData));
      transaction.commit();
    }
    assertThat(runIndexCommand(ExitCode.CORRUPTION, "check", "posts"))
        .contains("byNumber: the entries of object " + oid);
    runIndexCommand(ExitCode.SUCCESS, "rebuild", "posts", "byNumber");
    assertThat(runIndexCommand(ExitCode.SUCCESS, "check", "posts"))
        .contains("Checked 300 entries of 300 members: 0 problems.");
  }

  @Test
  void errorsNameTheirCause() {
    assertThat(runIndexCommand(ExitCode.USAGE, "check", "post")).contains("[posts]");
    assertThat(runIndexCommand(ExitCode.USAGE, "rebuild", "posts", "x")).contains("no index x");
    assertThat(runIndexCommand(ExitCode.USAGE, "drop", "posts", "x")).contains("no index x");
    posts.defineIndex(Index.declareUnique("bySection", Post.class, String.class, Post::section));
    assertThat(runIndexCommand(ExitCode.FAILURE, "build", "posts"))
        .contains("already has the key section 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importedCollectionStaysProtected(boolean needsHandover, @TempDir Path directory) {
    posts.buildIndex(BY_WORD.counted());
    posts.buildMemberCount();
    Path export = directory.resolve("export");
    runCommand(server, ExitCode.SUCCESS, "export", "--output", export);
    try (EmbeddedServer target = EmbeddedServer.start()) {
      try (TidemarkClient targetClient = target.createClientBuilder().connect()) {
        if (needsHandover) {
          createAndDeleteObject(targetClient, client.claimOids(0));
        }
        runCommand(target, ExitCode.SUCCESS, "import", "--input", export);
        assertOnlyRootIsPlain(targetClient);
        ObjectDatabase.open(targetClient, Post.class)
            .run(tx -> tx.set(members.getFirst(), createPost(POST_COUNT, 1)));
        assertThatThrownBy(() -> targetClient.run(tx -> tx.delete(members.getLast().oid())))
            .isInstanceOf(RefusedException.class);
        assertCountsFollowADeletion(ObjectDatabase.open(targetClient, Post.class));
      }
      runCommand(target, ExitCode.SUCCESS, "index", "check", "posts");
    }
  }

  /** An import into a database that was ever written creates no nodes with their kind. */
  static void createAndDeleteObject(TidemarkClient writer, long oid) {
    writer.claimOids(oid);
    writer.run(tx -> tx.create(oid, new byte[1]));
    writer.run(tx -> tx.delete(oid));
  }

  private void assertCountsFollowADeletion(ObjectDatabase imported) {
    IndexedCollection<Post> importedPosts = imported.openCollection("posts", Post.class);
    imported.run(tx -> tx.delete(members.getLast()));
    try (ObjectSnapshot snapshot = imported.beginLatest()) {
      assertThat(importedPosts.countMembers(snapshot)).isEqualTo(POST_COUNT - 1);
      assertThat(importedPosts.select(snapshot, BY_WORD.counted()).equalTo("of").countEntries())
          .isEqualTo(POST_COUNT - 1);
    }
  }

  private static void assertOnlyRootIsPlain(TidemarkClient client) {
    try (Transaction tx = client.beginLatest()) {
      long[] oids = client.listOids(tx.getSnapshotTid(), 0, Limits.END_CLIENT_OID).toArray();
      assertThat(tx.loadVersions(oids))
          .hasSizeGreaterThan(POST_COUNT + 10)
          .filteredOn(version -> version.kind() == ObjectKind.PLAIN)
          .extracting(ObjectVersion::oid)
          .containsExactly(TidemarkClient.ROOT_OID);
    }
  }

  private String runIndexCommand(ExitCode expectedCode, Object... arguments) {
    return runCommand(
        server, expectedCode, Stream.concat(Stream.of("index"), Stream.of(arguments)).toArray());
  }

  static String runCommand(EmbeddedServer server, ExitCode expectedCode, Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--servers", server.getAddress()))
                .toArray());
    assertThat(result.exitCode()).as(result.errors()).isEqualTo(expectedCode.getCode());
    return result.output() + result.errors();
  }
}
