package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapReader;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.FirstEntryCursor;
import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.SelectionCursor;
import dev.tidemark.tree.TermSource;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a map's stored entries at a transaction's snapshot. */
sealed class SnapshotMapReader implements MapReader permits BufferedMapWriter {
  final MapHandle handle;
  final StoredEntries stored;
  private final SnapshotNodes nodes;
  private final BlockingReadTransaction transaction;

  SnapshotMapReader(MapHandle handle, SnapshotNodes nodes, BlockingReadTransaction transaction) {
    this.handle = handle;
    this.nodes = nodes;
    this.transaction = transaction;
    this.stored = new StoredEntries(handle, transaction, nodes);
  }

  @Override
  public final @Nullable TreeEntry findEntry(byte[] key) {
    return findEntry(key, 0);
  }

  @Override
  public final @Nullable TreeEntry findEntry(byte[] key, int referenceDepth) {
    try (var _ = transaction.enterCall()) {
      return copyEntry(findSharedEntry(key.clone(), FetchHint.checkReferenceDepth(referenceDepth)));
    }
  }

  @Override
  public final EntryCursor openCursor(KeyInterval interval, boolean descending) {
    return openCursor(interval, descending, FetchHint.NONE);
  }

  @Override
  public final EntryCursor openCursor(KeyInterval interval, boolean descending, FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      return wrapCursor(openSharedCursor(interval.createCopy(), descending, hint));
    }
  }

  @Override
  public final EntryCursor openIntersection(
      byte[] prefix, byte[] otherPrefix, KeyInterval suffixes, boolean descending, FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      KeyIntersection intersection = new KeyIntersection(prefix.clone(), otherPrefix.clone());
      return wrapCursor(
          openSharedIntersection(intersection, suffixes.createCopy(), descending, hint));
    }
  }

  @Override
  public final EntryCursor openSelection(
      PrefixSet prefixes,
      List<Term> filters,
      KeyInterval suffixes,
      boolean descending,
      FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      List<TermSource> sources = new ArrayList<>(1 + filters.size());
      sources.add(createTermSource(prefixes));
      for (Term filter : filters) {
        if (!(filter.map() instanceof SnapshotMapReader other)
            || !other.transaction.equals(transaction)) {
          throw new IllegalArgumentException("A filter needs a map of the same transaction");
        }
        sources.add(other.createTermSource(filter.prefixes()));
      }
      KeyInterval interval = suffixes.truncateBounds().createCopy();
      return wrapCursor(
          new ServerQuery(
              stored, hint, pages -> new SelectionCursor(sources, interval, descending, pages)));
    }
  }

  @Override
  public final EntryCursor openFirstEntries(
      PrefixSet prefixes, KeyInterval keys, boolean descending, FetchHint hint) {
    try (var _ = transaction.enterCall()) {
      TermSource source = createTermSource(prefixes);
      KeyInterval interval = keys.truncateBounds().createCopy();
      return wrapCursor(
          new ServerQuery(
              stored, hint, pages -> new FirstEntryCursor(source, interval, descending, pages)));
    }
  }

  @Override
  public void loadPaths(List<byte[]> keys) {
    try (var _ = transaction.enterCall()) {
      stored.loadKeys(keys.stream().map(byte[]::clone).toList());
    }
  }

  @Override
  public void checkStructure(TreeChecker.Visitor visitor) {
    try (var _ = transaction.enterCall()) {
      try {
        // A root without a stored size accepts writes of any size, so its nodes may have any.
        TreeChecker.checkTree(nodes, handle.rootOid(), NodeLimits.MAX_NODE_BYTES, visitor);
      } catch (MalformedTreeException e) {
        throw new TidemarkException("In map " + handle.rootOid() + ", " + e.getMessage(), e);
      }
    }
  }

  @Override
  public final boolean isStored() {
    try (var _ = transaction.enterCall()) {
      return nodes.isNode(handle.rootOid());
    }
  }

  @Override
  public boolean isCreatedHere() {
    return false;
  }

  @Override
  public final int getReadCount() {
    return nodes.getReadCount();
  }

  /** Returns false if the transaction has created, cleared or deleted the map. */
  boolean showsStoredEntries() {
    return true;
  }

  /** Returns null unless the transaction can write. */
  @Nullable MapChanges findChanges() {
    return null;
  }

  private TermSource createTermSource(PrefixSet prefixes) {
    return new TermSource(handle.rootOid(), prefixes.createCopy(), findChanges());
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
