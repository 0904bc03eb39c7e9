package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static dev.tidemark.testkit.client.Texts.encode;
import static dev.tidemark.testkit.client.Texts.readLatestText;
import static dev.tidemark.testkit.client.Texts.storeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each stated condition is checked, whatever else the transaction does with its object. */
class ConditionsTest {
  @AutoClose private static final EmbeddedServer SERVER = EmbeddedServer.start();

  @AutoClose private final TidemarkClient client = SERVER.createClientBuilder().connect();

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "explicit", "serializable"})
  void checkOfARootHoldsBesideAnAddition(String checkKind) {
    MapHandle handle = client.run(transaction -> transaction.createMap(256));
    try (Transaction first = client.begin();
        Transaction second = client.begin()) {
      for (Transaction transaction : List.of(first, second)) {
        long readTid = transaction.getStartTid(handle.rootOid());
        switch (checkKind) {
          case "snapshot" -> transaction.checkCurrent(handle.rootOid());
          case "explicit" -> transaction.checkCurrent(handle.rootOid(), readTid);
          default -> transaction.setIsolation(Isolation.SERIALIZABLE);
        }
        transaction.openMap(handle, NodeCache.NONE).add(new byte[0], 1);
      }
      first.commit();
      assertThatThrownBy(second::commit).isInstanceOf(ConflictException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void checkOfARootCoversEveryKey(boolean uncached, boolean serializable) {
    MapHandle handle = createLargeMap(uncached);
    for (boolean changed : List.of(false, true)) {
      try (Transaction checking = client.begin()) {
        if (serializable) {
          checking.setIsolation(Isolation.SERIALIZABLE).load(handle.rootOid());
        } else {
          checking.checkCurrent(handle.rootOid());
        }
        checking.create(new byte[1]);
        if (changed) {
          client.run(
              tx -> {
                tx.openMap(handle, NodeCache.NONE).add(new byte[] {5}, 1);
              });
          assertThatThrownBy(checking::commit).isInstanceOf(ConflictException.class);
        } else {
          checking.commit();
        }
      }
    }
  }

  @Test
  void checkOfARootAgainstATidIsRefusedForAMapWithSeveralNodes() {
    long rootOid = createLargeMap(false).rootOid();
    assertThatThrownBy(() -> client.run(tx -> tx.checkCurrent(rootOid, tx.getStartTid(rootOid))))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("several nodes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"check", "store", "delete", "never existed", "unissued"})
  void staleVersionIsNotRetried(String condition) {
    long oid = createText(client, "original");
    long formTid = client.read(transaction -> transaction.getStartTid(oid));
    storeText(client, oid, "first edit");
    byte[] data = encode("stale edit");
    AtomicInteger attemptCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                client.run(
                    transaction -> {
                      attemptCount.incrementAndGet();
                      return switch (condition) {
                        case "check" -> transaction.checkCurrent(oid, formTid).store(oid, data);
                        case "store" -> transaction.storeIfCurrent(oid, formTid, data);
                        case "delete" -> transaction.deleteIfCurrent(oid, formTid);
                        case "never existed" -> transaction.storeIfCurrent(oid, 0, data);
                        default -> transaction.checkCurrent(oid, 2 * formTid).store(oid, data);
                      };
                    }))
        .isInstanceOfSatisfying(
            StaleVersionException.class, stale -> assertThat(stale.getOid()).isEqualTo(oid));
    assertThat(attemptCount).hasValue(1);
    assertThat(readLatestText(client, oid)).isEqualTo("first edit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionThatChangesAfterTheSnapshotIsRetried(boolean namesNewVersion) {
    long oid = createText(client, "original");
    AtomicLong concurrentTid = new AtomicLong();
    client.run(
        transaction -> {
          long readTid = transaction.getStartTid(oid);
          if (concurrentTid.get() == 0) {
            concurrentTid.set(storeText(client, oid, "concurrent"));
          }
          return transaction
              .checkCurrent(oid, namesNewVersion ? concurrentTid.get() : readTid)
              .store(oid, encode("retried"));
        });
    assertThat(readLatestText(client, oid)).isEqualTo("retried");
  }

  private MapHandle createLargeMap(boolean uncached) {
    return client.run(
        transaction -> {
          MapHandle handle =
              uncached ? transaction.createUncachedMap(256) : transaction.createMap(256);
          for (int key = 0; key < 100; key++) {
            transaction.openMap(handle, NodeCache.NONE).add(new byte[] {(byte) key}, 1);
          }
          return handle;
        });
  }

  @Test
  void checkHoldsForAnObjectThatIsReplacedWithAMap() {
    long oid = createText(client, "first");
    long oldTid = client.read(transaction -> transaction.getStartTid(oid));
    long newTid = storeText(client, oid, "second");
    MapHandle handle = new MapHandle(oid, 256);

    assertThatThrownBy(
            InternalTransaction.fromTransaction(client.begin())
                    .replaceWithMap(handle)
                    .checkCurrent(oid, oldTid)
                ::commit)
        .isInstanceOf(ConflictException.class);
    assertThat(readLatestText(client, oid)).isEqualTo("second");
    assertThat(
            InternalTransaction.fromTransaction(client.begin().checkCurrent(oid, newTid))
                .replaceWithMap(handle)
                .commit())
        .isGreaterThan(newTid);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void neverExistedConditionOutlastsLaterDeletesAndStores(int laterWriteCount) {
    long existingOid = createText(client, "existing");
    assertThatThrownBy(() -> commitAlternatingWrites(existingOid, laterWriteCount))
        .isInstanceOf(ConflictException.class);
    assertThat(readLatestText(client, existingOid)).isEqualTo("existing");

    long newOid = client.allocateOids(1);
    commitAlternatingWrites(newOid, laterWriteCount);
    boolean exists = client.read(transaction -> transaction.exists(newOid));
    assertThat(exists).isEqualTo(laterWriteCount == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"check", "store", "two stores", "delete", "map", "serializable"})
  void explicitTidDoesNotReplaceAConditionOnTheSnapshot(String variant) {
    long oid = createText(client, "first");
    Transaction transaction = client.begin();
    long newTid = storeText(client, oid, "second");
    byte[] data = transaction.load(oid);
    switch (variant) {
      case "check" -> transaction.checkCurrent(oid).storeIfCurrent(oid, newTid, data);
      case "store" -> transaction.checkCurrent(oid, newTid).store(oid, data);
      case "two stores" -> transaction.store(oid, data).storeIfCurrent(oid, newTid, data);
      case "delete" -> transaction.delete(oid).checkCurrent(oid, newTid);
      case "map" ->
          InternalTransaction.fromTransaction(transaction.checkCurrent(oid, newTid))
              .replaceWithMap(new MapHandle(oid, 256));
      default ->
          transaction.setIsolation(Isolation.SERIALIZABLE).checkCurrent(oid, newTid).create(data);
    }

    assertThatThrownBy(transaction::commit).isInstanceOf(ConflictException.class);
    assertThat(readLatestText(client, oid)).isEqualTo("second");
  }

  private void commitAlternatingWrites(long oid, int laterWriteCount) {
    Transaction transaction = client.begin().storeIfCurrent(oid, 0, encode("draft"));
    for (int index = 0; index < laterWriteCount; index++) {
      if (index % 2 == 0) {
        transaction.delete(oid);
      } else {
        transaction.store(oid, encode("overwritten"));
      }
    }
    transaction.commit();
  }
}
