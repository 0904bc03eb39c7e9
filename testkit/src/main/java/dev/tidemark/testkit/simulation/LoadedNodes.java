package dev.tidemark.testkit.simulation;

import dev.tidemark.client.core.Snapshot;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeNode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One snapshot's nodes for code that cannot wait: a read that misses one runs again after its load.
 */
final class LoadedNodes implements NodeSource {
  private static final class MissException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final long oid;

    MissException(long oid) {
      super(null, null, false, false);
      this.oid = oid;
    }
  }

  private final Snapshot snapshot;
  private final Executor thread;
  private final Map<Long, TreeNode> nodes = new HashMap<>();

  LoadedNodes(Snapshot snapshot, Executor thread) {
    this.snapshot = snapshot;
    this.thread = thread;
  }

  /** Runs {@code read} until it needs no further node. */
  CompletableFuture<?> runRead(Runnable read) {
    try {
      read.run();
      return CompletableFuture.completedFuture(null);
    } catch (MissException miss) {
      snapshot.setReadRecording(false);
      return snapshot
          .load(miss.oid)
          .thenComposeAsync(
              versions -> {
                snapshot.setReadRecording(true);
                nodes.put(miss.oid, NodeEnvelopes.decodeNode(miss.oid, versions[0].envelope()));
                return runRead(read);
              },
              thread);
    }
  }

  @Override
  public TreeNode getNode(long oid) {
    TreeNode node = nodes.get(oid);
    if (node == null) {
      throw new MissException(oid);
    }
    return node;
  }
}
