package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.encode;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of references, through the public API of a real server. */
class ReferencesTest {
  private static final byte[] DATA = encode("data");
  private static EmbeddedServer server;
  private TidemarkClient client;
  private long source;
  private long target;

  @BeforeAll
  static void startServer() {
    server = EmbeddedServer.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createObjects() {
    client = server.createClientBuilder().connect();
    source = createText(client, "source");
    target = createText(client, "target");
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void referenceToAnAbsentObjectIsRefused() {
    long neverCreated = client.allocateOids(1);
    assertDangling(() -> client.run(tx -> tx.store(source, DATA, neverCreated)), "never created");
    assertDangling(() -> client.run(tx -> tx.create(DATA, Limits.MAX_OID - 1)), "never created");
    assertDangling(
        () -> client.run(tx -> tx.store(source, DATA, target).delete(target)), "it deletes");
    client.run(tx -> tx.delete(target));
    assertDangling(() -> client.run(tx -> tx.create(DATA, target)), "deleted at TID");

    assertThat(Texts.readLatestText(client, source)).isEqualTo("source");
  }

  @Test
  void objectsOfOneCommitMayReferToEachOther() {
    long oid = client.allocateOids(2);
    client.run(tx -> tx.create(oid, DATA, oid, oid + 1).create(oid + 1, DATA, oid));

    assertThat(loadVersion(oid).referencedOids()).containsExactly(oid, oid + 1);
  }

  @Test
  void addedReferenceConflictsWithAnEarlierDelete() {
    try (Transaction linking = client.begin().store(source, DATA, target)) {
      long deleteTid = client.begin().delete(target).commit();
      assertConflict(linking, deleteTid);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteConflictsWithAnEarlierAddedReference(boolean restart) {
    long unreferenced = createText(client, "unreferenced");
    try (Transaction deleting = client.begin().delete(target);
        Transaction unrelated = client.begin().delete(unreferenced)) {
      long linkTid = client.begin().store(source, DATA, target).commit();
      if (restart) {
        server.restart();
      }
      assertConflict(deleting, linkTid);
      unrelated.commit();
    }
    assertThat(loadVersion(target).exists()).isTrue();
    assertThat(loadVersion(unreferenced).exists()).isFalse();
  }

  @Test
  void addedReferenceConflictsWithNeitherAnUpdateNorAnotherReference() {
    try (Transaction linking = client.begin().store(source, DATA, target);
        Transaction updating = client.begin().store(target, encode("updated"))) {
      linking.vote();
      client.run(tx -> tx.create(DATA, target));
      updating.commit();
      linking.finish();
    }
    assertThat(loadVersion(source).referencedOids()).containsExactly(target);
  }

  @Test
  void keptReferenceDoesNotConflictWithADelete() {
    client.run(tx -> tx.store(source, DATA, target));
    try (Transaction deleting = client.begin().delete(target)) {
      client.run(tx -> tx.store(source, encode("changed"), target));
      deleting.commit();
    }
    assertThat(loadVersion(target).exists()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDanglingReferenceCanBeKeptOrMovedButNotCopied(boolean cached) {
    byte[] compressible = new byte[10_000];
    client.run(tx -> tx.store(source, compressible, target));
    client.run(tx -> tx.delete(target));
    if (!cached) {
      client.close();
      client = server.createClientBuilder().connect();
    }
    try (Transaction keeping = client.begin()) {
      keeping.setCacheAdmission(cached);
      keeping.store(source, compressible, target).commit();
    }
    assertDangling(
        () -> client.run(tx -> tx.store(source, DATA, target).create(DATA, target)), "deleted");
    long moved = client.run(tx -> tx.delete(source).create(DATA, target));

    assertThat(loadVersion(moved).referencedOids()).containsExactly(target);
  }

  @Test
  void importMayReferToObjectsOfLaterBatches() {
    long later = client.allocateOids(1);
    client.run(tx -> tx.allowDanglingReferences().store(source, DATA, later));

    assertThat(loadVersion(source).referencedOids()).containsExactly(later);
  }

  @Test
  void voteWithVeryManyTargetsStillOrdersTheirDeletes() {
    long[] targets = LongStream.range(target, target + 200_000).toArray();
    try (Transaction linking = client.begin().allowDanglingReferences();
        Transaction deleting = client.begin().delete(target)) {
      linking.store(source, DATA, targets).vote();
      CompletableFuture<Boolean> deleteSent = new CompletableFuture<>();
      deleting.observeCommitIds(_ -> deleteSent.complete(true));
      CompletableFuture<Long> delete = CompletableFuture.supplyAsync(deleting::commit);
      deleteSent.join();
      linking.finish();

      assertThatThrownBy(delete::join).hasCauseInstanceOf(ConflictException.class);
    }
  }

  @Test
  void versionStatesWhetherItsListIsComplete() {
    List<Long> oids =
        client.run(
            tx ->
                List.of(
                    tx.create(DATA),
                    tx.create(DATA, References.UNKNOWN),
                    tx.create(new byte[10_000], References.of()),
                    tx.create(DATA, target)));
    client.close();
    client = server.createClientBuilder().connect();

    assertThat(oids.stream().map(oid -> loadVersion(oid).referencesComplete()))
        .containsExactly(false, false, true, true);
  }

  @Test
  void listsPastTheirLimitsAreRefusedBeforeTheyAreSent() {
    long[] longList = new long[Limits.ENVELOPE_ALLOWANCE_BYTES / 6 + 1];
    Arrays.fill(longList, Limits.MAX_OID);
    try (Transaction transaction = client.begin()) {
      assertThatThrownBy(() -> transaction.create(new byte[Limits.MAX_OBJECT_BYTES], longList))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("80 MiB");
      transaction.create(
          DATA, LongStream.rangeClosed(0, Limits.MAX_ADDED_REFERENCES + 1).toArray());
      assertThatThrownBy(transaction::commit)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("the limit is " + Limits.MAX_ADDED_REFERENCES);
    }
  }

  @Test
  void checksOfATransactionWithoutWritesAreValidated() {
    long staleTid = loadVersion(target).startTid();
    try (Transaction voting = client.begin().checkCurrent(target)) {
      long changeTid = storeText(client, target, "changed");
      assertThatThrownBy(voting::vote).isInstanceOf(ConflictException.class);
      assertConflict(client.begin().checkCurrent(target, staleTid), changeTid);
      try (Transaction current = client.begin().checkCurrent(target, changeTid)) {
        current.vote();
        storeText(client, source, "changed");
        assertThat(current.finish()).isEqualTo(current.getSnapshotTid());
      }
    }
  }

  private ObjectVersion loadVersion(long oid) {
    return client.read(tx -> tx.loadVersion(oid));
  }

  private void assertConflict(Transaction transaction, long winnerTid) {
    assertThatThrownBy(transaction::commit)
        .isInstanceOfSatisfying(
            ConflictException.class,
            conflict -> {
              assertThat(conflict.getOids()).containsExactly(target);
              assertThat(conflict.getCurrentTids()).containsExactly(winnerTid);
            });
  }

  private static void assertDangling(Runnable commit, String expectedReason) {
    assertThatThrownBy(commit::run)
        .hasMessageContaining(expectedReason)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refused -> assertThat(refused.getCode()).isEqualTo(ErrorCode.DANGLING_REFERENCE));
  }
}
