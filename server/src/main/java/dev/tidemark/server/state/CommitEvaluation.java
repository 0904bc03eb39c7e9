package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.tree.TreeNode;
import java.util.List;
import java.util.ListIterator;
import java.util.function.LongSupplier;

/** What the maps of one commit share while the {@link MapEvaluator} evaluates it. */
final class CommitEvaluation {
  final NodeCachingStore store;
  final NodeTable table;
  final LeafHints leafHints;
  final long tid;
  final long previousTid;
  final LongSupplier oidAllocator;
  final EnvelopeBuffer envelopes;

  /** What is left of the commit's allowance for changed nodes that will be cached. */
  private long cacheableBytes;

  /** The same for unchanged leaves that are kept between the stages. */
  private long builtBytes;

  private final List<Mutation> mutations;

  /** The first of the {@link #mutations} that {@link #loadNode} has neither read nor passed. */
  private int unreadIndex;

  CommitEvaluation(
      NodeCachingStore store,
      NodeTable table,
      LeafHints leafHints,
      Command.Commit commit,
      long previousTid,
      LongSupplier oidAllocator,
      EnvelopeBuffer envelopes) {
    this.envelopes = envelopes;
    this.store = store;
    this.table = table;
    this.leafHints = leafHints;
    this.tid = commit.tid();
    this.mutations = commit.mutations();
    this.previousTid = previousTid;
    this.oidAllocator = oidAllocator;
    this.cacheableBytes = table.getSlackBytes();
    this.builtBytes = table.getSlackBytes();
  }

  /**
   * Returns a node of the map {@code rootOid} that the table lacks. If nothing has prefetched it,
   * the first nodes of this map and of the following ones are read together.
   */
  CachedNode loadNode(long rootOid, long oid) {
    CachedNode node = store.takePrefetchedNode(oid, previousTid);
    if (node != null) {
      return node;
    }
    while (unreadIndex < mutations.size() && mutations.get(unreadIndex).oid() < rootOid) {
      unreadIndex++;
    }
    if (unreadIndex < mutations.size()
        && mutations.get(unreadIndex).oid() == rootOid
        && store.getWorkers().reads().maxThreadCount() > 1) {
      ListIterator<Mutation> unread = mutations.listIterator(unreadIndex);
      NodeBatch batch = new NodeBatch();
      new UnreadWrites(unread).fillBatch(batch, store);
      store.prefetchBatch(batch, previousTid);
      unreadIndex = unread.nextIndex();
    }
    return store.loadNode(oid, previousTid);
  }

  boolean tryReserveBuiltBytes(TreeNode leaf) {
    builtBytes -= CachedNode.computeWeightBytes(leaf);
    return builtBytes >= 0;
  }

  /** Returns whether the changed {@code node} may be cached. */
  boolean tryReserveCacheBytes(TreeNode node) {
    cacheableBytes -= CachedNode.computeWeightBytes(node);
    return cacheableBytes >= 0;
  }
}
