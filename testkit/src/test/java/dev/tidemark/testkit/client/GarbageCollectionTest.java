package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ZodbState;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GarbageCollectionTest {
  private static final byte[] DATA = {1};
  private static final GarbageOptions NOW = GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE);

  private EmbeddedServer server = EmbeddedServer.start();
  private TidemarkClient client = server.createClientBuilder().connect();

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void deletesCyclesAndKeepsWhatTheRootReaches() {
    long[] liveOids = createChain(3000);
    long[] garbageOids = createChain(5000);
    storeReferences(garbageOids[4999], garbageOids[0], liveOids[7]);
    storeReferences(0, liveOids[0]);
    try (ReadTransaction earlier = client.beginRead()) {
      assertThat(collect(NOW.withDryRun(true)).garbageCount()).isEqualTo(5000);
      assertThat(listObjects()).hasSize(8001);

      GarbageReport report = collect(NOW);

      assertThat(report.objectCount()).isEqualTo(8001);
      assertThat(report.sweptCount()).isEqualTo(5000);
      assertThat(listObjects()).hasSize(3001).contains(liveOids);
      assertThat(earlier.loadVersion(garbageOids[0]).referencedOids()).contains(garbageOids[1]);
    }
    storeReferences(0);
    assertThat(collect(NOW).garbageCount()).isEqualTo(3000);
    assertThat(listObjects()).containsExactly(0);
  }

  @Test
  void keepsWhatTheUndoOfALaterCommitNeeds() {
    long[] unlinkedOids = createChain(2);
    long[] passingOids = createChain(2);
    long[] writtenOids = createChain(2);
    long[] garbageOids = createChain(2);
    storeReferences(0, unlinkedOids[0]);
    long snapshotTid = client.getLastTid();
    storeReferences(0, passingOids[0]);
    storeReferences(0);
    storeReferences(writtenOids[0]);

    assertThat(collect(GarbageOptions.DEFAULT).garbageCount()).isZero();
    assertThat(collect(NOW.withSnapshotTid(snapshotTid)).garbageCount()).isEqualTo(2);
    assertThat(listObjects()).hasSize(7).doesNotContain(garbageOids);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAndDeletesMaps(boolean uncached) {
    long[] targetOids = createChain(1);
    MapHandle live = createMap(uncached, targetOids[0]);
    storeReferences(0, live.rootOid());
    long[] liveOids = listObjects();
    MapHandle garbage = createMap(uncached, createChain(1)[0]);

    assertThat(collect(NOW).garbageCount()).isGreaterThan(10);

    assertThat(listObjects()).isEqualTo(liveOids);
    client.run(writer -> putEntry(writer.openMap(live, NodeCache.NONE), 1000, targetOids[0]));
    assertThatThrownBy(
            () -> client.run(writer -> putEntry(writer.openMap(garbage, NodeCache.NONE), 1, 0)))
        .hasMessageContaining("deleted");
  }

  @Test
  void keepsEveryPartOfSortedRunsAndDeletesThemWhole() {
    MapHandle handle =
        client.run(
            writer -> {
              MapHandle created = writer.createUncachedMap(8192);
              writer.openMap(created, NodeCache.NONE).storeAsRuns();
              writer.store(0, DATA, created.rootOid());
              return created;
            });
    Random random = new Random(1);
    for (int round = 0; round < 12; round++) {
      client.run(
          writer -> {
            MapWriter map = writer.openMap(handle, NodeCache.NONE);
            for (int index = 0; index < 5000; index++) {
              byte[] key = new byte[100];
              random.nextBytes(key);
              map.put(new TreeEntry(key, DATA, new long[0]));
            }
          });
      assertThat(collect(NOW).garbageCount()).isZero();
    }
    storeReferences(0);
    collect(NOW);
    assertThat(listObjects()).containsExactly(0);
  }

  @Test
  void waitsForAGrantedVoteThatLinksGarbage() {
    long[] linkedOids = createChain(2);
    long[] garbageOids = createChain(2);
    storeReferences(0);
    try (Transaction link = client.begin()) {
      link.store(0, DATA, References.of(linkedOids[0])).vote();
      boolean[] finished = {false};
      client.collectGarbage(
          NOW,
          report -> {
            if (report.phase() == GarbageReport.Phase.RETIRING && !finished[0]) {
              finished[0] = link.finish() > 0;
            }
          });
      assertThat(finished[0]).isTrue();
    }
    assertThat(listObjects()).contains(linkedOids).doesNotContain(garbageOids);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkFromAnEarlierSnapshotConflicts(boolean danglingAllowed) {
    long garbageOid = createChain(2)[0];
    storeReferences(0);
    try (Transaction link = client.begin()) {
      if (danglingAllowed) {
        link.allowDanglingReferences();
      }
      link.store(0, DATA, References.of(garbageOid));
      collect(NOW);

      assertThatThrownBy(link::commit).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void restartedServerCompletesTheSweepUnasked() throws InterruptedException {
    createChain(60_000);
    storeReferences(0);
    try {
      client.collectGarbage(
          NOW,
          report -> {
            if (report.phase() == GarbageReport.Phase.SWEEPING) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException _) {
      server.restart();
    }
    waitUntil(() -> listObjects().length == 1);
  }

  @Test
  void refusesWithoutARootOrAReferenceList() {
    long garbageOid = createChain(1)[0];
    assertThatThrownBy(() -> collect(NOW)).hasMessageContaining("object 0, does not exist");

    long unknownOid = client.run(writer -> writer.create(DATA));
    storeReferences(0, unknownOid);
    long snapshotTid = client.getLastTid();
    assertThatThrownBy(() -> collect(NOW))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("Object " + unknownOid, "does not state its references");

    storeReferences(unknownOid);
    assertThatThrownBy(() -> collect(NOW.withSnapshotTid(snapshotTid)))
        .hasMessageContaining("choose a snapshot from that TID on");
    assertThat(listObjects()).contains(garbageOid);
    assertThat(collect(NOW).garbageCount()).isEqualTo(1);
  }

  @Test
  void usesCorrectedListsForTheVersionsThatTheyReplace() {
    byte[] imported = {0, 'T', 'M', 'Z', 1, 2, 3, 4, 5, 6, 7, 8, 'c'};
    long hiddenOid = createChain(1)[0];
    long unknownOid = client.run(writer -> writer.create(DATA));
    long wrongOid = client.run(writer -> writer.create(imported, References.of()));
    long garbageOid = client.run(writer -> writer.create(DATA));
    storeReferences(0, wrongOid);
    byte[] state = new ZodbState(false, false).encode();
    client.run(writer -> writer.store(Limits.CLIENT_STATE_OID, state, References.of()));
    long snapshotTid = client.getLastTid();
    assertThatThrownBy(() -> collect(NOW)).hasMessageContaining("imported ZODB record");

    client.run(
        writer -> {
          writer.replaceReferences(
              wrongOid, writer.getStartTid(wrongOid), imported, References.of(unknownOid));
          writer.replaceReferences(
              unknownOid, writer.getStartTid(unknownOid), DATA, References.of(hiddenOid));
          writer.replaceReferences(
              garbageOid, writer.getStartTid(garbageOid), DATA, References.of());
        });
    collect(new GarbageOptions(snapshotTid, false, true));

    assertThat(listObjects())
        .containsExactly(0, hiddenOid, unknownOid, wrongOid, Limits.CLIENT_STATE_OID);
  }

  @Test
  void keepsAnOpenUploadAndFreesTheChunksOfADeletedBlob() throws IOException {
    byte[] content = BlobTest.createContent(5 << 20);
    long deletedOid = BlobTest.createBlob(client, content);
    client.run(writer -> writer.delete(deletedOid));
    storeReferences(0);
    try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(content))) {
      assertThat(collect(NOW).garbageCount()).isEqualTo(20);
      long oid = client.run(writer -> writer.createBlob(upload));
      storeReferences(0, oid);

      assertThat(collect(NOW).garbageCount()).isZero();
      assertThat(BlobTest.readRange(client, oid, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
  }

  @Test
  void reclaimsAbandonedAndDiscardedUploadsWithoutACollection() throws Exception {
    stopServer();
    server = EmbeddedServer.start(Map.of("history.max_snapshot_age", "1s"));
    client = server.createClientBuilder().connect();
    byte[] content = BlobTest.createContent(600_000);
    client.uploadBlob(new ByteArrayInputStream(content)).close();
    try (BlobUpload abandoned = client.uploadBlob(new ByteArrayInputStream(content))) {
      assertThat(listObjects()).isNotEmpty();
      waitUntil(() -> listObjects().length == 0);

      assertThatThrownBy(() -> client.run(writer -> writer.createBlob(abandoned)))
          .isInstanceOf(StaleVersionException.class);
    }
  }

  private GarbageReport collect(GarbageOptions options) {
    return client.collectGarbage(options, _ -> {});
  }

  private long[] createChain(int length) {
    long firstOid = client.allocateOids(length);
    long[] oids = LongStream.range(firstOid, firstOid + length).toArray();
    client.run(
        writer -> {
          for (long oid : oids) {
            writer.create(
                oid, DATA, oid == oids[length - 1] ? References.of() : References.of(oid + 1));
          }
        });
    return oids;
  }

  private MapHandle createMap(boolean uncached, long targetOid) {
    return client.run(
        writer -> {
          MapHandle handle = uncached ? writer.createUncachedMap(256) : writer.createMap(256);
          MapWriter map = writer.openMap(handle, NodeCache.NONE);
          for (int key = 0; key < 500; key++) {
            putEntry(map, key, targetOid);
          }
          return handle;
        });
  }

  private static boolean putEntry(MapWriter map, int key, long targetOid) {
    map.put(
        new TreeEntry(ByteBuffer.allocate(4).putInt(key).array(), DATA, new long[] {targetOid}));
    return true;
  }

  private void storeReferences(long oid, long... targetOids) {
    client.run(writer -> writer.store(oid, DATA, References.of(targetOids)));
  }

  private long[] listObjects() {
    try (Transaction latest = client.beginLatest()) {
      return client.listOids(latest.getSnapshotTid(), 0, Limits.MAX_OID).toArray();
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }
}
