package dev.tidemark.cli;

import static dev.tidemark.cli.fixtures.IndexedFixtureContents.BY_NUMBER;
import static dev.tidemark.cli.fixtures.IndexedFixtureContents.BY_WORD;
import static dev.tidemark.cli.fixtures.IndexedFixtureContents.createPost;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.cli.fixtures.IndexedFixtureContents.Post;
import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.Change;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.PersistentBlob;
import dev.tidemark.objects.Ref;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code usage} and {@code gc}, and copies a database with blobs and garbage. */
class SpaceCommandsTest {
  private static final int POST_COUNT = 300;
  private static final int CHUNK_COUNT = 4;

  /** A video, its blob and that blob's chunks. */
  private static final int GARBAGE_COUNT = 2 + CHUNK_COUNT;

  /** More than one commit of a sweep deletes. */
  private static final int SWEPT_OBJECT_COUNT = 5_000;

  record Video(PersistentBlob content) {}

  private final byte[] content = new byte[CHUNK_COUNT << 18];
  @TempDir private Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private Ref<Video> droppedVideo;

  @BeforeEach
  void fillDatabase() throws IOException {
    server = EmbeddedServer.start(directory.resolve("cluster"), Map.of());
    client = server.createClientBuilder().connect();
    ObjectDatabase database = ObjectDatabase.open(client, Post.class, Video.class);
    IndexedCollection<Post> posts =
        database.openCollection("posts", Post.class, BY_NUMBER, BY_WORD);
    database.execute(
        tx ->
            IntStream.range(0, POST_COUNT)
                .forEach(index -> posts.insert(tx, createPost(index, 0))));
    new Random(1).nextBytes(content);
    droppedVideo = storeVideo(database);
    storeVideo(database);
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void usageShowsTypesCollectionsAndIndexes() {
    UsageCommand.Usage usage =
        Json.decode(
            runOn(server, "usage", "--format=json").getBytes(StandardCharsets.UTF_8),
            UsageCommand.Usage.class);

    UsageCommand.Space blobs = usage.types().getFirst();
    assertThat(blobs.name()).isEqualTo("(blobs)");
    assertThat(blobs.sizeBytes()).isBetween(2L * content.length, (long) (2.1 * content.length));
    UsageCommand.CollectionSpace posts = usage.collections().getFirst();
    assertThat(posts.members().objectCount()).isEqualTo(POST_COUNT);
    assertThat(posts.memberMap().sizeBytes()).isPositive();
    assertThat(posts.indexes()).hasSize(2).allMatch(index -> index.sizeBytes() > 0);
    assertThat(runOn(server, "usage")).containsPattern("Video +2 ").contains("History", "byWord");
  }

  @Test
  void usageMeasuresADatabaseWhoseRootIsNoTypedObject() {
    try (EmbeddedServer other = EmbeddedServer.start();
        TidemarkClient writer = other.createClientBuilder().connect()) {
      assertThat(runOn(other, "usage")).contains("Current versions");
      writer.run(transaction -> transaction.store(0, new byte[100]));

      assertThat(runOn(other, "usage")).containsPattern("\\(bytes\\) +1 ");
    }
  }

  @Test
  void gcDeletesOnlyWhatIsAskedAndKeepsCollectionsWhole() {
    assertThat(runOn(server, "gc")).contains("Deleted 0 of", "--keep 0s");
    assertThat(runOn(server, "gc", "--keep=1h")).contains("Deleted 0 of");
    assertThat(runOn(server, "gc", "--keep=0s", "--dry-run"))
        .contains("Would delete " + GARBAGE_COUNT + " of");
    assertThat(runOn(server, "gc", "--keep=0s")).contains("Deleted " + GARBAGE_COUNT + " of");

    checkDatabase(server);
  }

  @Test
  void restoredClusterCompletesTheSweepThatItsBackupHolds() {
    Path backup = directory.resolve("backup");
    runOn(server, "backup", "--output", backup);
    long startTid = client.getLastTid();
    client.collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(startTid), _ -> {});
    runOn(server, "backup", "--output", backup);
    Change retirement = client.changesSince(startTid).findFirst().orElseThrow();
    assertThat(retirement.oids()).contains(GarbageOptions.FIRST_RETIRED_SET_OID);

    Path restored = directory.resolve("restored");
    run("restore", "--input", backup, "--directory", restored, "--to", retirement.tid());

    try (EmbeddedServer copy = EmbeddedServer.start(restored, Map.of());
        TidemarkClient copyClient = copy.createClientBuilder().connect()) {
      // It waits for the sweep, and finds nothing itself.
      assertThat(copyClient.collectGarbage(GarbageOptions.DEFAULT, _ -> {}).garbageCount())
          .isZero();
      try (ReadTransaction latest = copyClient.beginLatest()) {
        assertThat(latest.exists(droppedVideo.oid())).isFalse();
      }
      checkDatabase(copy);
    }
  }

  @Test
  void undoByTimeSkipsTheCommitsOfChunksAndCollections() throws IOException {
    Instant startTime = client.findCommit(client.getLastTid()).orElseThrow().time();
    runOn(server, "gc", "--keep=0s");
    storeVideo(ObjectDatabase.open(client, Video.class));

    assertThat(runOn(server, "undo", "--since", startTime)).contains("Undid 1 commits");
    checkDatabase(server);
  }

