package dev.tidemark.testkit.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.client.MapHandle;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.NodeStore;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import dev.tidemark.tree.TreeUpdate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Random reads and operations of one transaction on one map, each checked against the oracle. */
final class MapTransaction {
  /** The most OIDs that {@link #createMap} uses. */
  static final int MAX_CREATED_OIDS = 16;

  private static final int NODE_BYTES = NodeLimits.MIN_NODE_BYTES;
  private static final int KEY_COUNT = 60;

  /** The keys below this one are counters. */
  private static final int COUNTER_COUNT = 2;

  // Long keys and values give three levels with this few keys.
  private static final int KEY_BYTES = 28;
  private static final int VALUE_BYTES = 24;

  private final Simulator simulator;
  private final SeededRandom random;
  private final WritableSnapshot transaction;
  private final LoadedNodes nodes;
  private final MapHandle handle;
  private final MapAttempt map;
  private final MapChanges changes;
  private final boolean serializable;

  /**
   * With {@link #NODE_BYTES}, a few keys fill a table of a run map, and a few tables start a merge.
   */
  final boolean isRunMap;

  MapTransaction(
      Simulator simulator,
      Executor thread,
      WritableSnapshot transaction,
      Attempt attempt,
      long rootOid,
      boolean serializable) {
    this.simulator = simulator;
    this.random = simulator.random;
    this.transaction = transaction;
    this.serializable = serializable;
    isRunMap = rootOid % 3 == 1;
    handle = new MapHandle(rootOid, NODE_BYTES, isRunMap || rootOid % 3 == 0);
    nodes = new LoadedNodes(simulator, transaction, handle, isRunMap, thread);
    map = new MapAttempt(rootOid, attempt.history.maps.getEntries(rootOid, attempt.snapshotTid));
    changes = transaction.getMapChanges(handle);
    attempt.maps.add(map);
  }

  /** Creates the map, either as the servers' or from plain objects, as version 0.1 did. */
  void createMap() {
    boolean plain = !isRunMap && random.isHit(0.5);
    MapChanges entries = plain ? new MapChanges(NODE_BYTES) : changes;
    if (plain) {
      entries.reset(MapWrite.Action.CREATE);
    } else {
      transaction.createMap(handle, Write.CREATE);
    }
    if (isRunMap) {
      changes.storeAsRuns();
    }
    map.writesEveryKey = true;
    for (int count = random.nextInt(30); count > 0; count--) {
      putEntry(entries, random.nextInt(KEY_COUNT));
    }
    if (plain) {
      PlainNodes plainNodes = new PlainNodes(map.rootOid);
      TreeUpdate.applyWrite(
          plainNodes, map.rootOid, Objects.requireNonNull(entries.createWrite(false)));
      plainNodes.nodes.forEach(
          (oid, node) ->
              transaction.write(
                  oid,
                  Write.CREATE,
                  Envelope.encode(NodeCodec.encode(node), node.collectReferencedOids())));
    }
  }

