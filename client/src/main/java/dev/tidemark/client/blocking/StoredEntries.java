package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.session.LeafBudget;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.IntersectionCursor;
import dev.tidemark.tree.KeyIntersection;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeCursor;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one map at one transaction's snapshot, without its own operations.
 *
 * <p>A read follows cached nodes as far as it can. At the first miss it sends its key or range, and
 * one reply brings either the remaining nodes (M6) or a page of entries, which stands in for the
 * missing node. An uncached map is read by pages only (M8).
 */
final class StoredEntries {
  private static final int DEFAULT_ENTRY_COUNT = 16;
  private static final int MAX_REMEMBERED_KEYS = 4096;
  private static final int MAX_PRELOADED_ENTRIES = 256;

  final BlockingReadTransaction transaction;
  private final MapHandle handle;
  private final SnapshotNodes nodes;
  private final LeafBudget leafBudget;

  /** The lookups that pages answered. A write usually follows the read of its key. */
  private final NavigableMap<byte[], Optional<TreeEntry>> rememberedKeys =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Whether the next leaf that is read was fetched ahead, and so is no hit. */
  private boolean isLeafFetchedAhead;

  StoredEntries(MapHandle handle, BlockingReadTransaction transaction, SnapshotNodes nodes) {
    this.handle = handle;
    this.transaction = transaction;
    this.nodes = nodes;
    this.leafBudget = nodes.getLeafBudget(handle.rootOid());
  }

  @Nullable TreeEntry findEntry(byte[] key, int referenceDepth) {
    Optional<TreeEntry> remembered = rememberedKeys.isEmpty() ? null : rememberedKeys.get(key);
    if (remembered != null || !isStorable(key)) {
      transaction.awaitLease();
      return preloadReferences(remembered == null ? null : remembered.orElse(null), referenceDepth);
    }
    TreeNode joinedPage = nodes.findFetchedPage(handle.rootOid(), KeyInterval.ofKey(key), false);
    if (joinedPage != null) {
      return preloadReferences(joinedPage.findEntry(key), referenceDepth);
    }
    boolean missed = false;
    long oid = handle.rootOid();
    for (int level = Integer.MAX_VALUE; ; ) {
      TreeNode node = findLocalNode(oid);
      if (node == null) {
        missed = true;
        MapQuery query = new MapQuery.Keys(List.of(key));
        DependentReads dependents = new DependentReads(referenceDepth, null, List.of());
        if (isReadByPage()) {
          forgetKeysIfFull();
          return rememberKey(key, fetchPage(query, dependents));
        }
        node = fetchNode(oid, level, query, dependents);
      }
      if (node.level() > level) {
        throw new TidemarkException("Node " + oid + " is not below its parent");
      }
      if (node.isLeaf()) {
        recordLeafRead(missed);
        TreeEntry entry = node.findEntry(key);
        return missed ? entry : preloadReferences(entry, referenceDepth);
      }
      oid = node.getChildOid(node.findChildIndex(key));
      level = node.level() - 1;
    }
  }

  EntryCursor openCursor(KeyInterval interval, boolean descending, FetchHint hint) {
    return new QueryCursor(interval, null, nodes, descending, hint);
  }

  /**
   * Passes the entries of {@code range} to {@code entryConsumer}, as far as that needs no round
   * trip. Returns the read of the others, or null if there are none.
   */
  @Nullable MapRead readLocally(
      MapQuery.Range range, DependentReads dependents, Consumer<TreeEntry> entryConsumer) {
    class LocalNodes implements NodeSource {
      int remainingCount = range.maxEntries();
      @Nullable MapRead missingRead;

      @Override
      public TreeNode getPathNode(long oid, int level, KeyInterval unread) {
        TreeNode node = findLocalPathNode(oid, unread, range.descending());
        if (node != null) {
          return node;
        }
        MapQuery rest = new MapQuery.Range(unread, range.descending(), remainingCount);
        int maxNodeLevel = isReadByPage() ? MapRead.PAGE : level;
        missingRead =
            new MapRead(handle.rootOid(), rest, maxNodeLevel, /* isOptional= */ true, dependents);
        isLeafFetchedAhead |= !missingRead.isAnsweredByPage();
        return TreeNode.EMPTY;
      }

      @Override
      public TreeNode getNode(long oid) {
        return nodes.getNode(oid);
      }
    }
    LocalNodes source = new LocalNodes();
    EntryCursor cursor =
        new TreeCursor(
            source, handle.rootOid(), range.interval().truncateBounds(), range.descending());
    for (TreeEntry entry; source.remainingCount > 0 && (entry = cursor.readNext()) != null; ) {
      source.remainingCount--;
      entryConsumer.accept(entry);
    }
    return source.missingRead;
  }

  static int getExpectedCount(FetchHint hint) {
    return hint.entryCount() == 0 ? DEFAULT_ENTRY_COUNT : hint.entryCount();
  }

  /** Returns what the caller still expects, and after that a multiple of what it has read. */
  static int computePageSize(int expectedCount, long readCount) {
    long count =
        readCount < expectedCount
            ? expectedCount - readCount
            : Math.max(DEFAULT_ENTRY_COUNT, 3 * readCount);
    return Math.clamp(count, 1, MapQuery.MAX_PAGE_ENTRIES);
  }

