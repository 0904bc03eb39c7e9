package dev.tidemark.server.state;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Replaces each write of map operations with ordinary versions of the nodes that it changes (M4).
 * The vote has checked the operations, and the servers own the nodes, so nothing here may refuse: a
 * node that can be neither read nor repaired stops the server.
 */
public final class MapEvaluator implements CommitEvaluator {
  private final ObjectStore store;

  public MapEvaluator(ObjectStore store) {
    this.store = store;
  }

  @Override
  public Result evaluateCommit(Command.Commit commit, long previousTid, LongSupplier oidAllocator) {
    if (commit.writes().stream().noneMatch(Write::isMapWrite)) {
      return new Result(commit.writes(), commit.record());
    }
    NodeSource storedNodes = new StoredNodes(store, previousTid);
    List<Write> versions = new ArrayList<>();
    for (Write write : commit.writes()) {
      if (write.isMapWrite()) {
        byte[] envelope = Compression.expand(Objects.requireNonNull(write.envelope()));
        ChangedNodes nodes = new ChangedNodes(storedNodes, oidAllocator);
        TreeUpdate.applyWrite(
            nodes, write.oid(), MapWrite.decode(Envelope.viewData(ByteBuffer.wrap(envelope))));
        nodes.addVersions(write.oid(), versions);
      } else {
        versions.add(write);
      }
    }
    versions.sort(Comparator.comparingLong(Write::oid));
    return new Result(versions, commit.record());
  }

  /** One map's nodes during one commit. */
  private static final class ChangedNodes implements NodeStore {
    private final NodeSource storedNodes;
    private final LongSupplier oidAllocator;
    private final Long2ObjectOpenHashMap<TreeNode> nodes = new Long2ObjectOpenHashMap<>(4);
    private final LongOpenHashSet deletedOids = new LongOpenHashSet(0);

    ChangedNodes(NodeSource storedNodes, LongSupplier oidAllocator) {
      this.storedNodes = storedNodes;
      this.oidAllocator = oidAllocator;
    }

    @Override
    public TreeNode getNode(long oid) {
      TreeNode node = nodes.get(oid);
      return node != null ? node : storedNodes.getNode(oid);
    }

    @Override
    public long createNode(TreeNode node) {
      long oid = oidAllocator.getAsLong();
      nodes.put(oid, node);
      return oid;
    }

    @Override
    public void setNode(long oid, TreeNode node) {
      nodes.put(oid, node);
    }

    @Override
    public void deleteNode(long oid) {
      nodes.remove(oid);
      deletedOids.add(oid);
    }

    void addVersions(long rootOid, List<Write> versions) {
      nodes.forEach(
          (oid, node) ->
              versions.add(
                  new Write(oid, Write.BLIND, NodeEnvelopes.encodeNode(oid, node, rootOid))));
      deletedOids.forEach((long oid) -> versions.add(new Write(oid, Write.BLIND, null)));
    }
  }
}
