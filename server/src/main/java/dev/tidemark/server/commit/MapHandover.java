package dev.tidemark.server.commit;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.run.RunMapChecker;
import dev.tidemark.tree.ExportedRoots;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Plans the commits that hand one map to the servers (M0): a map that version 0.1 or an import
 * wrote as plain objects. It may wait for the disk. One thread uses it at a time.
 *
 * <p>It verifies the current version of every node, and then rewrites exactly those versions with a
 * node's kind, in batches and the root last. No client can write a node from then on, so when the
 * root's commit is saved the whole tree is the one that was verified. A handover that was
 * interrupted continues with the nodes that are still plain.
 */
final class MapHandover {
  private static final long CURRENT = Version.OPEN - 1;

  /** A higher tree with two children in each inner node would need more OIDs than there are. */
  private static final int MAX_LEVEL = 40;

  private final StoreReader store;
  private final long rootOid;

  /** That of the first vote, unless the root states the kind with which it was exported. */
  private boolean uncached;

  /** The OID and TID of each plain node, children before parents. */
  private final LongArrayList plainVersions = new LongArrayList();

  private boolean isRunMap;
  private boolean kindFromVote;
  private int nextIndex;
  private long newestTid;

  MapHandover(StoreReader store, long rootOid, boolean uncached) {
    this.uncached = uncached;
    this.store = store;
    this.rootOid = rootOid;
  }

  /**
   * Reads every node, and throws a {@link MalformedTreeException} unless they form a tree. If the
   * root is no plain object any more, there is nothing to hand over.
   */
  void verifyTree() {
    byte[] root = store.load(rootOid, CURRENT).envelope();
    if (root == null || !Envelope.getKind(root).isObject()) {
      return;
    }
    if (RunMapChecker.isRunObject(root)) {
      isRunMap = true;
      RunMapChecker.checkMap(store, rootOid, store.getLastTid(), this::addRunObject);
      return;
    }
    ObjectKind exportedKind =
        ExportedRoots.readKind(
            rootOid,
            NodeEnvelopes.decodeNode(rootOid, root),
            Envelope.streamReferencedOids(Compression.expand(root)));
    kindFromVote = !exportedKind.isRoot();
    uncached = kindFromVote ? uncached : exportedKind.isUncached();
    Long2LongOpenHashMap plainTids = new Long2LongOpenHashMap();
    // If the root states no limit, a write through another handle may have left larger nodes.
    TreeChecker.checkTree(
        oid -> loadNode(oid, plainTids),
        rootOid,
        NodeLimits.MAX_NODE_BYTES,
        (oid, _) -> {
          if (plainTids.containsKey(oid)) {
            plainVersions.add(oid);
            plainVersions.add(plainTids.remove(oid));
          }
        });
  }

  /** Returns whether the first vote decides the map's kind, after {@link #verifyTree}. */
  boolean isKindFromVote() {
    return kindFromVote;
  }

  /** Returns a TID after which no client wrote a key of the verified tree. */
  long getNewestTid() {
    return newestTid;
  }

  boolean isComplete() {
    return nextIndex == plainVersions.size();
  }

  /**
   * Returns the writes of the next commit, of about {@code maxBytes}. They conflict unless the
   * verified versions are still current.
   */
  List<Write> createNextWrites(int maxBytes) {
    List<Write> writes = new ArrayList<>();
    for (long sizeBytes = 0; sizeBytes < maxBytes && !isComplete(); ) {
      long oid = plainVersions.getLong(nextIndex++);
      long tid = plainVersions.getLong(nextIndex++);
      Version version = store.load(oid, CURRENT);
      // Another version is never stored, since this write conflicts.
      byte[] envelope =
          version.startTid() == tid
              ? convertEnvelope(oid, Objects.requireNonNull(version.envelope()))
              : NodeEnvelopes.encodeNode(oid, TreeNode.EMPTY, rootOid, uncached);
      writes.add(new Write(oid, Write.toExplicit(tid), envelope));
      sizeBytes += envelope.length;
    }
    writes.sort(Comparator.comparingLong(Write::oid));
    return writes;
  }

  private byte[] convertEnvelope(long oid, byte[] envelope) {
    return isRunMap
        ? RunMapChecker.convertEnvelope(oid, envelope, rootOid)
        : NodeEnvelopes.encodeNode(oid, NodeEnvelopes.decodeNode(oid, envelope), rootOid, uncached);
  }

  private void addRunObject(Version version) {
    if (Envelope.getKind(Objects.requireNonNull(version.envelope())).isObject()) {
      plainVersions.add(version.oid());
      plainVersions.add(version.startTid());
    }
    newestTid = Math.max(newestTid, version.startTid());
  }

  private TreeNode loadNode(long oid, Long2LongOpenHashMap plainTids) {
    Version version = store.load(oid, CURRENT);
    TreeNode node = NodeEnvelopes.decodeNode(oid, version.envelope());
    if (node.level() > MAX_LEVEL) {
      throw new MalformedTreeException(
          "node %s has level %s; the limit is %s".formatted(oid, node.level(), MAX_LEVEL));
    }
    byte[] envelope = Objects.requireNonNull(version.envelope());
    ObjectKind kind = Envelope.getKind(envelope);
    if (kind.isObject()) {
      plainTids.put(oid, version.startTid());
    } else if (kind != ObjectKind.getNodeKind(false, uncached)
        || NodeEnvelopes.getRootOid(envelope) != rootOid) {
      throw new MalformedTreeException("node " + oid + " belongs to another map");
    }
    newestTid = Math.max(newestTid, version.startTid());
    return node;
  }
}
