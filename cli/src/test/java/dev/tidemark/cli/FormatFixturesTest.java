package dev.tidemark.cli;

import static dev.tidemark.cli.CommandResult.runCommand;
import static dev.tidemark.cli.fixtures.FixtureContents.ARTICLE_COUNT;
import static dev.tidemark.cli.fixtures.FixtureContents.BYTE_OBJECT_COUNT;
import static dev.tidemark.cli.fixtures.FixtureContents.COUNTER_VALUE;
import static dev.tidemark.cli.fixtures.FixtureContents.DELETED_OID;
import static dev.tidemark.cli.fixtures.FixtureContents.SEQUENCE_OIDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.cli.fixtures.FixtureContents;
import dev.tidemark.cli.fixtures.FixtureContents.Library;
import dev.tidemark.cli.fixtures.FixtureWriter;
import dev.tidemark.cli.fixtures.IndexedFixtureContents;
import dev.tidemark.cli.fixtures.IndexedFixtureContents.Post;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.MigrationReport;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.microraft.store.UnpackedLog;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.MachineFaults;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens what each release wrote with {@link FixtureWriter}. A fixture is never rewritten. */
@ParameterizedClass
@MethodSource("listFixtures")
@StartsProcesses
@Execution(ExecutionMode.CONCURRENT)
class FormatFixturesTest {
  private static final String RELEASE_WITHOUT_INDEXES = "4bc15b7";
  private static final List<String> UNTYPED_RELEASES = List.of("4bc15b7", "ded1b2f");
  private static final List<String> RELEASES_WITHOUT_DEFINITIONS = List.of("ded1b2f", "db585327");

  @Parameter Path archive;
  @TempDir Path root;

  static Stream<Path> listFixtures() throws IOException {
    return FileTrees.listFiles(Path.of("src/test/fixtures")).stream();
  }

