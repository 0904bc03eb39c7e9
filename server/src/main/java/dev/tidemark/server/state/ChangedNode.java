package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.server.state.PreparedCommit.DecodedMap;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/** A node's new content, from its evaluation until the store has the commit. */
final class ChangedNode implements PendingVersions.PendingVersion {
  private final long oid;
  private final long rootOid;
  private final boolean uncached;
  private final int level;
  private final int maxNodeBytes;
  private final byte[] lowKey;
  private final byte @Nullable [] highKey;
  private final byte[] data;
  private final int @Nullable [] offsets;
  private @Nullable WholeVersion encodedWrite;

  /** A node that is not {@code cacheable} drops its offsets, which may be a third of its memory. */
  ChangedNode(long oid, DecodedMap map, TreeNode node, boolean cacheable) {
    this.oid = oid;
    rootOid = map.rootOid();
    uncached = map.uncached();
    level = node.level();
    maxNodeBytes = node.maxNodeBytes();
    lowKey = node.lowKey();
    highKey = node.highKey();
    data = node.data();
    offsets = cacheable ? node.offsets() : null;
  }

  boolean isCacheable() {
    return offsets != null;
  }

  TreeNode createNode() {
    return offsets == null
        ? TreeNode.of(level, lowKey, highKey, data).withMaxNodeBytes(maxNodeBytes)
        : new TreeNode(level, lowKey, highKey, data, offsets, maxNodeBytes);
  }

  @Override
  public long getOid() {
    return oid;
  }

  /** Keeps the result of {@link #createWrite}, so that the apply thread need not compute it. */
  void encodeAhead() {
    encodedWrite = createWrite();
  }

  @Override
  public WholeVersion createWrite() {
    return encodedWrite != null
        ? encodedWrite
        : new Put(oid, NodeEnvelopes.encodeNode(oid, createNode(), rootOid, uncached));
  }
}
