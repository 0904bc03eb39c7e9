package dev.tidemark.server.commit.lock;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A random write of a small map, both as a footprint and as plain sets of keys. */
public record RandomMapWrite(MapFootprint footprint, BitSet puts, BitSet additions, BitSet checks) {
  private static final int KEY_COUNT = 40;

  public static RandomMapWrite create(RandomGenerator random) {
    MapChanges changes = new MapChanges(NodeLimits.DEFAULT_NODE_BYTES);
    BitSet puts = new BitSet();
    BitSet additions = new BitSet();
    BitSet checks = new BitSet();
    if (random.nextInt(40) == 0) {
      changes.reset(MapWrite.Action.CLEAR);
      // Beyond the keys of any other write.
      puts.set(0, 2 * KEY_COUNT);
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      int key = random.nextInt(KEY_COUNT);
      switch (random.nextInt(4)) {
        case 0 -> {
          boolean unbounded = random.nextInt(20) == 0;
          int endKey = unbounded ? 2 * KEY_COUNT : key + random.nextInt(1, 4);
          changes.checkCurrent(new KeyInterval(toKey(key), unbounded ? null : toKey(endKey)));
          checks.set(key, endKey);
        }
        case 1 -> {
          changes.add(toKey(key % 3), 1);
          additions.set(key % 3);
        }
        default -> {
          changes.put(TreeEntry.ofCounter(toKey(key), 1));
          puts.set(key);
        }
      }
    }
    additions.andNot(puts);
    MapFootprint footprint =
        MapFootprint.createFromWrite(random.nextInt(1, 3), false, changes.createWrite(false));
    return new RandomMapWrite(footprint, puts, additions, checks);
  }

  /** Returns whether M1 makes this write conflict with {@code earlier}. */
  public boolean conflictsWith(RandomMapWrite earlier) {
    return footprint.rootOid() == earlier.footprint.rootOid()
        && (puts.intersects(earlier.puts)
            || puts.intersects(earlier.additions)
            || additions.intersects(earlier.puts)
            || checks.intersects(earlier.puts)
            || checks.intersects(earlier.additions));
  }

  private static byte[] toKey(int key) {
    return new byte[] {(byte) key};
  }
}
