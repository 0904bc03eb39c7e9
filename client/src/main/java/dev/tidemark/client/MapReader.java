package dev.tidemark.client;

import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One map in one transaction, valid while that is open. Calls copy the arrays of their arguments,
 * and the caller owns those of a returned entry.
 *
 * <p>A lookup, or a cursor as far as its {@link FetchHint}, takes one round trip if it misses.
 */
public sealed class MapReader permits MapWriter {
  final MapHandle handle;
  final StoredEntries stored;
  private final SnapshotNodes nodes;
  private final BlockingReadTransaction transaction;

  MapReader(MapHandle handle, SnapshotNodes nodes, BlockingReadTransaction transaction) {
    this.handle = handle;
    this.nodes = nodes;
    this.transaction = transaction;
    this.stored = new StoredEntries(handle, transaction, nodes);
  }

  /** Returns the entry of {@code key}, or null. */
  public final @Nullable TreeEntry findEntry(byte[] key) {
    return findEntry(key, 0);
  }

  /** Also fetches the entry's objects; see {@link FetchHint#referenceDepth}. */
  public final @Nullable TreeEntry findEntry(byte[] key, int referenceDepth) {
    try (var _ = transaction.enterCall()) {
      return copyEntry(findSharedEntry(key.clone(), FetchHint.checkReferenceDepth(referenceDepth)));
    }
  }

  /** Returns a lazy cursor over the entries of {@code interval}. */
  public final EntryCursor openCursor(KeyInterval interval, boolean descending) {
    return openCursor(interval, descending, FetchHint.NONE);
  }

  /** Also tells the cursor what to fetch with its first round trip. */
  public final EntryCursor openCursor(KeyInterval interval, boolean descending, FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      return wrapCursor(openSharedCursor(interval.createCopy(), descending, hint));
    }
  }

  /**
   * Returns a lazy cursor over each entry {@code prefix + suffix} for which the map also has the
   * key {@code otherPrefix + suffix}. A server evaluates that for an uncached map.
   */
  public final EntryCursor openIntersection(
      byte[] prefix, byte[] otherPrefix, KeyInterval suffixes, boolean descending, FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      KeyIntersection intersection = new KeyIntersection(prefix.clone(), otherPrefix.clone());
      return wrapCursor(
          openSharedIntersection(intersection, suffixes.createCopy(), descending, hint));
    }
  }

  /**
   * Prepares the lookups of all {@code keys}, with one round trip per tree level, or one for every
   * few hundred keys of an uncached map.
   */
  public void loadPaths(List<byte[]> keys) {
    try (var _ = transaction.enterCall()) {
      stored.loadKeys(keys.stream().map(byte[]::clone).toList());
    }
  }

  /**
   * Checks the stored tree, and passes each of its nodes to {@code visitor}. Nodes are shared with
   * the {@link NodeCache}, and must not be modified.
   *
   * @throws TidemarkException naming the first invalid node
   */
  public void checkStructure(TreeChecker.Visitor visitor) {
    try (var _ = transaction.enterCall()) {
      try {
        TreeChecker.checkTree(nodes, handle.rootOid(), handle.maxNodeBytes(), visitor);
      } catch (MalformedTreeException e) {
        throw new TidemarkException("In map " + handle.rootOid() + ", " + e.getMessage(), e);
      }
    }
  }

  /** Returns whether the handle's object is a node in the snapshot, rather than a plain object. */
  public final boolean isStored() {
    try (var _ = transaction.enterCall()) {
      return nodes.isNode(handle.rootOid());
    }
  }

  /** Returns whether this transaction creates the map. */
  public boolean isCreatedHere() {
    return false;
  }

  /** Returns the number of node and page reads so far, repetitions included. */
  public final int getReadCount() {
    return nodes.getReadCount();
  }

  // The next three methods may retain their arguments and the entries that they return.

  @Nullable TreeEntry findSharedEntry(byte[] key, int referenceDepth) {
    return stored.findEntry(key, referenceDepth);
  }

  EntryCursor openSharedCursor(KeyInterval interval, boolean descending, FetchHint hint) {
    return stored.openCursor(interval, descending, hint);
  }

  EntryCursor openSharedIntersection(
      KeyIntersection intersection, KeyInterval suffixes, boolean descending, FetchHint hint) {
    return stored.openIntersection(intersection, suffixes, descending, hint, _ -> {});
  }

  /** Checks the lease for each entry (P5), since most entries need no access to the cache. */
  private EntryCursor wrapCursor(EntryCursor sharedEntries) {
    return () -> {
      try (var _ = transaction.enterCall()) {
        transaction.awaitLease();
        return copyEntry(sharedEntries.readNext());
      }
    };
  }

  private static @Nullable TreeEntry copyEntry(@Nullable TreeEntry entry) {
    return entry == null ? null : entry.createCopy();
  }
}
