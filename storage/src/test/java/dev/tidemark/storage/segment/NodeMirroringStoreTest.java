package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.TestFiles;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a store that has one leaf, of TID 1, and no mirror. */
final class NodeMirroringStoreTest {
  private static final long LEAF_OID = 7;
  private static final long ROOT_OID = 1;

  private final AtomicInteger repairCount = new AtomicInteger();
  private BooleanSupplier hasFreeSpace = () -> true;
  private Path storeDirectory;
  private Path mirrorDirectory;
  private SegmentObjectStore store;
  private NodeMirroringStore mirroringStore;

  @BeforeEach
  void createStore(@TempDir Path directory) {
    storeDirectory = directory.resolve("objects");
    mirrorDirectory = directory.resolve("node-mirror");
    store = SegmentObjectStore.open(storeDirectory);
    mirroringStore = NodeMirrors.openMirror(store, mirrorDirectory, 0);
    mirroringStore.apply(1, List.of(new Put(LEAF_OID, encodeLeaf(1))));
    mirroringStore.sync();
  }

  @AfterEach
  void closeStores() {
    mirroringStore.close();
    store.close();
  }

  @Test
  void loadRepairsTheStoreFromTheMirror() throws IOException {
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    mirroringStore.sync();
    reopenStores(2);
    damageLeaf(storeDirectory);

    assertThat(mirroringStore.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
    assertThat(store.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
    assertThat(repairCount).hasValue(1);
  }

  /** A repair in {@code apply} would show a read on the apply thread (bug 192). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedNodeStaysReadableAfterItIsSupersededUnread(boolean isPatch) throws IOException {
    reopenStores(1);
    damageLeaf(storeDirectory);

    if (isPatch) {
      mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    } else {
      mirroringStore.apply(2, List.of(new Put(LEAF_OID, encodeLeaf(2))));
    }
    mirroringStore.sync();
    reopenStores(2);

    assertThat(repairCount).hasValue(0);
    assertThat(mirroringStore.load(LEAF_OID, 1).envelope()).isEqualTo(encodeLeaf(1));
    assertThat(mirroringStore.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
    assertThat(store.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
  }

  @Test
  void mirrorSuppliesAVersionThatIsDamagedAfterItsSuccessorsCheckpoint() throws IOException {
    reopenStores(1);
    mirroringStore.apply(3, List.of(new Put(LEAF_OID, encodeLeaf(3))));
    mirroringStore.sync();
    reopenStores(3);
    mirroringStore.setHorizon(1);
    damageLeaf(storeDirectory);

    Version version = mirroringStore.load(LEAF_OID, 2);
    assertThat(version.envelope()).isEqualTo(encodeLeaf(1));
    assertThat(version.startTid()).isEqualTo(1);
    assertThat(version.endTid()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, true", "2, 1, true", "2, 2, false"})
  void mirrorRetainsHistoryUntilTheHorizonAndTheCheckpointPassIt(
      long horizonTid, long checkpointTid, boolean isRetained) {
    reopenStores(1);
    mirroringStore.apply(2, List.of(new Put(LEAF_OID, encodeLeaf(2))));
    mirroringStore.setCheckpointTid(checkpointTid);
    mirroringStore.setHorizon(horizonTid);

    assertThat(mirroringStore.getHistoryBytes() > store.getHistoryBytes()).isEqualTo(isRetained);
  }

  @Test
  void versionThatPrecedesTheMirrorIsReportedAsDamaged() throws IOException {
    store.apply(2, List.of(new Put(LEAF_OID, encodeLeaf(2))));
    store.sync();
    reopenStores(2);
    damageLeaf(storeDirectory);

    assertThatThrownBy(() -> mirroringStore.load(LEAF_OID, 1))
        .isInstanceOf(DamagedRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void mirrorWithAMissingSegmentIsRebuilt(int segmentId) throws IOException {
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    mirroringStore.sync();
    closeStores();
    Files.delete(mirrorDirectory.resolve(Segment.formatName(segmentId)));
    reopenStores(2);

    checkMirrorSuppliesLeaf(2);
  }

  @Test
  void damagedNodeStaysReadableAfterItIsDeleted() throws IOException {
    reopenStores(1);
    damageLeaf(storeDirectory);

    mirroringStore.apply(2, List.of(new Delete(LEAF_OID)));
    mirroringStore.sync();
    reopenStores(2);

    assertThat(mirroringStore.load(LEAF_OID, 1).envelope()).isEqualTo(encodeLeaf(1));
    assertThat(store.load(LEAF_OID, 2).envelope()).isNull();
  }

  @Test
  void damagedTombstoneOfANodeIsRepaired() throws IOException {
    replaceLeafAndDamageSuccessor(null);

    mirroringStore.repairNodes();

    assertThat(store.load(LEAF_OID, 2).startTid()).isEqualTo(2);
    assertThat(store.load(LEAF_OID, 2).envelope()).isNull();
    assertThat(mirroringStore.load(LEAF_OID, 1).envelope()).isEqualTo(encodeLeaf(1));
  }

  @Test
  void damagedPlainSuccessorOfANodeIsNotReadAsDeleted() throws IOException {
    replaceLeafAndDamageSuccessor(Envelope.encode(new byte[1], new long[0]));

    assertThatThrownBy(() -> mirroringStore.load(LEAF_OID, 2))
        .isInstanceOf(DamagedRecordException.class);
  }

  private void replaceLeafAndDamageSuccessor(byte[] envelope) throws IOException {
    reopenStores(1);
    mirroringStore.apply(2, List.of(new Put(LEAF_OID, envelope)));
    mirroringStore.sync();
    reopenStores(2);
    TestFiles.flipByte(storeDirectory.resolve(Segment.formatName(2)), 1);
  }

  @Test
  void scrubRepairsTheMirrorFromTheStore() throws IOException {
    reopenStores(1);
    damageLeaf(mirrorDirectory);

    assertThat(mirroringStore.verifyOnDevice(LEAF_OID)).isTrue();

    assertThat(repairCount).hasValue(1);
    checkMirrorSuppliesLeaf(1);
  }

  @Test
  void replayUpdatesAMirrorThatEndsBeforeTheStore() throws IOException {
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    store.sync();
    damageLeaf(storeDirectory);
    reopenStores(1);

    Version superseded = mirroringStore.load(LEAF_OID, 1);
    assertThat(superseded.envelope()).isEqualTo(encodeLeaf(1));
    assertThat(superseded.endTid()).isEqualTo(2);
    assertThatThrownBy(() -> mirroringStore.load(LEAF_OID, 2))
        .isInstanceOf(DamagedRecordException.class);

    mirroringStore.replayStoredCommit(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    mirroringStore.repairNodes();
    assertThat(store.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
  }

  @Test
  void buildIncludesANodeThatWasDeletedAfterTheCheckpoint() throws IOException {
    store.apply(2, List.of(new Delete(LEAF_OID)));
    store.sync();
    reopenStores(1);

    checkMirrorSuppliesLeaf(1);
  }

  @Test
  void buildSkipsADamagedNodeAndItsPatches() throws IOException {
    damageLeaf(storeDirectory);
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));

    assertThat(readMirroredTid(2)).isZero();
  }

  @Test
  void plainObjectThatReplacesANodeIsNotMirrored() {
    reopenStores(1);
    mirroringStore.apply(2, List.of(new Put(LEAF_OID, Envelope.encode(new byte[1], new long[0]))));

    assertThat(readMirroredTid(2)).isEqualTo(-2);
  }

  @Test
  void mirrorWithACommitThatTheLogLostIsRebuilt() throws IOException {
    reopenStores(1);
    closeStores();
    try (SegmentObjectStore mirror = SegmentObjectStore.open(mirrorDirectory)) {
      mirror.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
      mirror.sync();
    }
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(3, List.of(), createPatches(1, 3)));
    mirroringStore.sync();
    reopenStores(3);

    checkMirrorSuppliesLeaf(3);
  }

  @Test
  void mirrorWithoutAnIntactManifestIsRebuilt() throws IOException {
    reopenStores(1);
    closeStores();
    Path manifestFile = SegmentObjectStore.getManifestFile(mirrorDirectory);
    Files.writeString(manifestFile, "damaged");
    Files.delete(MirroredFiles.getMirror(manifestFile));
    reopenStores(1);

    checkMirrorSuppliesLeaf(1);
  }

  @Test
  void buildWithoutFreeSpaceLeavesNoFilesAndAUsableStore() {
    AtomicInteger checkCount = new AtomicInteger();
    hasFreeSpace = () -> checkCount.incrementAndGet() == 1;
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));

    assertThat(mirrorDirectory).doesNotExist();
    assertThat(mirroringStore.load(LEAF_OID, 2).envelope()).isEqualTo(encodeLeaf(2));
  }

  @Test
  void missingMirrorIsRebuiltOnceThereIsSpace() throws IOException {
    hasFreeSpace = () -> false;
    reopenStores(1);
    mirroringStore.apply(ChangeSet.fromVersions(2, List.of(), createPatches(1, 2)));
    runRebuilder(() -> false);
    assertThat(mirroringStore.lacksNodeMirror()).isTrue();

    runRebuilder(() -> true);

    assertThat(mirroringStore.lacksNodeMirror()).isFalse();
    mirroringStore.apply(ChangeSet.fromVersions(3, List.of(), createPatches(2, 3)));
    mirroringStore.sync();
    reopenStores(3);
    checkMirrorSuppliesLeaf(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyACommitOfANodeInvalidatesARunningBuild(boolean changesNode) throws IOException {
    mirroringStore.replaceMirror(
        tid -> {
          SegmentObjectStore mirror =
              NodeMirrors.buildMirror(store, mirrorDirectory, tid, hasFreeSpace);
          long oid = changesNode ? LEAF_OID : LEAF_OID + 1;
          mirroringStore.apply(2, List.of(new Delete(oid)));
          return mirror;
        });
    assertThat(mirroringStore.lacksNodeMirror()).isEqualTo(changesNode);

    runRebuilder(() -> true);

    mirroringStore.apply(3, List.of());
    assertThat(readMirroredTid(3)).isEqualTo(changesNode ? 0 : 1);
  }

  @Test
  void mirrorIsNotRebuiltBeforeTheReplayHasReachedTheStore() {
    hasFreeSpace = () -> false;
    reopenStores(0);
    runRebuilder(() -> true);
    assertThat(mirroringStore.lacksNodeMirror()).isTrue();

    mirroringStore.replayStoredCommit(
        ChangeSet.fromVersions(1, List.of(new Put(LEAF_OID, encodeLeaf(1))), List.of()));
    runRebuilder(() -> true);

    assertThat(readMirroredTid(1)).isEqualTo(1);
  }

  @Test
  void buildThatDoesNotFitIsRepeatedAtGrowingIntervals() {
    AtomicInteger attemptCount = new AtomicInteger();
    // The disk is full as soon as the mirror's directory exists.
    BooleanSupplier fitsNoMirror =
        () -> !Files.exists(mirrorDirectory) || attemptCount.incrementAndGet() < 0;
    try (NodeMirrorRebuilder rebuilder =
        new NodeMirrorRebuilder(store, mirroringStore, mirrorDirectory, fitsNoMirror)) {
      for (int checkCount = 0; checkCount < 1 + 4 + 8 + 16; checkCount++) {
        rebuilder.checkMirror();
      }
    }
    assertThat(attemptCount).hasValue(4);
  }

  private void runRebuilder(BooleanSupplier hasSpace) {
    try (NodeMirrorRebuilder rebuilder =
        new NodeMirrorRebuilder(store, mirroringStore, mirrorDirectory, hasSpace)) {
      rebuilder.checkMirror();
    }
  }

  /** Discards everything that is not synced, as a power loss does. */
  private void reopenStores(long checkpointTid) {
    closeStores();
    store = SegmentObjectStore.open(storeDirectory);
    mirroringStore =
        NodeMirrors.openOrBuildMirror(
            store, mirrorDirectory, checkpointTid, hasFreeSpace, repairCount::incrementAndGet);
  }

  private long readMirroredTid(long expectedLastTid) {
    mirroringStore.sync();
    closeStores();
    try (SegmentObjectStore mirror = SegmentObjectStore.open(mirrorDirectory)) {
      assertThat(mirror.getLastTid()).isEqualTo(expectedLastTid);
      return mirror.getCurrentTid(LEAF_OID);
    }
  }

  private void checkMirrorSuppliesLeaf(long tid) throws IOException {
    damageLeaf(storeDirectory);
    assertThatThrownBy(() -> store.load(LEAF_OID, tid)).isInstanceOf(DamagedRecordException.class);
    assertThat(mirroringStore.load(LEAF_OID, tid).envelope()).isEqualTo(encodeLeaf(tid));
  }

  private static void damageLeaf(Path directory) throws IOException {
    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES);
  }

  private static byte[] encodeLeaf(long tid) {
    TreeNode leaf = TreeNode.EMPTY.applyOperations(createOperations(tid), 0, 1);
    return NodeEnvelopes.encodeNode(LEAF_OID, leaf, ROOT_OID, false);
  }

  private static List<Patch> createPatches(long baseTid, long tid) {
    byte[] data = createOperations(tid).data();
    return List.of(new Patch(LEAF_OID, baseTid, data, 0, data.length));
  }

  /** Sets the value of the leaf's only key to {@code tid}. */
  private static KeyOperations createOperations(long tid) {
    TreeEntry entry = new TreeEntry(new byte[] {1}, new byte[] {(byte) tid}, new long[0]);
    return KeyOperations.of(List.of(new KeyOperations.Operation(KeyOperations.Kind.PUT, entry)));
  }
}
