package dev.tidemark.client.blocking;

import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.session.LeafBudget;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored nodes of one transaction's snapshot. Its loads never become read checks, because a
 * transaction depends on keys and not on the nodes that hold them (M3).
 */
final class SnapshotNodes implements NodeSource {
  private static final int MAX_KEPT_NODES = 1024;

  private final BlockingReadTransaction transaction;
  private final Snapshot snapshot;
  private final NodeCache cache;

  /** What this transaction decoded. The shared cache may decline a node that is needed again. */
  private final Long2ObjectOpenHashMap<TreeNode> keptNodes = new Long2ObjectOpenHashMap<>(0);

  private int readCount;
  private long lastStartTid;

  SnapshotNodes(BlockingReadTransaction transaction, Snapshot snapshot, NodeCache cache) {
    this.transaction = transaction;
    this.snapshot = snapshot;
    this.cache = cache;
  }

  int getReadCount() {
    return readCount;
  }

  /** Returns the {@code startTid} of the node that was last decoded or found. */
  long getLastStartTid() {
    return lastStartTid;
  }

  LeafBudget getLeafBudget(long rootOid) {
    return snapshot.getLeafBudget(rootOid);
  }

  /** Returns the page that a server answers {@code read} with. */
  TreeNode fetchPage(MapRead read, boolean isMapCached) {
    TreeNode page = transaction.fetchQuery(read, isMapCached);
    readCount++;
    if (page == null) {
      getNode(read.rootOid()); // Reports an absent root, or one that is no node.
      throw new TidemarkException("The nodes of map " + read.rootOid() + " do not form a tree");
    }
    return page;
  }

  /** Returns the page of a join that covers the start of {@code unread}, or null. */
  @Nullable TreeNode findFetchedPage(long rootOid, KeyInterval unread, boolean descending) {
    TreeNode page = snapshot.findFetchedPage(rootOid, unread, descending);
    if (page != null) {
      transaction.awaitLease();
      readCount++;
    }
    return page;
  }

  /** Returns the node if that needs no round trip. */
  @Nullable TreeNode findLocalNode(long oid) {
    return readNode(oid, false);
  }

  boolean isNode(long oid) {
    snapshot.setReadRecording(false);
    try {
      return transaction.read(oid, (_, data) -> NodeCodec.isNode(data));
    } finally {
      snapshot.setReadRecording(true);
    }
  }

  @Override
  public TreeNode getNode(long oid) {
    return Objects.requireNonNull(readNode(oid, true));
  }

  private @Nullable TreeNode readNode(long oid, boolean loadIfMissing) {
    snapshot.setReadRecording(false);
    try {
      TreeNode node = findDecodedNode(oid);
      if (node == null && lastStartTid == 0 && !loadIfMissing) {
        readCount--;
        return null;
      }
      return node != null
          ? node
          : transaction.read(oid, (startTid, data) -> decodeNode(oid, startTid, data));
    } finally {
      snapshot.setReadRecording(true);
    }
  }

  @Override
  public List<TreeNode> getNodes(long[] oids) {
    snapshot.setReadRecording(false);
    try {
      Long2ObjectOpenHashMap<TreeNode> nodes = new Long2ObjectOpenHashMap<>();
      LongArrayList missedOids = new LongArrayList();
      for (long oid : Arrays.stream(oids).distinct().toArray()) {
        TreeNode node = findDecodedNode(oid);
        if (node == null) {
          missedOids.add(oid);
        } else {
          nodes.put(oid, node);
        }
      }
      for (ObjectVersion version : transaction.loadVersions(missedOids.toLongArray())) {
        byte[] data = version.data();
        if (data == null) {
          throw new ObjectNotFoundException(version.oid(), snapshot.getTid());
        }
        nodes.put(
            version.oid(), decodeNode(version.oid(), version.startTid(), ByteBuffer.wrap(data)));
      }
      return Arrays.stream(oids).mapToObj(oid -> Objects.requireNonNull(nodes.get(oid))).toList();
    } finally {
      snapshot.setReadRecording(true);
    }
  }

  @Override
  public void prefetchNodes(long[] oids) {
    transaction.prefetch(oids);
  }

  private @Nullable TreeNode findDecodedNode(long oid) {
    readCount++;
    // Asking the client first also checks the lease and that the transaction is open.
    long startTid = transaction.findCachedStartTid(oid);
    lastStartTid = startTid;
    TreeNode node = keptNodes.isEmpty() ? null : keptNodes.get(oid);
    return node != null || startTid <= 0
        ? node
        : cache.findNode(snapshot.getCacheGeneration(), oid, startTid);
  }

  private TreeNode decodeNode(long oid, long startTid, ByteBuffer data) {
    lastStartTid = startTid;
    TreeNode node;
    try {
      node = NodeCodec.decode(data);
    } catch (MalformedTreeException e) {
      throw new TidemarkException("Cannot read node " + oid + ": " + e.getMessage(), e);
    }
    if (startTid != ObjectVersion.UNCOMMITTED) {
      cache.putNode(snapshot.getCacheGeneration(), oid, startTid, node);
      if (keptNodes.size() < MAX_KEPT_NODES) {
        keptNodes.put(oid, node);
      }
    }
    return node;
  }
}
