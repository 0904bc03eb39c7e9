package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.ChangeFeed;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.PersistentCounter;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.Words;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants and revocations on three server processes with certificates. */
@StartsProcesses
class AccessCommandTest {
  record Text(String slug, String body) {}

  @StoredType(name = "Note")
  record FirstNote(String text) {}

  @StoredType(name = "Memo", aliases = "Note")
  record Memo(String text) {}

  @StoredType(name = "Post")
  sealed interface Post permits Note, Reply {}

  @StoredType(name = "Note")
  record Note(String text) implements Post {}

  @StoredType(name = "Reply")
  record Reply(String text) implements Post {}

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Index<Text, String, ?> BY_SLUG =
      Index.declareUnique("bySlug", Text.class, String.class, Text::slug);
  private static final Index<Text, String, ?> BY_WORD =
      Index.declareMultiValued(
          "byWord", Text.class, String.class, text -> Words.splitText(text.body()));

  /** One application's client and collections. */
  private static final class Application implements AutoCloseable {
    final TidemarkClient client;
    final ObjectDatabase database;
    final IndexedCollection<Text> articles;
    final IndexedCollection<Text> comments;

    Application(Path certificates, String servers) {
      client =
          TidemarkClient.builder()
              .servers(servers)
              .certificates(certificates)
              .inMemoryCache()
              .cacheSizeBytes(8 << 20)
              .unavailableTimeout(TIMEOUT)
              .connect();
      database = ObjectDatabase.open(client, Text.class);
      articles = database.openCollection("articles", Text.class, BY_SLUG, BY_WORD);
      comments = database.openCollection("comments", Text.class, BY_SLUG, BY_WORD.counted());
    }

    Ref<Text> insertText(IndexedCollection<Text> collection, String body) {
      return database.run(tx -> collection.insert(tx, new Text("slug" + ++slugCount, body)));
    }

    void assertDenied(Consumer<ObjectTransaction> body) {
      try (ObjectTransaction transaction = database.beginLatest()) {
        body.accept(transaction);
        assertPermissionDenied(transaction::commit);
      }
    }

