package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ChecksummedFiles;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.TestFiles;
import dev.tidemark.tree.NodeLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a store that keeps patches with a model that applies each one at once. */
final class PatchChainTest extends RandomCommitsFixture {
  private static final Duration NEVER = Duration.ofHours(1);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1, 3600000", "2, 3600000", "3, 5"})
  void everyRetainedVersionSurvivesMergesCompactionAndCrashes(long seed, long maxChainAgeMillis) {
    random.setSeed(seed);
    Duration maxChainAge = Duration.ofMillis(maxChainAgeMillis);
    openStore(5000, maxChainAge);
    long horizonTid = 0;
    for (int round = 0; round < 60; round++) {
      applyRandomCommits(60);
      assertVersionsMatch(horizonTid);
      if (random.nextInt(4) == 0) {
        store.close();
        model.simulateCrash(0);
        openStore(5000, maxChainAge);
        assertThat(store.getLastTid()).isEqualTo(model.getLastTid());
      } else {
        syncStores();
        horizonTid = Math.max(horizonTid, store.getLastTid() - random.nextInt(200));
      }
      store.setHorizon(horizonTid);
      assertVersionsMatch(horizonTid);
    }
  }

  @Test
  void aReaderBesideCommitsAndMaintenanceGetsExactVersions() {
    openStore(5000, Duration.ofMillis(2));
    applyRandomCommits(1);
    AtomicBoolean finished = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              for (long oid = 0; !finished.get(); oid = (oid + 1) % LEAF_COUNT) {
                long tid = store.getLastTid();
                Version version = store.load(oid, tid);
                // The horizon stays 50 commits behind.
                if (tid >= store.getLastTid() - 50) {
                  assertThat(expand(version)).isEqualTo(expand(model.load(oid, tid)));
                }
              }
            },
            Thread.ofPlatform()::start);
    for (int round = 0; round < 40; round++) {
      applyRandomCommits(100);
      store.sync();
      store.setHorizon(store.getLastTid() - 50);
    }
    finished.set(true);
    reader.join();
  }

  @Test
  void idleLeavesReturnToWholeRecordsAndTheirPatchesAreDeleted() throws IOException {
    openStore(1 << 20, NEVER);
    applyRandomCommits(300);
    syncStores();
    assertThat(listPatchFiles()).isNotEmpty();
    store.close();

    openStore(1 << 20, Duration.ofMillis(1));
    store.setHorizon(store.getLastTid());
    List<Path> patchFiles = listPatchFiles();
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return patchFiles.stream().noneMatch(Files::exists);
            });
    assertVersionsMatch(store.getLastTid());
  }

  @Test
  void spaceStaysBoundedWhileOneOldChainStaysOpen() {
    openStore(5000, NEVER);
    applyCommit(List.of(createLeaf(0), createLeaf(1)), List.of());
    applyCommit(List.of(), List.of(createPatch(0)));
    for (int count = 0; count < 5000; count++) {
      applyCommit(List.of(), List.of(createPatch(1)));
    }
    store.setHorizon(store.getLastTid());
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              store.sync();
              return store.getSizeBytes() < 100_000;
            });
    assertVersionsMatch(store.getLastTid());
  }

  @Test
  void anExportThatListsAnEmptyPatchSegmentVerifies(@TempDir Path exportDirectory)
      throws IOException {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0)), List.of());
    for (int patchCount : new int[] {Patch.MAX_CHAIN_LENGTH, 1}) {
      for (int count = 0; count < patchCount; count++) {
        applyCommit(List.of(), List.of(createPatch(0)));
      }
      syncStores();
      store.close();
      openStore(1 << 20, NEVER);
    }
    store.exportTo(exportDirectory);

    assertThat(Manifest.readFrom(Disk.SYSTEM, exportDirectory).segments())
        .anyMatch(segment -> segment.sizeBytes() == 0);
    assertThat(StoreVerifier.verifyStore(exportDirectory)).isZero();
  }

  @Test
  void theBaseOfAMergedChainCountsAsHistory() {
    openStore(1 << 20, Duration.ofMillis(1));
    byte[] data = new byte[20_000];
    random.nextBytes(data);
    for (int count = 0; count < 2; count++) {
      data[0]++;
      applyCommit(List.of(new Put(3, Envelope.encode(data, new long[0]))), List.of());
    }

    await().atMost(Duration.ofSeconds(60)).until(() -> store.getHistoryBytes() >= data.length);
    store.setHorizon(store.getLastTid());
    assertThat(store.getHistoryBytes()).isZero();
  }

  @Test
  void aDamagedFullChainFailsOnlyItsLoadsUntilItIsRepaired() throws IOException {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0)), List.of());
    syncStores();
    store.close();
    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES);
    openStore(1 << 20, NEVER);

    for (int count = 0; count < 3 * Patch.MAX_CHAIN_LENGTH; count++) {
      applyCommit(List.of(), List.of(createPatch(0)));
    }
    syncStores();

    long lastTid = store.getLastTid();
    assertThatThrownBy(() -> store.load(0, lastTid)).isInstanceOf(DamagedRecordException.class);
    store.repair(model.load(0, lastTid));
    applyCommit(List.of(), List.of(createPatch(0)));
    assertVersionsMatch(lastTid);
  }

  @Test
  void aScanOfDeltasIsBoundedByTheBytesThatItReturns() throws IOException {
    openStore(32 << 20, NEVER);
    byte[] data = new byte[30_000];
    random.nextBytes(data);
    for (long tid = 1; tid <= 2; tid++) {
      data[0]++;
      byte[] envelope = Envelope.encode(data, new long[0]);
      store.apply(
          tid,
          LongStream.range(0, 500).<WholeVersion>mapToObj(oid -> new Put(oid, envelope)).toList());
    }
    store.sync();

    List<WholeVersion> writes = store.createScanner().scanCommit(2, 0);

    assertThat(listPatchFiles()).isNotEmpty();
    assertThat(writes.stream().mapToInt(write -> write.envelope().length).sum())
        .isBetween(data.length, 5 << 20);
  }

  @Test
  void aRequestedChainOfSeveralPatchesIsMergedAtOnce() {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0), createLeaf(1)), List.of());
    applyCommit(List.of(), List.of(createPatch(0), createPatch(1)));
    applyCommit(List.of(), List.of(createPatch(1)));

    store.requestChainMerge(0);
    store.requestChainMerge(1);

    // The estimate for a patch is that of the largest node.
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> store.estimateLoadBytes(1, 3) < NodeLimits.MAX_NODE_BYTES);
    assertThat(store.estimateLoadBytes(0, 3)).isEqualTo(NodeLimits.MAX_NODE_BYTES);
    assertVersionsMatch(0);
  }

  @Test
  void aChainEndsAtItsLimit() {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0)), List.of());
    CommitScanner scanner = store.createScanner();
    for (int count = 1; count <= 2 * Patch.MAX_CHAIN_LENGTH + 2; count++) {
      applyCommit(List.of(), List.of(createPatch(0)));
      assertThat(scanner.scanCommit(store.getLastTid(), 0))
          .extracting(write -> Envelope.getKind(write.envelope()))
          .containsExactly(
              count % (Patch.MAX_CHAIN_LENGTH + 1) == 0 ? ObjectKind.NODE : ObjectKind.PATCH);
    }
    assertThat(store.getCurrentKind(0)).isEqualTo(ObjectKind.NODE);
    assertThat(store.listOids(0, Long.MAX_VALUE, 10)).containsExactly(0);
    assertVersionsMatch(0);
  }

  @Test
  void smallChangesOfAPlainObjectAreStoredAsDeltasAndScannedWhole() {
    openStore(1 << 20, NEVER);
    CommitScanner scanner = store.createScanner();
    for (int count = 0; count < 200; count++) {
      applyCommit(List.of(createPlainWrite(3, count % 20 == 0)), List.of());
      assertThat(scanner.scanCommit(store.getLastTid(), 3))
          .extracting(write -> Compression.expand(write.envelope()))
          .containsExactly(expand(model.load(3, store.getLastTid())));
      assertVersionMatches(store, 3, store.getLastTid());
    }
    assertThat(store.getSizeBytes()).isLessThan(model.getSizeBytes() * 6 / 10);
  }

  @Test
  void aLargeCommitOfSmallObjectsIsStoredAsDeltas() {
    openStore(1 << 20, NEVER);
    byte[][] contents = new byte[1500][];
    Arrays.setAll(contents, _ -> new byte[random.nextInt(600, 2000)]);
    Arrays.stream(contents).forEach(random::nextBytes);
    for (int round = 0; round < 4; round++) {
      List<WholeVersion> writes = new ArrayList<>();
      for (int oid = 0; oid < contents.length; oid++) {
        contents[oid][random.nextInt(contents[oid].length)]++;
        writes.add(
            round > 0 && random.nextInt(50) == 0
                ? new Delete(oid)
                : new Put(oid, Envelope.encode(contents[oid], new long[0])));
      }
      applyCommit(writes, List.of());
    }

    assertThat(store.getSizeBytes()).isLessThan(model.getSizeBytes() * 4 / 10);
    for (long oid = 0; oid < contents.length; oid++) {
      for (long tid = 1; tid <= store.getLastTid(); tid++) {
        assertVersionMatches(store, oid, tid);
      }
    }
  }

  @Test
  void anObjectThatWasNotWrittenRecentlyStaysWhole() throws IOException {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createPlainWrite(3, true)), List.of());
    store.apply(1 + NEVER.toNanos() / 1000, List.of(createPlainWrite(3, false)));
    store.sync();
    assertThat(listPatchFiles()).isEmpty();
  }

  @Test
  void aStoreOfFormat1OpensAndTakesPatches() throws IOException {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createPlainWrite(3, true)), List.of());
    syncStores();
    store.close();
    Path manifest = directory.resolve(Manifest.FILE_NAME);
    ChecksummedFiles.writeFile(
        Disk.SYSTEM, manifest, 1, ChecksummedFiles.readFile(Disk.SYSTEM, manifest, 3));

    openStore(1 << 20, NEVER);
    applyRandomCommits(50);
    syncStores();
    assertVersionsMatch(0);
    assertThatThrownBy(() -> ChecksummedFiles.readFile(Disk.SYSTEM, manifest, 1))
        .hasMessageContaining("has format 3");
  }

  @Test
  void aPatchOnAnotherVersionIsRefused() {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0)), List.of());
    Patch stale = createPatch(0);
    applyCommit(List.of(), List.of(createPatch(0)));
    assertThatThrownBy(() -> store.apply(ChangeSet.fromVersions(3, List.of(), List.of(stale))))
        .hasMessageContaining("a patch builds on the current version");
  }

  @Test
  void damageInsideAChainIsFoundAndRepaired() throws IOException {
    openStore(1 << 20, NEVER);
    applyCommit(List.of(createLeaf(0)), List.of());
    for (int count = 0; count < 5; count++) {
      applyCommit(List.of(), List.of(createPatch(0)));
    }
    syncStores();
    assertThat(store.verifyOnDevice(0)).isTrue();
    store.close();
    assertThat(StoreVerifier.verifyStore(directory)).isZero();
    Path file = listPatchFiles().getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[RecordHeader.MIN_BYTES + 3] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(() -> StoreVerifier.verifyStore(directory))
        .isInstanceOf(DamagedRecordException.class);
    openStore(1 << 20, NEVER);
    assertThat(store.verifyOnDevice(0)).isFalse();
    assertThatThrownBy(() -> store.load(0, 6)).isInstanceOf(DamagedRecordException.class);

    store.repair(model.load(0, 6));
    applyCommit(List.of(), List.of(createPatch(0)));
    syncStores();
    assertThat(store.verifyOnDevice(0)).isTrue();
    assertVersionsMatch(6);
  }

  @Test
  void anExportRewindsIntoTheMiddleOfItsChains(@TempDir Path exportDirectory) {
    openStore(5000, NEVER);
    applyRandomCommits(300);
    store.exportTo(exportDirectory.resolve("store"));
    store.close();
    store = SegmentObjectStore.open(exportDirectory.resolve("store"));
    store.rewindTo(150);
    for (long oid = 0; oid < LEAF_COUNT; oid++) {
      assertThat(expand(store.load(oid, 300))).isEqualTo(expand(model.load(oid, 150)));
    }
  }

  private void openStore(long segmentBytes, Duration maxChainAge) {
    store =
        SegmentObjectStore.open(
            directory,
            new SegmentSettings(0.2, segmentBytes, 64 << 10, 16 << 10, Duration.ZERO, maxChainAge));
  }

  private void syncStores() {
    store.sync();
    model.sync();
  }

  private List<Path> listPatchFiles() throws IOException {
    List<String> names = StoreFiles.listNames(Disk.SYSTEM, directory, Segment.SUFFIX);
    return Manifest.readFrom(Disk.SYSTEM, directory).segments().stream()
        .filter(Segment.State::holdsPatches)
        .map(segment -> Segment.formatName(segment.id()))
        .filter(names::contains)
        .map(directory::resolve)
        .toList();
  }
}