  /** Returns an ascending cursor that reads only pages, and so bypasses every cache. */
  EntryCursor openServerCursor(KeyInterval interval) {
    NodeSource pages =
        new NodeSource() {
          @Override
          public TreeNode getPathNode(long oid, int level, KeyInterval unread) {
            return fetchPage(
                new MapQuery.Range(unread, false, MapQuery.MAX_PAGE_ENTRIES), DependentReads.NONE);
          }

          @Override
          public TreeNode getNode(long oid) {
            return nodes.getNode(oid);
          }
        };
    return new TreeCursor(pages, handle.rootOid(), interval.truncateBounds(), false);
  }

  /** Passes each leaf that the cursor reads from the cache to {@code leafObserver}. */
  EntryCursor openIntersection(
      KeyIntersection intersection,
      KeyInterval suffixes,
      boolean descending,
      FetchHint hint,
      Consumer<TreeNode> leafObserver) {
    if (!isStorable(intersection.prefix()) || !isStorable(intersection.otherPrefix())) {
      return () -> null;
    }
    NodeSource observedNodes =
        new NodeSource() {
          @Override
          public TreeNode getNode(long oid) {
            TreeNode node = nodes.getNode(oid);
            if (node.isLeaf()) {
              leafObserver.accept(node);
            }
            return node;
          }

          @Override
          public void prefetchNodes(long[] oids) {
            nodes.prefetchNodes(oids);
          }
        };
    return new QueryCursor(
        intersection.getKeys(suffixes), intersection, observedNodes, descending, hint);
  }

  /** Makes the lookups of {@code keys} that follow need no round trip. */
  void loadKeys(List<byte[]> keys) {
    // Leaves that enter no cache would be loaded again by the lookups.
    if (handle.uncached() || !transaction.isCacheAdmissionEnabled()) {
      rememberKeys(keys);
      return;
    }
    TreeNode root = nodes.getNode(handle.rootOid());
    List<TreeNode> parents = Collections.nCopies(keys.size(), root);
    for (int level = root.level(); level > 0; level--) {
      long[] childOids = new long[keys.size()];
      for (int index = 0; index < childOids.length; index++) {
        TreeNode parent = parents.get(index);
        childOids[index] = parent.getChildOid(parent.findChildIndex(keys.get(index)));
      }
      parents = nodes.getNodes(childOids);
    }
  }

  private void rememberKeys(List<byte[]> keys) {
    forgetKeysIfFull();
    fetchKeyPages(
        keys.stream().filter(key -> !rememberedKeys.containsKey(key)).toList(), this::rememberKey);
  }

  /** Passes each storable key to {@code pageConsumer} with its page, which bypasses every cache. */
  void fetchKeyPages(Collection<byte[]> keys, BiConsumer<byte[], TreeNode> pageConsumer) {
    TreeSet<byte[]> unknownKeys = new TreeSet<>(Arrays::compareUnsigned);
    keys.stream().filter(StoredEntries::isStorable).forEach(unknownKeys::add);
    while (!unknownKeys.isEmpty()) {
      List<byte[]> batch = new ArrayList<>();
      int sizeBytes = 0;
      for (byte[] key : unknownKeys) {
        sizeBytes += key.length;
        if (sizeBytes > MapQuery.MAX_KEY_BYTES || batch.size() == MapQuery.MAX_PAGE_ENTRIES) {
          break;
        }
        batch.add(key);
      }
      TreeNode page = fetchPage(new MapQuery.Keys(batch), DependentReads.NONE);
      KeyInterval covered = new KeyInterval(page.lowKey(), page.highKey());
      while (!unknownKeys.isEmpty() && covered.contains(unknownKeys.first())) {
        pageConsumer.accept(unknownKeys.removeFirst(), page);
      }
    }
  }

  private @Nullable TreeEntry rememberKey(byte[] key, TreeNode page) {
    TreeEntry entry = page.findEntry(key);
    rememberedKeys.put(key, Optional.ofNullable(entry));
    return entry;
  }

  private void forgetKeysIfFull() {
    if (rememberedKeys.size() >= MAX_REMEMBERED_KEYS) {
      rememberedKeys.clear();
    }
  }

  private static boolean isStorable(byte[] key) {
    return NodeLimits.isStorableKey(key, NodeLimits.MAX_NODE_BYTES);
  }

  private @Nullable TreeNode findLocalNode(long oid) {
    return handle.uncached() ? null : nodes.findLocalNode(oid);
  }

  /** The page of a join stands in for the root. */
  private @Nullable TreeNode findLocalPathNode(long oid, KeyInterval unread, boolean descending) {
    TreeNode page = oid == handle.rootOid() ? nodes.findFetchedPage(oid, unread, descending) : null;
    return page != null ? page : findLocalNode(oid);
  }

  private boolean isReadByPage() {
    return handle.uncached() || !leafBudget.allowsTransfer();
  }