    @Override
    public void close() {
      client.close();
    }
  }

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static Application owner;
  private static int slugCount;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.builder(root.resolve("cluster"))
            .tls(true)
            .setting("storage.min_free_space", "0")
            .create()
            .start();
    owner = new Application(cluster.getCertificates(Role.WRITE), cluster.getServers());
  }

  @AfterAll
  static void stopCluster() {
    owner.close();
    cluster.close();
  }

  @AfterEach
  void resetPolicy() {
    runCommand(ExitCode.SUCCESS, "access", "reset", "--accept-revoked-certificates");
  }

  @Test
  void everyServerKeepsAGrantedNameToItsCollection() throws IOException {
    Ref<Text> article = owner.insertText(owner.articles, "original");
    Path certificates = issueCertificate("comments", Role.WRITE);
    assertThat(grantComments("comments")).contains("comments (OID");
    // A standby forwards a vote of this size as bytes.
    String longBody =
        new Random(1).ints(40_000).mapToObj(Integer::toHexString).collect(Collectors.joining(" "));
    for (int index : cluster.getServerIndexes()) {
      try (Application service = new Application(certificates, cluster.getClientAddress(index))) {
        Ref<Text> comment = service.insertText(service.comments, "first");
        service.database.run(tx -> tx.set(comment, new Text("edited", tx.get(article).body())));
        service.database.run(tx -> tx.delete(comment));
        for (String body : List.of("defaced", longBody)) {
          service.assertDenied(tx -> tx.set(article, new Text(tx.get(article).slug(), body)));
        }
        service.assertDenied(tx -> tx.delete(article));
        service.assertDenied(tx -> service.articles.insert(tx, new Text("forged", "")));
      }
    }
    try (ObjectSnapshot snapshot = owner.database.beginLatest()) {
      assertThat(snapshot.get(article).body()).isEqualTo("original");
      assertThat(owner.comments.select(snapshot, BY_WORD).equalTo("original").listValues())
          .isEmpty();
    }
  }

  @Test
  void aLimitedNameDeletesInBulkButStoresNoPosition() throws IOException {
    Path certificates = issueCertificate("moderator", Role.WRITE);
    grantComments("moderator");
    owner.insertText(owner.comments, "unsolicited");
    owner.insertText(owner.articles, "unsolicited");
    owner.database.subscribe("existing", Text.class, _ -> {}).close();
    try (Application service = new Application(certificates, cluster.getServers())) {
      assertThatThrownBy(() -> service.comments.updateAll("trim", text -> text))
          .isInstanceOf(RefusedException.class)
          .hasMessageContainingAll("updateAll stores its position", "'moderator'");
      assertThatThrownBy(() -> service.database.subscribe("existing", Text.class, _ -> {}))
          .isInstanceOf(RefusedException.class)
          .hasMessageContainingAll("subscription stores its position", "changesSince");
      try (ObjectSnapshot snapshot = service.database.beginAt(service.client.getLastTid())) {
        assertThat(service.comments.select(snapshot, BY_WORD).equalTo("unsolicited").deleteAll())
            .isEqualTo(1);
        assertPermissionDenied(
            service.articles.select(snapshot, BY_WORD).equalTo("unsolicited")::deleteAll);
      }
    }
  }

  @Test
  void aGrantCannotBeBypassedOrExtended() throws IOException {
    Ref<Text> article = owner.insertText(owner.articles, "article");
    Ref<Text> comment = owner.insertText(owner.comments, "comment");
    Ref<Text> deleted = owner.insertText(owner.articles, "deleted");
    PersistentCounter counter = owner.database.run(tx -> PersistentCounter.create(tx));
    long deleteTid =
        owner.database.run(
            tx -> {
              return tx.delete(deleted).commit();
            });
    ObjectVersion articleVersion = owner.client.read(tx -> tx.loadVersion(article.oid()));
    long commentsOid = owner.client.read(tx -> tx.loadVersion(comment.oid())).referencedOids()[0];
    grantComments("bypass");
    Path certificates = issueCertificate("bypass", Role.WRITE);
    try (Application service = new Application(certificates, cluster.getServers())) {
      service.assertDenied(tx -> tx.create(new Text("plain", "")));
      service.assertDenied(tx -> tx.setRoot("articles", comment));
      service.assertDenied(tx -> counter.add(tx, 1));
      byte[] data = articleVersion.data();
      service.assertDenied(tx -> storeProtected(tx.unwrap(), article.oid(), data, commentsOid));
      service.assertDenied(tx -> storeProtected(tx.unwrap(), commentsOid, data, commentsOid));
      long articlesOid = articleVersion.referencedOids()[0];
      service.assertDenied(tx -> storeProtected(tx.unwrap(), comment.oid(), data, articlesOid));
      assertPermissionDenied(() -> service.database.undoCommits(deleteTid));
      assertThatThrownBy(
              () -> service.client.run(tx -> tx.store(Limits.ACCESS_POLICY_OID, new byte[1])))
          .hasMessageContaining("never allocated");
      await().atMost(TIMEOUT).until(() -> isCollectionDenied(certificates));

      // A member of its own collection, whose header names the other one.
      try (Transaction transaction = service.client.beginLatest()) {
        InternalTransaction.fromTransaction(transaction)
            .runProtectedWrites(
                ObjectKind.PROTECTED,
                () ->
                    transaction.store(
                        comment.oid(), articleVersion.data(), References.of(commentsOid)));
        transaction.commit();
      }
      try (ObjectSnapshot snapshot = owner.database.beginLatest()) {
        assertThat(owner.articles.findMember(snapshot, comment.oid())).isEmpty();
        assertThat(owner.articles.findMember(snapshot, article.oid())).isPresent();
      }
    }
    assertThat(runCommandAs(certificates, ExitCode.PERMISSION_DENIED, "access", "remove", "bypass"))
        .contains("ADMIN");
  }

  @Test
  void aLimitedNameWritesOnlyTheTypesOfItsGrant() throws IOException {
    ObjectDatabase first = ObjectDatabase.open(owner.client, FirstNote.class);
    IndexedCollection<FirstNote> notes = first.openCollection("notes", FirstNote.class);
    assertThat(grantNotes("typed")).contains("as [Note]");
    Ref<Text> article = owner.insertText(owner.articles, "article");
    byte[] articleData = owner.client.read(tx -> tx.load(article.oid()));
    Ref<FirstNote> note = first.run(tx -> notes.insert(tx, new FirstNote("first")));
    long notesOid = owner.client.read(tx -> tx.loadVersion(note.oid())).referencedOids()[0];
    // A CBOR tag of 8 bytes before the version has the granted name at the index of a name.
    byte[] maskedData =
        ByteBuffer.allocate(articleData.length + 9)
            .put(articleData, 0, 4)
            .put(HexFormat.of().parseHex("db644e6f7465000000"))
            .put(articleData, 4, articleData.length - 4)
            .array();

    try (Application service =
        new Application(issueCertificate("typed", Role.WRITE), cluster.getServers())) {
      for (byte[] data : List.of(articleData, maskedData, new byte[1])) {
        service.assertDenied(tx -> storeProtected(tx.unwrap(), note.oid(), data, notesOid));
        service.assertDenied(
            tx -> storeProtected(tx.unwrap(), tx.unwrap().allocateOids(1), data, notesOid));
      }

      ObjectDatabase limited = ObjectDatabase.open(service.client, Post.class);
      IndexedCollection<Post> posts = limited.openCollection("notes", Post.class);
      Ref<Post> post = limited.run(tx -> posts.insert(tx, new Note("x".repeat(100_000))));
      Runnable insertReply = () -> limited.execute(tx -> posts.insert(tx, new Reply("new")));
      assertThatThrownBy(insertReply::run).hasMessageContainingAll("the type Reply", "--type");
      assertPermissionDenied(() -> limited.execute(tx -> tx.set(post, new Reply("changed"))));

      assertThat(grantNotes("typed", "--type", "Reply")).contains("as [Note, Reply]");
      insertReply.run();
      limited.execute(tx -> tx.set(post, new Reply("changed")));

      assertThat(grantNotes("typed", "--type", "Reply", "--role", "read")).contains("as [Note]");
      assertThat(grantNotes("typed")).contains("as [Note]");
      assertPermissionDenied(insertReply);
      limited.execute(tx -> tx.set(post, new Reply("keeps its type")));
      limited.execute(tx -> tx.delete(post));
    } finally {
      first.execute(tx -> tx.removeRoot("notes"));
    }
  }

  @Test
  void aNewGrantHasATypeThatWasRenamedAfterTheCollectionsCreation() throws IOException {
    ObjectDatabase.open(owner.client, FirstNote.class).openCollection("notes", FirstNote.class);
    try (Application service =
        new Application(issueCertificate("renamed", Role.WRITE), cluster.getServers())) {
      ObjectDatabase database = ObjectDatabase.open(service.client, Memo.class);
      IndexedCollection<Memo> memos = database.openCollection("notes", Memo.class);
      database.execute(tx -> memos.insert(tx, new Memo("unrestricted")));

      assertThat(grantNotes("renamed")).contains("as [Memo, Note]");
      database.execute(tx -> memos.insert(tx, new Memo("limited")));
    } finally {
      owner.database.execute(tx -> tx.removeRoot("notes"));
    }
  }

  @Test
  void withdrawingTheLastGrantLeavesNothingAndTheDefaultCoversOtherNames() throws IOException {
    Path certificates = issueCertificate("service", Role.WRITE);
    try (Application service = new Application(certificates, cluster.getServers())) {
      Consumer<ObjectTransaction> insert = tx -> service.comments.insert(tx, new Text("late", ""));
      grantComments("service");
      runCommand(
          ExitCode.SUCCESS,
          "access",
          "grant",
          "service",
          "--collection",
          "comments",
          "--role",
          "read");
      service.assertDenied(insert);

      runCommand(ExitCode.SUCCESS, "access", "remove", "service");
      service.insertText(service.articles, "unrestricted");

      runCommand(ExitCode.SUCCESS, "access", "default", "--role", "read");
      service.assertDenied(insert);
      runCommand(ExitCode.SUCCESS, "access", "grant", "service", "--all");
      service.insertText(service.articles, "granted");
      owner.assertDenied(tx -> owner.articles.insert(tx, new Text("other", "")));
    }
  }

  @Test
  void thePolicyIsNoDataOfTheApplicationAndSurvivesACollectionAndAFailover() throws IOException {
    Path certificates = issueCertificate("durable", Role.WRITE);
    long startTid = owner.client.read(tx -> tx.getSnapshotTid());
    grantComments("durable");
    Ref<Text> article = owner.insertText(owner.articles, "after the grant");
    try (ChangeFeed<Text> feed = owner.database.changesSince(startTid, Text.class)) {
      assertThat(feed.readBatch()).extracting(ChangeFeed.Item::reference).containsExactly(article);
    }
    assertThat(runCommand(ExitCode.SUCCESS, "changes", "--label", "tidemark access"))
        .contains("admin");
    runCommand(ExitCode.SUCCESS, "gc", "--keep", "0s");

    int primaryIndex = cluster.findPrimary().orElseThrow();
    cluster.stopServer(primaryIndex);
    cluster.startServer(primaryIndex);
    cluster.awaitServing(primaryIndex);
    try (Application service = new Application(certificates, cluster.getServers())) {
      service.assertDenied(tx -> tx.delete(article));
    }
  }

  @Test
  void revocationClosesOpenConnectionsAndRefusesNewOnes() throws IOException {
    Path revokedKey = issueCertificate("web", Role.WRITE);
    Path otherKey = issueCertificate("web", Role.WRITE);
    try (ControlClient open = connectControl(revokedKey, 0)) {
      assertThat(isAnswered(open)).isTrue();
      assertThat(runCommand(ExitCode.SUCCESS, "certificate", "revoke", "--file", revokedKey))
          .contains("REVOKED", "web");
      await().atMost(TIMEOUT).until(() -> !isAnswered(open));
    }
    awaitAdmission(revokedKey, false);
    awaitAdmission(otherKey, true);

    runCommand(ExitCode.SUCCESS, "certificate", "revoke", "--name", "web");
    awaitAdmission(otherKey, false);
    runCommand(ExitCode.SUCCESS, "certificate", "revoke", "--name", "web", "--undo");
    awaitAdmission(otherKey, true);

    cluster.stopServer(0);
    cluster.startServer(0);
    cluster.awaitServing(0);
    try (ControlClient restarted = connectControl(revokedKey, 0)) {
      assertThat(isAnswered(restarted)).isFalse();
    }
  }

  @Test
  void aWithdrawalAndTheListUseTheCurrentNamesOfCollections() throws IOException {
    Path certificates = issueCertificate("editor", Role.WRITE);
    runCommand(ExitCode.SUCCESS, "access", "grant", "editor", "--collection", "articles,comments");
    try (Application service = new Application(certificates, cluster.getServers())) {
      exchangeCollectionRoots();
      try {
        assertThat(
                runCommand(
                    ExitCode.SUCCESS,
                    "access",
                    "grant",
                    "editor",
                    "--collection",
                    "comments",
                    "--role",
                    "read"))
            .contains("articles (OID")
            .doesNotContain("comments (OID");
      } finally {
        exchangeCollectionRoots();
      }
      service.insertText(service.comments, "had the name articles at the withdrawal");
      service.assertDenied(tx -> service.articles.insert(tx, new Text("withdrawn", "")));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tidemark gc",
        "tidemark access",
        "map handover",
        "tidemark blob chunks",
        "tidemark references",
        "tidemark subscription"
      })
  void noLabelHidesACommitFromTheUndoOfItsWriter(String label) throws IOException {
    String name = "forger" + ++slugCount;
    Ref<Text> first = owner.insertText(owner.articles, "original");
    Ref<Text> second = owner.insertText(owner.articles, "original");
    int undoneCount = 1;
    Instant since = owner.client.findCommit(owner.client.getLastTid()).orElseThrow().time();
    try (Application service =
        new Application(issueCertificate(name, Role.WRITE), cluster.getServers())) {
      // Real housekeeping must stay outside the undo, which would otherwise delete its objects.
      service.database.subscribe(name, Text.class, _ -> {}).close();
      service.client.uploadBlob(new ByteArrayInputStream(new byte[9 << 20])).close();
      service.database.execute(tx -> tx.set(first, new Text("first" + name, "changed")));
      try {
        service.database.execute(
            tx -> tx.setLabel(label).set(second, new Text("second" + name, "changed")));
        undoneCount++;
      } catch (RefusedException refusal) {
        assertThat(refusal).hasMessageContaining("reserved");
      }
    }
    assertThat(runCommand(ExitCode.SUCCESS, "changes", "--writer", name))
        .contains("tidemark blob chunks");
    assertThat(runCommand(ExitCode.SUCCESS, "undo", "--writer", name, "--since", since))
        .contains("Undid %s commits".formatted(undoneCount));

    try (ObjectSnapshot snapshot = owner.database.beginLatest()) {
      assertThat(List.of(snapshot.get(first), snapshot.get(second)))
          .extracting(Text::body)
          .containsOnly("original");
    }
  }

  @Test
  void theLargestPolicyIsStoredThroughEveryServer() {
    for (int index : cluster.getServerIndexes()) {
      String name = String.valueOf(index).repeat(16_000);
      CommandResult result =
          CommandResult.runCommand(
              "access",
              "grant",
              name,
              "--all",
              "--servers",
              cluster.getClientAddress(index),
              "--certificates",
              cluster.getCertificates(Role.ADMIN));
      assertThat(result.output()).as(result.errors()).contains(name);
    }
    assertThat(runCommand(ExitCode.USAGE, "access", "grant", "x".repeat(2_000), "--all"))
        .contains("the limit is");
  }

  @Test
  void mistakesAreRefusedWithTheirCause() {
    assertThat(runCommand(ExitCode.USAGE, "access", "grant", "a", "--collection", "coments"))
        .contains("[articles, comments]");
    assertThat(
            runCommand(
                ExitCode.USAGE,
                "access",
                "grant",
                "a",
                "--collection",
                "articles",
                "--role",
                "read"))
        .contains("may write everything");
    assertThat(runCommand(ExitCode.USAGE, "certificate", "revoke", "--name", "admin"))
        .contains("the certificate of this command");
    Path server = cluster.getConfig(0).findCertificateDirectory().orElseThrow();
    assertThat(runCommand(ExitCode.USAGE, "certificate", "revoke", "--file", server))
        .contains("Replace the authority");
    assertThat(
            CommandResult.runCommand("access", "list", "--servers", cluster.getServers()).errors())
        .contains("--certificates is required");
    assertThat(runCommand(ExitCode.SUCCESS, "access", "list").lines()).hasSize(2);
  }

  private static void exchangeCollectionRoots() {
    owner.database.execute(
        tx -> {
          Ref<Object> articles = tx.getRoot("articles", Object.class);
          Ref<Object> comments = tx.getRoot("comments", Object.class);
          tx.setRoot("articles", comments).setRoot("comments", articles);
        });
  }

  private static void storeProtected(
      Transaction transaction, long oid, byte[] data, long firstReference) {
    InternalTransaction.fromTransaction(transaction)
        .runProtectedWrites(
            ObjectKind.PROTECTED,
            () -> transaction.store(oid, data, References.of(firstReference)));
  }

  private static void assertPermissionDenied(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal ->
                assertThat(refusal.getCode())
                    .as(refusal.getMessage())
                    .isEqualTo(ErrorCode.PERMISSION_DENIED));
  }

  private static boolean isCollectionDenied(Path certificates) {
    return CommandResult.runCommand(
                "gc",
                "--dry-run",
                "--servers",
                cluster.getServers(),
                "--certificates",
                certificates)
            .exitCode()
        == ExitCode.PERMISSION_DENIED.getCode();
  }

  private static void awaitAdmission(Path certificates, boolean expected) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                IntStream.range(0, cluster.getServerCount())
                    .allMatch(
                        index -> {
                          try (ControlClient client = connectControl(certificates, index)) {
                            return isAnswered(client) == expected;
                          }
                        }));
  }

  private static boolean isAnswered(ControlClient client) {
    try {
      var _ = ServerStatus.fetch(client);
      return true;
    } catch (ControlException _) {
      return false;
    }
  }

  private static ControlClient connectControl(Path certificates, int index) {
    return ControlClient.connect(
        cluster.getClientAddress(index), TlsCredentials.load(certificates), TIMEOUT);
  }

  private static Path issueCertificate(String name, Role role) throws IOException {
    Path directory = Files.createTempDirectory(root, name);
    new CertificateAuthority(cluster.getDirectory().getAuthorityDirectory())
        .issueCertificate(directory, role, name, List.of(), Instant.now().plus(Duration.ofDays(1)));
    return directory;
  }

  private static String grantNotes(String name, String... options) {
    Stream<String> command = Stream.of("access", "grant", name, "--collection", "notes");
    return runCommand(ExitCode.SUCCESS, Stream.concat(command, Stream.of(options)).toArray());
  }

  private static String grantComments(String name) {
    return runCommand(
        ExitCode.SUCCESS, "access", "grant", name, "--collection", "comments", "--role", "write");
  }

  private static String runCommand(ExitCode expectedCode, Object... arguments) {
    return runCommandAs(cluster.getCertificates(Role.ADMIN), expectedCode, arguments);
  }

  private static String runCommandAs(
      Path certificates, ExitCode expectedCode, Object... arguments) {
    Stream<Object> connection =
        Stream.of(
            "--servers", cluster.getServers(), "--certificates", certificates, "--timeout", "60s");
    CommandResult result =
        CommandResult.runCommand(Stream.concat(Stream.of(arguments), connection).toArray());
    assertThat(result.exitCode()).as(result.errors()).isEqualTo(expectedCode.getCode());
    return result.output() + result.errors();
  }
}
