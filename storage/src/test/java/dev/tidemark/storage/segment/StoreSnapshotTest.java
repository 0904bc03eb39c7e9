package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.StoreSnapshot.Chunk;
import dev.tidemark.storage.segment.StoreSnapshot.Cursor;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies from a {@link StoreSnapshot} to a {@link StoreImporter}. */
class StoreSnapshotTest extends RandomCommitsFixture {
  private static final long END_OID = Limits.MAX_OID + 1;

  @AutoClose private final SegmentObjectStore copy = openStore();
  private final List<CopiedVersion> sentVersions = new ArrayList<>();

  @BeforeEach
  void openSource() {
    store = openStore();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void interruptedCopiesBesideCommitsEndWithEveryVersionAboveTheFloor(long seed)
      throws IOException {
    random.setSeed(seed);
    long copiedTid = 0;
    for (int round = 0; round < 12; round++) {
      applyRandomCommits(150);
      long lastTid = store.getLastTid();
      long maxHistoryBytes = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(100_000);
      try (StoreSnapshot snapshot = store.openSnapshot(0, lastTid, maxHistoryBytes)) {
        boolean isInterrupted = round % 3 != 2;
        copyVersions(
            snapshot,
            lastTid,
            copiedTid,
            () -> {
              applyRandomCommits(1);
              store.sync();
              store.setHorizon(store.getLastTid() - 400);
              store.runBackgroundStep();
              copy.runBackgroundStep();
              return !isInterrupted || random.nextInt(20) > 0;
            });
        if (!isInterrupted) {
          copiedTid = lastTid;
          assertCopyMatches(lastTid);
        }
      }
    }
    assertThat(sentVersions).hasAtLeastOneElementOfType(CopiedVersion.Patched.class);
    assertThat(sentVersions).hasAtLeastOneElementOfType(CopiedVersion.LoggedDelta.class);
  }

  @Test
  void sendsOnlyCurrentVersionsWithoutHistoryAndLaterOnlyChanges() throws IOException {
    applyRandomCommits(500);
    try (StoreSnapshot snapshot = store.openSnapshot(500, 500, Long.MAX_VALUE)) {
      copyVersions(snapshot, 500, 0, () -> true);
    }
    assertThat(sentVersions).hasSize(store.listOids(0, END_OID, 1000).length);

    sentVersions.clear();
    applyCommit(List.of(createLeaf(5)), List.of());
    try (StoreSnapshot snapshot = store.openSnapshot(0, 501, Long.MAX_VALUE)) {
      copyVersions(snapshot, 501, 500, () -> true);
    }
    assertThat(sentVersions).extracting(CopiedVersion::tid).containsExactly(501L);
    assertCopyMatches(501);
  }

  @Test
  void copiesALongHistoryAcrossItsSkipPointers() throws IOException {
    for (long tid = 1; tid <= 2500; tid++) {
      applyCommit(List.of(new Put(0, Envelope.encode(new byte[8], new long[] {tid}))), List.of());
    }
    try (StoreSnapshot snapshot = store.openSnapshot(7, 2400, Long.MAX_VALUE)) {
      copyVersions(snapshot, 2400, 0, () -> true);
    }
    assertThat(sentVersions).hasSize(2400 - 6);
    assertCopyMatches(2400);
  }

  @Test
  void backupOfACopyCannotBeRewoundBelowItsFloor(@TempDir Path directory) throws IOException {
    try (SegmentObjectStore partial = SegmentObjectStore.open(directory)) {
      partial.createImporter(70, 90).completeImport();
    }
    assertThat(StoreVerifier.verifyStore(directory)).isEqualTo(70);
    assertThat(ExportInspector.inspectIndex(directory, () -> {}).intactTid()).isEqualTo(70);
  }

  /** {@code continuation} runs after each chunk, and returns false to interrupt the copy. */
  private void copyVersions(
      StoreSnapshot snapshot, long lastTid, long afterTid, BooleanSupplier continuation)
      throws IOException {
    StoreImporter importer = copy.createImporter(snapshot.getFloorTid(), lastTid);
    long firstOid = 0;
    for (StoreSnapshot.Range range : snapshot.planRanges(0, END_OID, afterTid, 10_000, 1000)) {
      int maxBytes = 1;
      for (Cursor cursor = new Cursor(firstOid, 0); cursor != null; ) {
        Chunk chunk = snapshot.readChunk(cursor, range.endOid(), afterTid, maxBytes);
        importer.importVersions(chunk.versions());
        sentVersions.addAll(chunk.versions());
        cursor = chunk.next();
        maxBytes = Math.max(random.nextInt(100_000), chunk.requiredBytes());
        if (!continuation.getAsBoolean()) {
          return;
        }
      }
      firstOid = range.endOid();
    }
    importer.completeImport();
  }

  /** Below the floor, a load may fail, but it returns no other version. */
  private void assertCopyMatches(long lastTid) {
    for (long oid = 0; oid < LEAF_COUNT; oid++) {
      for (long tid = lastTid; tid > 0; tid -= 1 + random.nextInt(40)) {
        try {
          assertThat(expand(copy.load(oid, tid))).isEqualTo(expand(model.load(oid, tid)));
          assertThat(copy.load(oid, tid).startTid()).isEqualTo(model.load(oid, tid).startTid());
          assertThat(Math.min(lastTid + 1, copy.load(oid, tid).endTid()))
              .isEqualTo(Math.min(lastTid + 1, model.load(oid, tid).endTid()));
        } catch (DamagedRecordException missing) {
          assertThat(tid).as(missing.getMessage()).isLessThan(copy.getHistoryFloorTid());
        }
      }
    }
  }

  private static SegmentObjectStore openStore() {
    return SegmentObjectStore.open(
        StoreEnvironment.createDeterministic(new MemoryDisk(1), () -> 0),
        Path.of("/store"),
        new SegmentSettings(0.2, 20_000, 64 << 10, 16 << 10, Duration.ZERO, Duration.ofDays(1)));
  }
}