  CompletableFuture<?> runRandomSteps() {
    if (random.isHit(0.15)) {
      return readEverything();
    }
    CompletableFuture<?> steps = completedFuture(null);
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      steps = steps.thenCompose(_ -> runRandomStep());
    }
    return steps;
  }

  static boolean isCounter(int key) {
    return key < COUNTER_COUNT;
  }

  void addAmount(byte[] key, long amount) {
    changes.add(key, amount);
    map.entries.merge(decodeKey(key), amount, Long::sum);
    map.additions.merge(decodeKey(key), amount, Long::sum);
  }

  /** Puts {@code entry}, or removes {@code key} if that is null. */
  void restoreEntry(byte[] key, @Nullable TreeEntry entry) {
    if (entry == null) {
      removeEntry(decodeKey(key));
    } else {
      changes.put(entry);
      map.entries.put(decodeKey(key), decodeValue(entry));
      map.replacedKeys.add(decodeKey(key));
    }
  }

  /** Reads and checks the whole stored tree. */
  private CompletableFuture<?> readEverything() {
    if (isRunMap) {
      return readRange(0, KEY_COUNT, KEY_COUNT + 1);
    }
    return nodes
        .runRead(() -> TreeChecker.checkTree(nodes, map.rootOid, NODE_BYTES, (_, _) -> {}))
        .thenCompose(_ -> readRange(0, KEY_COUNT, KEY_COUNT + 1));
  }

  private CompletableFuture<?> runRandomStep() {
    if (map.deletesMap) {
      return completedFuture(null);
    }
    int key = random.nextInt(random.choose(6, KEY_COUNT));
    int endKey = Math.min(KEY_COUNT, key + random.choose(1, 3, 25));
    int choice = random.nextInt(100);
    if (choice < 15) {
      return readKey(key);
    } else if (choice < 25) {
      return readRange(key, endKey, random.choose(1, 4, KEY_COUNT));
    } else if (choice < 40) {
      return readKey(key).thenRun(() -> putEntry(changes, key));
    } else if (choice < 60) {
      IntStream.range(key, endKey).forEach(next -> putEntry(changes, next));
    } else if (choice < 73) {
      IntStream.range(key, endKey).forEach(this::removeEntry);
    } else if (choice < 87 && isRunMap) {
      // Runs take no additions. Their merges need many writes instead.
      for (int next = key % 3; next < KEY_COUNT; next += random.nextInt(1, 4)) {
        if (random.isHit(0.7)) {
          putEntry(changes, next);
        } else {
          removeEntry(next);
        }
      }
    } else if (choice < 87) {
      addAmount(encodeKey(key % COUNTER_COUNT), choice);
    } else if (choice < 97) {
      changes.checkCurrent(new KeyInterval(encodeKey(key), encodeKey(endKey)));
      IntStream.range(key, endKey).forEach(map.checkedKeys::add);
    } else {
      map.deletesMap = choice == 99;
      map.writesEveryKey = true;
      map.entries.clear();
      changes.reset(map.deletesMap ? MapWrite.Action.DELETE : MapWrite.Action.CLEAR);
    }
    return completedFuture(null);
  }

  /** There are two values, so that many writes change nothing. */
  private void putEntry(MapChanges target, int key) {
    long value = random.nextInt(2);
    byte[] bytes =
        ByteBuffer.allocate(key < COUNTER_COUNT ? Long.BYTES : VALUE_BYTES).putLong(value).array();
    target.put(new TreeEntry(encodeKey(key), bytes, new long[0]));
    map.entries.put(key, value);
    map.replacedKeys.add(key);
  }

  private void removeEntry(int key) {
    changes.remove(encodeKey(key));
    map.entries.remove(key);
    map.replacedKeys.add(key);
  }

  private CompletableFuture<?> readKey(int key) {
    return nodes.runRead(
        () -> {
          TreeEntry entry = changes.findEntry(encodeKey(key), nodes::findEntry);
          checkRead("key " + key, entry == null ? null : decodeValue(entry), map.entries.get(key));
          recordRead(key, key + 1);
        });
  }

  private CompletableFuture<?> readRange(int startKey, int endKey, int limit) {
    boolean descending = random.isHit(0.5);
    KeyInterval interval = new KeyInterval(encodeKey(startKey), encodeKey(endKey));
    NavigableMap<Integer, Long> range = map.entries.subMap(startKey, true, endKey, false);
    List<Map.Entry<Integer, Long>> expected =
        (descending ? range.descendingMap() : range).entrySet().stream().limit(limit).toList();
    return nodes.runRead(
        () -> {
          EntryCursor cursor =
              changes.overlayCursor(nodes.openCursor(interval, descending), interval, descending);
          List<Map.Entry<Integer, Long>> actual = new ArrayList<>();
          for (TreeEntry entry; actual.size() < limit && (entry = cursor.readNext()) != null; ) {
            actual.add(Map.entry(decodeKey(entry.key()), decodeValue(entry)));
          }
          checkRead("keys " + startKey + " to " + endKey, actual, expected);
          boolean complete = actual.size() < limit;
          recordRead(
              complete || !descending ? startKey : actual.getLast().getKey(),
              complete || descending ? endKey : actual.getLast().getKey() + 1);
        });
  }

  private void recordRead(int startKey, int endKey) {
    if (serializable) {
      IntStream.range(startKey, endKey).forEach(map.checkedKeys::add);
    }
  }

  private void checkRead(String subject, @Nullable Object actual, @Nullable Object expected) {
    simulator.count(Coverage.CHECKED_MAP_READ);
    simulator.check(
        Objects.equals(actual, expected),
        () ->
            "M3: %s of %s at snapshot %s gave %s; expected %s"
                .formatted(subject, map, transaction.getTid(), actual, expected));
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(KEY_BYTES).put(KEY_BYTES - 1, (byte) key).array();
  }

  private static int decodeKey(byte[] key) {
    return key[KEY_BYTES - 1];
  }

  private static long decodeValue(TreeEntry entry) {
    return ByteBuffer.wrap(entry.value()).getLong();
  }

  /** The nodes of a new tree, with the OIDs that follow its root's. */
  private static final class PlainNodes implements NodeStore {
    final Map<Long, TreeNode> nodes = new TreeMap<>();
    private long lastOid;

    PlainNodes(long rootOid) {
      lastOid = rootOid;
    }

    @Override
    public TreeNode getNode(long oid) {
      return Objects.requireNonNull(nodes.get(oid));
    }

    @Override
    public long createNode(TreeNode node) {
      nodes.put(++lastOid, node);
      return lastOid;
    }

    @Override
    public void setNode(long oid, TreeNode node) {
      nodes.put(oid, node);
    }

    @Override
    public void deleteNode(long oid) {
      nodes.remove(oid);
    }
  }
}
