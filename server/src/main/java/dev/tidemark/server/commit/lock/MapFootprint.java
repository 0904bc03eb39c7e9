package dev.tidemark.server.commit.lock;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeSource;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a vote writes and checks in one map.
 *
 * @param uncached the kind of the stored tree, if the servers own it, and otherwise of the handle
 * @param hasOtherKind whether the vote's handle has the other kind. Only a root that states no node
 *     size accepts that, since the first handle after an import may have chosen its kind
 * @param isRunMap whether the map is known to be stored as sorted runs. After an import, a vote may
 *     be decoded before that is known
 * @param keyIds the {@linkplain KeyOperations#computeKeyId ID} of each operation's key; none if the
 *     vote writes every key, or if the map is an index of sorted runs, whose entries the locks of
 *     their members guard (M9)
 */
public record MapFootprint(
    long rootOid,
    boolean uncached,
    boolean hasOtherKind,
    boolean isRunMap,
    MapWrite write,
    long[] keyIds) {
  public static final String RUN_MAP_RESTRICTION =
      "a map of sorted runs is uncached, and takes neither additions nor entries with references";

  private static final KeyOperations NO_OPERATIONS = KeyOperations.of(List.of());

  /** Shared, since a commit may check hundreds of thousands of roots. */
  private static final MapWrite FULL_RANGE_CHECK =
      createFullRangeCheck(MapWrite.Action.UPDATE, NO_OPERATIONS);

  /** Decodes an intact envelope, and throws as {@link MapWrite#decodeChecked} does. */
  public static MapFootprint decodeChecked(Write rootWrite, LongFunction<ObjectKind> currentKinds) {
    byte[] envelope = Compression.expand(Objects.requireNonNull(rootWrite.envelope()));
    MapWrite write = MapWrite.decodeChecked(Envelope.viewData(ByteBuffer.wrap(envelope)));
    long rootOid = rootWrite.oid();
    ObjectKind kind = write.action().isCreate() ? ObjectKind.PLAIN : currentKinds.apply(rootOid);
    boolean isHandleUncached = rootWrite.isUncachedMapWrite();
    boolean uncached =
        (kind == ObjectKind.ROOT || kind == ObjectKind.UNCACHED_ROOT)
            ? kind.isUncached()
            : isHandleUncached;
    boolean isRunMap =
        write.action() == MapWrite.Action.CREATE_RUN_MAP
            || (uncached && kind == ObjectKind.RUN_ROOT);
    if (isRunMap && !(uncached && write.operations().fitsRunMap())) {
      throw new MalformedTreeException(RUN_MAP_RESTRICTION);
    }
    boolean isIndex =
        isRunMap && rootOid > 0 && currentKinds.apply(rootOid - 1) == ObjectKind.MAP_DESCRIPTOR;
    return new MapFootprint(
        rootOid,
        uncached,
        uncached != isHandleUncached,
        isRunMap,
        write,
        isIndex ? new long[0] : computeKeyIds(rootOid, write));
  }

  public static MapFootprint createFromWrite(long rootOid, boolean uncached, MapWrite write) {
    return new MapFootprint(
        rootOid,
        uncached,
        /* hasOtherKind= */ false,
        /* isRunMap= */ false,
        write,
        computeKeyIds(rootOid, write));
  }

  private static long[] computeKeyIds(long rootOid, MapWrite write) {
    KeyOperations operations = write.operations();
    long[] keyIds = new long[write.action() == MapWrite.Action.UPDATE ? operations.getCount() : 0];
    for (int index = 0; index < keyIds.length; index++) {
      keyIds[index] = operations.computeKeyId(rootOid, index);
    }
    return keyIds;
  }

  /** Returns a footprint that checks every key, and has the operations of {@code map}, if any. */
  public static MapFootprint createFullRangeCheck(long rootOid, @Nullable MapFootprint map) {
    return map == null
        ? createFromWrite(rootOid, false, FULL_RANGE_CHECK)
        : new MapFootprint(
            rootOid,
            map.uncached,
            map.hasOtherKind,
            map.isRunMap,
            createFullRangeCheck(map.write.action(), map.write.operations()),
            map.keyIds);
  }

  private static MapWrite createFullRangeCheck(MapWrite.Action action, KeyOperations operations) {
    return new MapWrite(
        action, NodeLimits.MIN_NODE_BYTES, operations, List.of(KeyInterval.ALL), List.of());
  }

  public boolean writesEveryKey() {
    return write.action() != MapWrite.Action.UPDATE;
  }

  /** Returns whether the locks on its operations' keys do not cover all that it depends on. */
  public boolean hasRanges() {
    return writesEveryKey() || !write.checks().isEmpty();
  }

  public boolean hasAddition() {
    return IntStream.range(0, keyIds.length).anyMatch(this::isAddition);
  }

  public boolean isAddition(int index) {
    return write.operations().getKind(index) == KeyOperations.Kind.ADD;
  }

  /** Returns whether a range of this footprint contains a key that {@code other} writes. */
  boolean dependsOn(MapFootprint other) {
    if (writesEveryKey() || other.writesEveryKey()) {
      return !other.write.isReadOnly();
    }
    return write.checksKeyOf(other.write.operations());
  }

  /** Returns whether it writes nothing, or the stored root accepts its handle. */
  public boolean matchesHandle(NodeSource nodes) {
    if (write.isReadOnly() || write.action().isCreate()) {
      return true;
    }
    TreeNode root = nodes.getNode(rootOid);
    return hasOtherKind
        ? root.maxNodeBytes() == TreeNode.UNKNOWN_NODE_BYTES
        : root.acceptsNodeBytes(write.maxNodeBytes());
  }

  /** Returns the vote's {@code rootWrite} with the stored kind, which apply gives to the nodes. */
  public Write toLoggedWrite(Write rootWrite) {
    if (!hasOtherKind) {
      return rootWrite;
    }
    ObjectKind kind = uncached ? ObjectKind.UNCACHED_MAP_WRITE : ObjectKind.MAP_WRITE;
    byte[] envelope = Envelope.encode(kind, write.encode(), AddedReferences.NONE, true);
    return new Write(rootOid, rootWrite.readTid(), Compression.compress(envelope));
  }

  /** Returns whether {@code storedEntries} has the entries on which its operations are based. */
  public boolean matchesReads(Function<byte[], @Nullable TreeEntry> storedEntries) {
    for (MapWrite.KeyRead read : write.reads()) {
      if (TreeEntry.computeChecksum(storedEntries.apply(read.key())) != read.checksum()) {
        return false;
      }
    }
    return true;
  }
}
