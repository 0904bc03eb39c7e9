package dev.tidemark.client;

import dev.tidemark.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * Decoded nodes that transactions share. An entry serves exactly one version in one {@linkplain
 * ReadTransaction#getCacheGeneration cache generation}, so it needs no invalidation.
 */
public interface NodeCache {
  /** Keeps nothing, so that each transaction decodes the nodes that it reads. */
  NodeCache NONE =
      new NodeCache() {
        @Override
        public @Nullable TreeNode findNode(long generation, long oid, long startTid) {
          return null;
        }

        @Override
        public void putNode(long generation, long oid, long startTid, TreeNode node) {}
      };

  @Nullable TreeNode findNode(long generation, long oid, long startTid);

  void putNode(long generation, long oid, long startTid, TreeNode node);
}
