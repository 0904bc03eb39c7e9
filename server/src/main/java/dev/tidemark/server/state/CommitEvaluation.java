package dev.tidemark.server.state;

import dev.tidemark.tree.TreeNode;
import java.util.function.LongSupplier;

/** What the maps of one commit share while the {@link MapEvaluator} evaluates it. */
final class CommitEvaluation {
  final NodeCachingStore store;
  final NodeTable table;
  final LeafHints leafHints;
  final long tid;
  final long previousTid;
  final LongSupplier oidAllocator;

  /** What is left of the commit's allowance for changed nodes that will be cached. */
  private long cacheableBytes;

  CommitEvaluation(
      NodeCachingStore store,
      NodeTable table,
      LeafHints leafHints,
      long tid,
      long previousTid,
      LongSupplier oidAllocator) {
    this.store = store;
    this.table = table;
    this.leafHints = leafHints;
    this.tid = tid;
    this.previousTid = previousTid;
    this.oidAllocator = oidAllocator;
    this.cacheableBytes = table.getSlackBytes();
  }

  /** Returns whether the changed {@code node} may be cached. */
  boolean tryReserveCacheBytes(TreeNode node) {
    cacheableBytes -= CachedNode.computeWeightBytes(node);
    return cacheableBytes >= 0;
  }
}
