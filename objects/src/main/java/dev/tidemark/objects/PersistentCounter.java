package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.util.List;
import java.util.Optional;

/**
 * A sum that concurrent transactions add to without conflicting. Store it in a record's field.
 *
 * <p>It is a map with one entry, to which the servers apply each addition. The sum wraps around
 * like a {@code long}.
 *
 * @param directory the root of that map; only this class reads it
 */
public record PersistentCounter(Ref<Directory> directory) {
  private static final byte[] KEY = {};

  /** A counter as version 0.1 stored it. Its first addition replaces it with a map. */
  @StoredType(name = "tidemark.Counter")
  record Directory(long base, List<Claim> claims) {}

  /** A cell that was never created counts as 0. */
  record Claim(Ref<Cell> cell, long claimedTid) {}

  @StoredType(name = "tidemark.CounterCell")
  record Cell(long value) {}

  public static PersistentCounter create(ObjectTransaction transaction) {
    return new PersistentCounter(
        new Ref<>(transaction.unwrap().createMap(NodeLimits.MIN_NODE_BYTES).rootOid()));
  }

  public PersistentCounter add(ObjectTransaction transaction, long delta) {
    try (var _ = transaction.enterCall()) {
      prepareMap(transaction).add(KEY, delta);
      return this;
    }
  }

  public long get(ObjectSnapshot snapshot) {
    try (var _ = snapshot.enterCall()) {
      if (isMap(snapshot)) {
        return TreeEntry.getCount(snapshot.openMap(getHandle()).findEntry(KEY));
      }
      Directory stored = snapshot.get(directory);
      long sum = stored.base();
      long[] cellOids = stored.claims().stream().mapToLong(claim -> claim.cell().oid()).toArray();
      for (Decoded cell : snapshot.findAllDecoded(cellOids)) {
        sum += cell == null ? 0 : ((Cell) cell.value()).value();
      }
      return sum;
    }
  }

  /** Deletes the counter, which is unusable afterwards. */
  public PersistentCounter delete(ObjectTransaction transaction) {
    try (var _ = transaction.enterCall()) {
      prepareMap(transaction).delete();
      return this;
    }
  }

  private MapWriter prepareMap(ObjectTransaction transaction) {
    MapWriter map = transaction.openMap(getHandle());
    if (!isMap(transaction)) {
      transaction.runOrDoom(
          () -> {
            long sum = get(transaction);
            for (Claim claim : transaction.get(directory).claims()) {
              Optional<Cell> cell = transaction.find(claim.cell());
              cell.ifPresent(_ -> transaction.delete(claim.cell()));
            }
            transaction.unwrap().replaceWithMap(getHandle());
            map.add(KEY, sum);
            return true;
          });
    }
    return map;
  }

  /** Remembers a yes, so that an addition need not load the root that each addition changes. */
  private boolean isMap(ObjectSnapshot snapshot) {
    DecodedCache cache = snapshot.database.decodedCache;
    long generation = snapshot.unwrap().getCacheGeneration();
    if (cache.isKnownMap(generation, directory.oid(), snapshot.getSnapshotTid())
        || snapshot.openMap(getHandle()).isCreatedHere()) {
      return true;
    }
    boolean isMap = snapshot.openMap(getHandle()).isStored();
    if (isMap) {
      cache.recordMap(generation, directory.oid(), snapshot.getSnapshotTid());
    }
    return isMap;
  }

  private MapHandle getHandle() {
    return new MapHandle(directory.oid(), NodeLimits.MIN_NODE_BYTES);
  }
}
