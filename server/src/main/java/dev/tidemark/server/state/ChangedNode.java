package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.server.state.PreparedCommit.DecodedMap;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * A node's new content, from its evaluation until the store has the commit. It is decoded if the
 * cache will take it, and otherwise an envelope that may be in a file.
 */
sealed interface ChangedNode extends PendingVersions.PendingVersion {
  TreeNode readNode();

  /** A node within the commit's allowance for the cache. */
  final class Decoded implements ChangedNode {
    private final long oid;
    private final long rootOid;
    private final boolean uncached;
    private final TreeNode node;
    private @Nullable WholeVersion encodedWrite;

    Decoded(long oid, DecodedMap map, TreeNode node) {
      this.oid = oid;
      rootOid = map.rootOid();
      uncached = map.uncached();
      this.node = node;
    }

    @Override
    public TreeNode readNode() {
      return node;
    }

    @Override
    public long getOid() {
      return oid;
    }

    /** Keeps the result of {@link #createWrite}, so that the apply thread need not compute it. */
    void encodeAhead() {
      encodedWrite = createWrite(oid);
    }

    @Override
    public WholeVersion createWrite(long oid) {
      return encodedWrite != null
          ? encodedWrite
          : new Put(oid, NodeEnvelopes.encodeNode(oid, node, rootOid, uncached));
    }
  }

  record Buffered(long oid, BufferedEnvelope envelope) implements ChangedNode {
    @Override
    public TreeNode readNode() {
      return NodeEnvelopes.decodeNode(oid, envelope.readBytes());
    }

    @Override
    public long getOid() {
      return oid;
    }

    @Override
    public WholeVersion createWrite(long oid) {
      return new Put(oid, envelope.readBytes());
    }
  }
}
