package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.IntersectionOverlay;
import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite.Action;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers a transaction's operations on a map, and lays them over the stored entries. */
final class BufferedMapWriter extends SnapshotMapReader implements MapWriter {
  private final BlockingTransaction transaction;
  private final MapChanges changes;

  BufferedMapWriter(MapHandle handle, SnapshotNodes nodes, BlockingTransaction transaction) {
    super(handle, nodes, transaction);
    this.transaction = transaction;
    this.changes = transaction.snapshot.getMapChanges(handle);
  }

  @Override
  boolean showsStoredEntries() {
    return changes.showsStoredEntries();
  }

  @Override
  MapChanges findChanges() {
    return prepareRead();
  }

  @Override
  @Nullable TreeEntry findSharedEntry(byte[] key, int referenceDepth) {
    return prepareRead().findEntry(key, _ -> stored.findEntry(key, referenceDepth));
  }

  @Override
  EntryCursor openSharedCursor(KeyInterval interval, boolean descending, FetchHint hint) {
    return prepareRead()
        .overlayCursor(stored.openCursor(interval, descending, hint), interval, descending);
  }

  @Override
  EntryCursor openSharedIntersection(
      KeyIntersection intersection, KeyInterval suffixes, boolean descending, FetchHint hint) {
    return new IntersectionOverlay(
        prepareRead(),
        stored.openIntersection(
            intersection, suffixes, descending, hint, changes::recordScannedLeaf),
        key -> stored.findEntry(key, 0),
        intersection,
        suffixes,
        descending);
  }

  @Override
  public void loadPaths(List<byte[]> keys) {
    try (var _ = transaction.enterCall()) {
      if (prepareRead().showsStoredEntries()) {
        super.loadPaths(keys);
      }
    }
  }

  /** The stored tree has none of this transaction's puts, and is empty after its clear. */
  @Override
  public void checkStructure(TreeChecker.Visitor visitor) {
    try (var _ = transaction.enterCall()) {
      if (prepareRead().showsStoredEntries()) {
        super.checkStructure(visitor);
      } else {
        visitor.visitNode(handle.rootOid(), TreeNode.EMPTY);
      }
    }
  }

  @Override
  public boolean isCreatedHere() {
    try (var _ = transaction.enterCall()) {
      return changes.getAction().isCreate();
    }
  }

  @Override
  public void put(TreeEntry entry) {
    try (var _ = transaction.enterCall()) {
      prepareWrite().put(entry.createCopy());
    }
  }

  @Override
  public void remove(byte[] key) {
    try (var _ = transaction.enterCall()) {
      if (!NodeLimits.isStorableKey(key, handle.maxNodeBytes()) && findEntry(key) != null) {
        throw new IllegalArgumentException(
            "Map %s has a key of %s bytes, above an eighth of this handle's maxNodeBytes=%s. Remove it through a handle with the maxNodeBytes that wrote it"
                .formatted(handle.rootOid(), key.length, handle.maxNodeBytes()));
      }
      prepareWrite().remove(key.clone());
    }
  }

  @Override
  public void add(byte[] key, long delta) {
    try (var _ = transaction.enterCall()) {
      prepareWrite().add(key.clone(), delta);
    }
  }

  @Override
  public void storeAsRuns() {
    try (var _ = transaction.enterCall()) {
      prepareWrite().storeAsRuns();
    }
  }

  @Override
  public void clear() {
    resetMap(Action.CLEAR);
  }

  @Override
  public void discard() {
    resetMap(Action.DISCARD);
  }

  @Override
  public void delete() {
    resetMap(Action.DELETE);
  }

  @Override
  public void checkCurrent(KeyInterval interval) {
    try (var _ = transaction.enterCall()) {
      prepareCheck().checkCurrent(interval.createCopy());
    }
  }

  @Override
  public int getWriteCount() {
    try (var _ = transaction.enterCall()) {
      return changes.getOperationCount();
    }
  }

  @Override
  public long getWriteBytes() {
    try (var _ = transaction.enterCall()) {
      return changes.getSizeBytes();
    }
  }

  private void resetMap(Action action) {
    try (var _ = transaction.enterCall()) {
      prepareWrite().verifyScans(stored::openServerCursor);
      changes.verifyLookups(stored::fetchKeyPages);
      changes.reset(action);
    }
  }

  private MapChanges prepareRead() {
    transaction.awaitLease();
    return getExistingMap();
  }

  private MapChanges prepareWrite() {
    MapChanges existing = prepareCheck();
    transaction.snapshot.getProtectedWrites().recordWrite(handle.rootOid(), existing.hasWrites());
    return existing;
  }

  private MapChanges prepareCheck() {
    transaction.snapshot.checkMapWritable(changes);
    return getExistingMap();
  }

  private MapChanges getExistingMap() {
    if (changes.getAction() == Action.DELETE) {
      throw new ObjectNotFoundException(handle.rootOid(), transaction.getSnapshotTid());
    }
    return changes;
  }
}
