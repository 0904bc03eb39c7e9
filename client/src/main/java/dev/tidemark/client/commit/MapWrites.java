package dev.tidemark.client.commit;

import dev.tidemark.client.MapHandle;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;

/** One transaction's operations on all its maps. They are sent as writes of the maps' roots. */
public final class MapWrites {
  private final Long2ObjectOpenHashMap<MapChanges> changesByRoot = new Long2ObjectOpenHashMap<>(0);

  /** For each map that the transaction creates, {@link Write#CREATE} or {@code AS_READ}. */
  private final Long2LongOpenHashMap createdRoots = new Long2LongOpenHashMap(0);

  public MapChanges getChanges(MapHandle handle) {
    MapChanges changes =
        changesByRoot.computeIfAbsent(
            handle.rootOid(), _ -> new MapChanges(handle.maxNodeBytes(), handle.uncached()));
    if (changes.getMaxNodeBytes() != handle.maxNodeBytes()
        || changes.isUncached() != handle.uncached()) {
      throw new IllegalArgumentException(
          "The transaction has opened map %s with maxNodeBytes=%s and uncached=%s, which differs from %s"
              .formatted(
                  handle.rootOid(), changes.getMaxNodeBytes(), changes.isUncached(), handle));
    }
    return changes;
  }

  public void createMap(MapHandle handle, long readTid) {
    getChanges(handle).reset(MapWrite.Action.CREATE);
    createdRoots.putIfAbsent(handle.rootOid(), readTid);
  }

  public boolean hasWrites() {
    for (MapChanges changes : changesByRoot.values()) {
      if (changes.hasWrites()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the roots of the maps that the transaction has opened. */
  public LongSet getRootOids() {
    return changesByRoot.keySet();
  }

  public boolean hasChecks() {
    return changesByRoot.values().stream().anyMatch(MapChanges::hasChecks);
  }

  /** Returns whether the write of the map {@code rootOid} replaces an object, under a condition. */
  public boolean replacesObject(long rootOid) {
    return createdRoots.containsKey(rootOid);
  }

  /**
   * Returns one write for each map that has an operation or a check, in no order.
   *
   * @param readTidResolver maps the OID and the condition of a created root to the {@code readTid}
   *     to send
   */
  public List<Write> createWrites(boolean serializable, LongBinaryOperator readTidResolver) {
    List<Write> writes = new ArrayList<>(changesByRoot.size());
    for (Long2ObjectMap.Entry<MapChanges> entry : changesByRoot.long2ObjectEntrySet()) {
      long rootOid = entry.getLongKey();
      MapWrite write = entry.getValue().createWrite(serializable);
      long readTid =
          replacesObject(rootOid)
              ? readTidResolver.applyAsLong(rootOid, createdRoots.get(rootOid))
              : Write.BLIND;
      if (write == null) {
        continue;
      }
      if (write.action() != MapWrite.Action.DELETE || !replacesObject(rootOid)) {
        ObjectKind kind =
            entry.getValue().isUncached() ? ObjectKind.UNCACHED_MAP_WRITE : ObjectKind.MAP_WRITE;
        byte[] envelope = Envelope.encode(kind, write.encode(), AddedReferences.NONE, true);
        writes.add(new Write(rootOid, readTid, envelope));
      } else if (readTid != Write.CREATE) {
        writes.add(new Write(rootOid, readTid, null));
      }
    }
    return writes;
  }

  /**
   * Returns {@code objectTargets} and the targets that the entries add, in ascending order and
   * without the objects and maps that the commit itself stores.
   */
  public long[] mergeAddedReferences(long[] objectTargets, LongPredicate isStoredObject) {
    if (changesByRoot.isEmpty()) {
      return objectTargets;
    }
    LongSet targets = new LongOpenHashSet(objectTargets);
    changesByRoot.values().forEach(changes -> changes.collectAddedReferences(targets));
    targets.removeIf((long oid) -> isStoredObject.test(oid) || isCreatedMap(oid));
    long[] sorted = targets.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private boolean isCreatedMap(long oid) {
    MapChanges changes = changesByRoot.get(oid);
    return changes != null && changes.getAction().isCreate();
  }
}