  @BeforeEach
  void unpackArchive() throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", root.toString()).start();
    assertThat(tar.waitFor()).as(tar.errorReader().readAllAsString()).isZero();
  }

  @Test
  @ResourceLock("fixture ports")
  void theKilledClusterKeepsItsCommitsItsClientsCacheAndItsBackup() throws IOException {
    // The fixture's ports are fixed, so builds that share a machine take turns.
    Path lockFile = Path.of(System.getProperty("java.io.tmpdir"), "tidemark-fixture-ports.lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock();
        LocalCluster cluster = LocalCluster.builder(root.resolve("cluster")).create()) {
      // The marker of an earlier run would show this copy to be outdated.
      MachineFaults.deleteMarker(cluster.getConfig(0));
      UnpackedLog.recordAsOriginal(
          cluster.getConfig(0), cluster.getDataDirectory(0).resolve("log"));
      cluster.start();
      try (TidemarkClient client = connectClient(cluster, "cache")) {
        assertByteObjects(client);
        assertThat(client.getStatistics().missCount()).isZero();
        migrateTypes(client);
        assertTypedObjects(client, ARTICLE_COUNT, COUNTER_VALUE);
        // The commit in flight at the kill may or may not be saved.
        assertThat(readSequence(client) - readFact("acknowledgedSequence")).isIn(0L, 1L);
      }
      try (TidemarkClient client = connectClient(cluster, "empty-cache")) {
        assertContentsTakeWrites(client);
        assertThat(client.getStatistics().missCount()).isPositive();
      }
      runSuccessfully("verify", "--servers", cluster.getServers());
      runSuccessfully(
          "backup", "--servers", cluster.getServers(), "--output", root.resolve("backup"));

      cluster.stop();
      try (TidemarkClient client = connectClient(cluster.start(), "cache")) {
        assertProtectionSurvived(client);
        assertTypedObjects(client, 2 * ARTICLE_COUNT, COUNTER_VALUE + 1);
      }
    }
    // The release's backup has been continued with this version's increment.
    try (LocalCluster cluster = restoreBackup();
        TidemarkClient client = connectClient(cluster, "restored-cache")) {
      assertProtectionSurvived(client);
      assertTypedObjects(client, 2 * ARTICLE_COUNT, COUNTER_VALUE + 1);
    }
  }

  @Test
  void theBackupRestores() {
    try (LocalCluster cluster = restoreBackup();
        TidemarkClient client = connectClient(cluster, "empty-cache")) {
      migrateTypes(client);
      assertContentsTakeWrites(client);
    }
  }

  @Test
  void gcKeepsWhatTheRootsReach() {
    try (LocalCluster cluster = restoreBackup();
        TidemarkClient client = connectClient(cluster, "empty-cache")) {
      // No root reaches the objects of plain bytes.
      assertThat(client.collectGarbage(GarbageOptions.DEFAULT, _ -> {}).garbageCount())
          .isGreaterThanOrEqualTo(FixtureContents.BYTE_OBJECT_COUNT);
      migrateTypes(client);
      assertTypedObjects(client, ARTICLE_COUNT, COUNTER_VALUE);
      if (!archive.getFileName().toString().startsWith(RELEASE_WITHOUT_INDEXES)) {
        rebuildIndexes(client);
        client.collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE), _ -> {});
        assertPosts(client, 2);
      }
      runSuccessfully("verify", "--servers", cluster.getServers());
    }
  }

  @Test
  void theBackupRestoresToAnEarlierTid() throws IOException {
    try (LocalCluster cluster = restoreBackup("--to", readFact("baseTid"));
        TidemarkClient client = connectClient(cluster, "empty-cache");
        ReadTransaction tx = client.beginRead()) {
      assertThat(tx.load(1)).isEqualTo(new byte[1]);
      assertThat(tx.load(DELETED_OID)).isEqualTo(FixtureContents.createData(DELETED_OID));
      migrateTypes(client);
      assertTypedObjects(client, ARTICLE_COUNT / 2, 1_000);
    }
  }

  @Test
  void theBackupRestoresToATime() throws IOException {
    String time = Tids.toInstant(readFact("baseTid") + 1).toString();
    try (LocalCluster cluster = restoreBackup("--to", time);
        TidemarkClient client = connectClient(cluster, "empty-cache")) {
      migrateTypes(client);
      assertTypedObjects(client, ARTICLE_COUNT / 2, 1_000);
    }
  }

  @Test
  void theExportImports() {
    try (LocalCluster cluster = LocalCluster.builder(root.resolve("new")).serverCount(1).create()) {
      runSuccessfully(
          "import", "--servers", cluster.start().getServers(), "--input", root.resolve("export"));
      try (TidemarkClient client = connectClient(cluster, "empty-cache")) {
        migrateTypes(client);
        assertContentsTakeWrites(client);
      }
    }
  }

  private LocalCluster restoreBackup(Object... options) {
    Path directory = root.resolve("restored");
    Stream<Object> command =
        Stream.of("restore", "--input", root.resolve("backup"), "--directory", directory);
    runSuccessfully(Stream.concat(command, Stream.of(options)).toArray());
    return LocalCluster.builder(directory).serverCount(1).create().start();
  }

  /** Runs the documented upgrade step, which must have no effect on data of 0.3 or later. */
  private void migrateTypes(TidemarkClient client) {
    ObjectDatabase database = ObjectDatabase.open(client, Library.class);
    boolean isUntyped =
        UNTYPED_RELEASES.stream().anyMatch(archive.getFileName().toString()::startsWith);
    if (isUntyped) {
      assertThatThrownBy(
              () ->
                  database.execute(
                      tx ->
                          FixtureContents.addArticle(
                              tx, tx.get(tx.getRoot("library", Library.class)), 0)))
          .hasMessageContaining("migrateTypes");
    }
    MigrationReport report = database.migrateTypes();
    assertThat(report.failures()).isEmpty();
    assertThat(report.rewrittenCount() > 0).isEqualTo(isUntyped);
  }

  /** Runs the documented upgrade step, before which queries and writes are refused. */
  private void rebuildIndexes(TidemarkClient client) {
    ObjectDatabase database = ObjectDatabase.open(client, Post.class);
    IndexedCollection<Post> posts = IndexedFixtureContents.openPosts(database);
    if (RELEASES_WITHOUT_DEFINITIONS.stream()
        .anyMatch(archive.getFileName().toString()::startsWith)) {
      assertThatThrownBy(() -> assertPosts(client, 2)).hasMessageContaining("rebuildIndexes");
      assertThatThrownBy(
              () -> database.run(tx -> posts.insert(tx, IndexedFixtureContents.createPost(-1, 0))))
          .hasMessageContaining("rebuildIndexes");
      posts.rebuildIndexes();
    }
    assertMemberIsProtected(client);
    posts.buildMemberCount();
    posts.buildIndex(IndexedFixtureContents.BY_SECTION.counted());
    assertThat(database.<Long>read(posts::countMembers))
        .isEqualTo(IndexedFixtureContents.POST_COUNT);
  }

  private void assertProtectionSurvived(TidemarkClient client) {
    if (!archive.getFileName().toString().startsWith(RELEASE_WITHOUT_INDEXES)) {
      assertPosts(client, 3);
      assertMemberIsProtected(client);
    }
  }

  private static void assertMemberIsProtected(TidemarkClient client) {
    ObjectDatabase database = ObjectDatabase.open(client, Post.class);
    IndexedCollection<Post> posts = IndexedFixtureContents.openPosts(database);
    assertThat(database.read(posts::checkIndexes).violations()).isEmpty();
    long oid =
        database
            .read(tx -> posts.find(tx, IndexedFixtureContents.BY_NUMBER, 20))
            .orElseThrow()
            .reference()
            .oid();
    assertThatThrownBy(() -> client.run(tx -> tx.delete(oid)))
        .hasMessageContaining("indexed collection");
  }

  private void assertContentsTakeWrites(TidemarkClient client) {
    if (!archive.getFileName().toString().startsWith(RELEASE_WITHOUT_INDEXES)) {
      rebuildIndexes(client);
      assertPosts(client, 2);
      IndexedFixtureContents.writeRevision(client, 3);
      assertPosts(client, 3);
    }
    assertByteObjects(client);
    assertTypedObjects(client, ARTICLE_COUNT, COUNTER_VALUE);
    try (ObjectTransaction tx = ObjectDatabase.open(client, Library.class).begin()) {
      Library library = tx.get(tx.getRoot("library", Library.class));
      for (int number = ARTICLE_COUNT; number < 2 * ARTICLE_COUNT; number++) {
        FixtureContents.addArticle(tx, library, number);
      }
      tx.update(library.bySlug().get(tx, FixtureContents.createSlug(1)).orElseThrow(), old -> old);
      library.counter().add(tx, 1);
      tx.commit();
    }
    assertTypedObjects(client, 2 * ARTICLE_COUNT, COUNTER_VALUE + 1);
  }

  private static void assertByteObjects(TidemarkClient client) {
    try (ReadTransaction tx = client.beginRead()) {
      assertThat(tx.loadVersions(LongStream.rangeClosed(1, BYTE_OBJECT_COUNT).toArray()))
          .hasSize(BYTE_OBJECT_COUNT)
          .allSatisfy(
              version ->
                  assertThat(version.data())
                      .isEqualTo(
                          version.oid() == DELETED_OID
                              ? null
                              : FixtureContents.createData(version.oid())));
    }
  }

  private static void assertTypedObjects(TidemarkClient client, int articleCount, long counter) {
    try (ObjectSnapshot tx = ObjectDatabase.open(client, Library.class).begin()) {
      Library library = tx.get(tx.getRoot("library", Library.class));
      for (int number = 0; number < articleCount; number++) {
        assertThat(library.bySlug().get(tx, FixtureContents.createSlug(number)).map(tx::get))
            .contains(FixtureContents.createArticle(number));
        assertThat(library.bySection().get(tx, FixtureContents.createSectionKey(number)))
            .contains(FixtureContents.createSummary(number));
      }
      assertThat(library.numbers().select(tx).stream())
          .containsExactlyElementsOf(LongStream.range(0, articleCount).boxed().toList());
      assertThat(library.bySlug().checkStructure(tx).entryCount()).isEqualTo(articleCount);
      assertThat(library.bySection().checkStructure(tx).entryCount()).isEqualTo(articleCount);
      assertThat(library.counter().get(tx)).isEqualTo(counter);
    }
  }

  private static void assertPosts(TidemarkClient client, int revision) {
    ObjectDatabase database = ObjectDatabase.open(client, Post.class);
    IndexedCollection<Post> posts = IndexedFixtureContents.openPosts(database);
    List<Post> expected =
        IntStream.range(0, IndexedFixtureContents.POST_COUNT)
            .mapToObj(number -> IndexedFixtureContents.createPost(number, revision))
            .toList();
    try (ObjectSnapshot tx = database.begin()) {
      assertThat(posts.select(tx, IndexedFixtureContents.BY_NUMBER).listValues())
          .isEqualTo(expected);
      assertThat(
              posts
                  .select(tx, IndexedFixtureContents.BY_SECTION)
                  .equalTo("section 1")
                  .listIncluded())
          .isEqualTo(
              expected.stream()
                  .filter(post -> post.section().equals("section 1"))
                  .map(Post::text)
                  .toList());
      assertThat(
              posts
                  .select(tx, IndexedFixtureContents.BY_WORD)
                  .equalTo("revision" + revision)
                  .listValues())
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(
              posts
                  .select(tx, IndexedFixtureContents.BY_WORD)
                  .equalTo("revision" + (revision - 1))
                  .countEntries())
          .isZero();
    }
  }

  private static long readSequence(TidemarkClient client) {
    try (ReadTransaction tx = client.beginRead()) {
      List<byte[]> values = SEQUENCE_OIDS.stream().map(tx::load).toList();
      assertThat(values).allSatisfy(value -> assertThat(value).isEqualTo(values.getFirst()));
      return ByteBuffer.wrap(values.getFirst()).getLong();
    }
  }

  private long readFact(String name) throws IOException {
    Properties facts = new Properties();
    try (Reader reader = Files.newBufferedReader(root.resolve("facts.properties"))) {
      facts.load(reader);
    }
    return Long.parseLong(facts.getProperty(name));
  }

  private TidemarkClient connectClient(LocalCluster cluster, String cacheName) {
    return TidemarkClient.builder()
        .servers(cluster.getServers())
        .cacheDirectory(root.resolve(cacheName))
        .cacheSizeBytes(FixtureWriter.CACHE_BYTES)
        .unavailableTimeout(Duration.ofMinutes(1))
        .connect();
  }

  private static void runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }
}
