package dev.tidemark.objects;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.objects.value.Decoded;
import dev.tidemark.objects.value.DecodedCache;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sum that concurrent transactions add to without conflicting. Store it in a record's field.
 *
 * <p>It is a map with one entry, to which the servers apply each addition. The sum has 128 bits, so
 * it never wraps around.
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

  /**
   * Returns the sum.
   *
   * @throws ArithmeticException while it does not fit a {@code long}
   */
  public long get(ObjectSnapshot snapshot) {
    try (var _ = snapshot.enterCall()) {
      if (isMap(snapshot)) {
        return TreeEntry.getCount(snapshot.openMap(getHandle()).findEntry(KEY));
      }
      return listSummands(snapshot).stream()
          .map(BigInteger::valueOf)
          .reduce(BigInteger.ZERO, BigInteger::add)
          .longValueExact();
    }
  }

  /** Deletes the counter, which is unusable afterwards. */
  public PersistentCounter delete(ObjectTransaction transaction) {
    try (var _ = transaction.enterCall()) {
      prepareMap(transaction).delete();
      return this;
    }
  }

  /** Returns the base and the cells of a counter of version 0.1. */
  private List<Long> listSummands(ObjectSnapshot snapshot) {
    Directory stored = snapshot.get(directory);
    List<Long> summands = new ArrayList<>(List.of(stored.base()));
    long[] cellOids = stored.claims().stream().mapToLong(claim -> claim.cell().oid()).toArray();
    for (Decoded cell : snapshot.findAllDecoded(cellOids)) {
      summands.add(cell == null ? 0 : ((Cell) cell.value()).value());
    }
    return summands;
  }

  private MapWriter prepareMap(ObjectTransaction transaction) {
    MapWriter map = transaction.openMap(getHandle());
    if (!isMap(transaction)) {
      transaction.runOrDoom(
          () -> {
            List<Long> summands = listSummands(transaction);
            for (Claim claim : transaction.get(directory).claims()) {
              Optional<Cell> cell = transaction.find(claim.cell());
              cell.ifPresent(_ -> transaction.delete(claim.cell()));
            }
            transaction.unwrapInternal().replaceWithMap(getHandle());
            summands.forEach(summand -> map.add(KEY, summand));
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
