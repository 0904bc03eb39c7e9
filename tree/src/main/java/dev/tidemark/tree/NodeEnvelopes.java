package dev.tidemark.tree;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts between the nodes of maps and their stored versions. */
public final class NodeEnvelopes {
  /** Far above any valid node. It bounds the memory of reading an object that is no node. */
  public static final int MAX_ENVELOPE_BYTES = 16 * NodeLimits.MAX_NODE_BYTES;

  private NodeEnvelopes() {}

  /** Encodes the node {@code oid} of a map that the servers own. */
  public static byte[] encodeNode(long oid, TreeNode node, long rootOid, boolean uncached) {
    long[] references = node.collectReferencedOids();
    if (oid != rootOid) {
      references = Arrays.copyOf(references, references.length + 1);
      references[references.length - 1] = rootOid;
    }
    ObjectKind kind = ObjectKind.getNodeKind(oid == rootOid, uncached);
    return Envelope.encode(kind, NodeCodec.encode(node), references, true);
  }

  /** Returns the envelope of a node below a root after {@link TreeNode#applySequence}. */
  public static byte[] applySequence(long oid, byte[] envelope, byte[] sequence) {
    byte[] plain = Compression.expand(envelope);
    TreeNode node = decodeNode(oid, plain).applySequence(sequence);
    return encodeNode(oid, node, getRootOid(plain), Envelope.getKind(plain).isUncached());
  }

  /** Decodes an intact envelope, or throws a {@link MalformedTreeException}. */
  public static TreeNode decodeNode(long oid, byte @Nullable [] envelope) {
    if (envelope == null) {
      throw new MalformedTreeException("node " + oid + " is absent");
    }
    if (Compression.getExpandedBytes(envelope) > MAX_ENVELOPE_BYTES) {
      throw new MalformedTreeException("object " + oid + " is too large for a node");
    }
    try {
      return NodeCodec.decode(Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope))));
    } catch (MalformedTreeException | IllegalArgumentException | BufferUnderflowException e) {
      throw new MalformedTreeException("node " + oid + " is invalid: " + e.getMessage(), e);
    }
  }

  /** Returns the root of the map that owns a version of a node below it. */
  public static long getRootOid(byte[] envelope) {
    long[] references = Envelope.getReferencedOids(Compression.expand(envelope));
    return references[references.length - 1];
  }
}