  @Test
  void undoByTimeSkipsTheHandoverOfImportedMaps() {
    Path export = directory.resolve("export");
    runOn(server, "export", "--output", export);
    try (EmbeddedServer copy = EmbeddedServer.start()) {
      try (TidemarkClient writer = copy.createClientBuilder().connect()) {
        IndexCommandTest.createAndDeleteObject(writer, client.claimOids(0));
        runOn(copy, "import", "--input", export);
        ObjectDatabase database = ObjectDatabase.open(writer, Post.class);
        IndexedCollection<Post> posts =
            database.openCollection("posts", Post.class, BY_NUMBER, BY_WORD);
        Instant startTime = writer.findCommit(writer.getLastTid()).orElseThrow().time();
        database.execute(tx -> posts.insert(tx, createPost(POST_COUNT, 0)));

        assertThat(runOn(copy, "undo", "--since", startTime)).contains("Undid 1 commits");
      }
      checkDatabase(copy);
    }
  }

  @Test
  void undoNeedsAStartTimeForABatchThatMayPrecedeTheChangeLog() {
    client.run(tx -> tx.setLabel("batch").create(new byte[1]));
    recoverServer();
    client.run(tx -> tx.create(new byte[1]));
    Instant startTime = client.findCommit(client.getLastTid()).orElseThrow().time();
    client.run(tx -> tx.setLabel("batch").create(new byte[1]));

    CommandResult refusal =
        CommandResult.runCommand("undo", "--label=batch", "--servers", server.getAddress());

    assertThat(refusal.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    assertThat(refusal.errors()).contains("--since");
    assertThat(runOn(server, "undo", "--label=batch", "--since", startTime))
        .contains("Undid 1 commits");
  }

  @Test
  void duringASweepVerifyIgnoresOnlyRetiredObjectsAndExportIsRefused() {
    long firstOid = client.allocateOids(SWEPT_OBJECT_COUNT);
    long endOid = firstOid + SWEPT_OBJECT_COUNT;
    client.run(
        (Transaction tx) ->
            LongStream.range(firstOid, endOid)
                .forEach(oid -> tx.create(oid, new byte[0], References.of(firstOid))));
    CompletableFuture<?> collection;
    try (Transaction blocker = client.begin()) {
      collection = startBlockedSweep(blocker, endOid - 1);
      await().until(() -> !client.<Boolean>read(tx -> tx.exists(firstOid)));

      assertThat(runOn(server, "verify")).contains(" 0 problems");
      long oid = client.run(tx -> createDanglingReference(tx, client.allocateOids(1)));
      assertThat(CommandResult.runCommand("verify", "--servers", server.getAddress()).output())
          .contains("Object " + oid + " refers to", " 1 problems");
      Path export = directory.resolve("export");
      assertThat(
              CommandResult.runCommand(
                      "export", "--output", export, "--servers", server.getAddress())
                  .errors())
          .contains("A garbage collection is deleting objects");
    }
    collection.join();
  }

  @Test
  void importedBlobsAreReadAndCollected() {
    Path export = directory.resolve("export");
    runOn(server, "export", "--output", export);
    try (EmbeddedServer copy = EmbeddedServer.start()) {
      runOn(copy, "import", "--input", export);

      assertThat(runOn(copy, "gc")).contains("Deleted " + GARBAGE_COUNT + " of");
      checkDatabase(copy);
    }
  }

  @Test
  void recoveryDoesNotCountTheRetiredSetAsIssuedOids() {
    runOn(server, "gc", "--keep=0s");
    recoverServer();

    assertThat(client.claimOids(0)).isLessThan(Limits.MAX_CLAIMED_OID);
  }

  private void recoverServer() {
    stopServer();
    Path cluster = directory.resolve("cluster");
    run("member", "recover", "--accept-data-loss", "--config", cluster.resolve("server-0"));

    server = EmbeddedServer.start(cluster, Map.of());
    client = server.createClientBuilder().connect();
  }

  /** Starts a collection whose sweep waits at {@code garbageOid} until {@code blocker} ends. */
  private CompletableFuture<?> startBlockedSweep(Transaction blocker, long garbageOid) {
    CompletableFuture<Void> retiring = new CompletableFuture<>();
    // The retirement waits for this vote, but not for a later one.
    try (Transaction earlier = client.begin()) {
      earlier.create(new byte[0], References.of());
      earlier.vote();
      CompletableFuture<?> collection =
          CompletableFuture.supplyAsync(
              () ->
                  client.collectGarbage(
                      GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE),
                      report -> {
                        if (report.phase() == GarbageReport.Phase.RETIRING) {
                          retiring.complete(null);
                        }
                      }),
              Thread::startVirtualThread);
      CompletableFuture.anyOf(retiring, collection).join();
      blocker.checkCurrent(garbageOid).create(new byte[0], References.of());
      blocker.vote();
      return collection;
    }
  }

  private static long createDanglingReference(Transaction transaction, long targetOid) {
    return transaction.allowDanglingReferences().create(new byte[0], References.of(targetOid));
  }

  private Ref<Video> storeVideo(ObjectDatabase database) throws IOException {
    try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content))) {
      return database.run(
          tx -> {
            Ref<Video> video = tx.create(new Video(PersistentBlob.create(tx, upload)));
            tx.setRoot("video", video);
            return video;
          });
    }
  }

  private void checkDatabase(EmbeddedServer target) {
    assertThat(runOn(target, "verify")).contains(" 0 problems");
    assertThat(runOn(target, "index", "check", "posts"))
        .contains(POST_COUNT + " members: 0 problems");
    try (TidemarkClient reader = target.createClientBuilder().connect()) {
      InputStream stream =
          ObjectDatabase.open(reader, Video.class)
              .read(tx -> tx.get(tx.getRoot("video", Video.class)).content().openStream(tx));
      assertThat(stream).hasBinaryContent(content);
    }
  }

  private static String runOn(EmbeddedServer target, Object... arguments) {
    return run(
        Stream.concat(Stream.of(arguments), Stream.of("--servers", target.getAddress())).toArray());
  }

  private static String run(Object... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isEqualTo(ExitCode.SUCCESS.getCode());
    return result.output();
  }
}