  private void recordLeafRead(boolean missed) {
    if (missed || isLeafFetchedAhead) {
      isLeafFetchedAhead = false;
      leafBudget.recordTransfer(nodes.getLastStartTid());
    } else {
      leafBudget.recordHit();
    }
  }

  TreeNode fetchPage(MapQuery query, DependentReads dependents) {
    return nodes.fetchPage(
        new MapRead(handle.rootOid(), query, MapRead.PAGE, dependents), !handle.uncached());
  }

  /** Returns the missing node {@code oid}, and fetches what {@code query} reads below it. */
  private TreeNode fetchNode(long oid, int level, MapQuery query, DependentReads dependents) {
    // A load of a single leaf can share the request of another transaction.
    if (level > 0 || !dependents.isEmpty() || !(query instanceof MapQuery.Keys)) {
      transaction.fetchQuery(
          new MapRead(handle.rootOid(), query, level, dependents), /* isMapCached= */ true);
    }
    return nodes.getNode(oid);
  }

  private @Nullable TreeEntry preloadReferences(@Nullable TreeEntry entry, int referenceDepth) {
    if (entry != null && referenceDepth > 0) {
      transaction.preload(referenceDepth - 1, entry.referencedOids());
    }
    return entry;
  }

  /** A cursor that supplies its own nodes, since a miss must know how much is still to be read. */
  private final class QueryCursor implements EntryCursor, NodeSource {
    private final @Nullable KeyIntersection intersection;
    private final boolean descending;
    private final int expectedCount;
    private final ReadPlan plan;
    private final EntryCursor entries;
    private final Queue<TreeEntry> preloadedEntries = new ArrayDeque<>(0);
    private long readCount;
    private boolean missed;

    QueryCursor(
        KeyInterval interval,
        @Nullable KeyIntersection intersection,
        NodeSource intersectionNodes,
        boolean descending,
        FetchHint hint) {
      this.intersection = intersection;
      this.descending = descending;
      expectedCount = getExpectedCount(hint);
      plan = ReadPlan.create(StoredEntries.this, hint);
      KeyInterval keys = interval.truncateBounds();
      entries =
          intersection == null || handle.uncached()
              ? new TreeCursor(this, handle.rootOid(), keys, descending)
              : new IntersectionCursor(
                  intersectionNodes, handle.rootOid(), intersection, keys, descending);
    }

    @Override
    public @Nullable TreeEntry readNext() {
      if (plan.dependents().isEmpty()) {
        return readStored();
      }
      if (preloadedEntries.isEmpty()) {
        preloadEntries();
      }
      return preloadedEntries.poll();
    }

    @Override
    public TreeNode getPathNode(long oid, int level, KeyInterval unread) {
      TreeNode page =
          intersection == null && oid == handle.rootOid()
              ? nodes.findFetchedPage(oid, unread, descending)
              : null;
      if (page != null) {
        return noteReferences(page);
      }
      TreeNode node = findLocalNode(oid);
      boolean expected = readCount < expectedCount;
      if (node == null) {
        missed = true;
        if (handle.uncached() || (expected && isReadByPage())) {
          MapQuery.Range range = new MapQuery.Range(unread, descending, getPageSize());
          return noteReferences(
              fetchPage(
                  intersection == null ? range : new MapQuery.Intersection(range, intersection),
                  plan.dependents()));
        }
        // Beyond what was expected, the tree cursor prefetches only the leaves that are missing.
        node =
            expected || level > 0
                ? fetchNode(
                    oid,
                    level,
                    new MapQuery.Range(unread, descending, expected ? getPageSize() : 1),
                    plan.dependents())
                : nodes.getNode(oid);
      }
      if (node.isLeaf() && readCount == 0) {
        recordLeafRead(missed);
      }
      return node.isLeaf() ? noteReferences(node) : node;
    }

    private TreeNode noteReferences(TreeNode leaf) {
      if (plan.dependents().referenceDepth() == 0
          && leaf.getEntryCount() >= ReadAhead.MIN_SEQUENCE_LENGTH) {
        transaction
            .getReadAhead()
            .addSequence(
                leaf.getEntryCount(), Arrays.hashCode(leaf.lowKey()), leaf::collectReferencedOids);
      }
      return leaf;
    }

    @Override
    public TreeNode getNode(long oid) {
      return nodes.getNode(oid);
    }

    @Override
    public void prefetchNodes(long[] oids) {
      if (readCount >= expectedCount) {
        nodes.prefetchNodes(oids);
      }
    }

    private int getPageSize() {
      return computePageSize(expectedCount, readCount);
    }

    private @Nullable TreeEntry readStored() {
      TreeEntry entry = entries.readNext();
      readCount++;
      return entry;
    }

    private void preloadEntries() {
      boolean missedBefore = missed;
      for (int count = Math.min(getPageSize(), MAX_PRELOADED_ENTRIES); count > 0; count--) {
        TreeEntry entry = readStored();
        if (entry == null) {
          break;
        }
        preloadedEntries.add(entry);
      }
      // A reply may omit dependents to bound its size, but it starts with those of its first entry.
      if (missed == missedBefore || preloadedEntries.size() > 1) {
        plan.preloadDependents(preloadedEntries);
      }
    }
  }
}
