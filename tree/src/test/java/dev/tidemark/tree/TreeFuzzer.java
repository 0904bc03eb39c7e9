package dev.tidemark.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The parsers that a server runs on clients' bytes. Each either refuses its input or accepts
 * something that applies and leaves a valid tree, and every query ends. {@code bin/fuzz TreeFuzzer}
 * runs it.
 */
public final class TreeFuzzer {
  private static final int NODE_BYTES = 256;

  private static final MapQuery.Range ASCENDING = new MapQuery.Range(KeyInterval.ALL, false, 100);
  private static final MapQuery.Range DESCENDING = new MapQuery.Range(KeyInterval.ALL, true, 100);
  private static final MapQuery INTERSECTION =
      new MapQuery.Intersection(DESCENDING, new KeyIntersection(new byte[] {3}, new byte[] {30}));
  private static final QueryTerm ALL_KEYS =
      new QueryTerm(
          0,
          new PrefixSet.Bounded(KeyInterval.ALL, ""),
          true,
          KeyOperations.of(List.of(KeyOperations.Operation.createAddition(new byte[] {3}, 1))));
  private static final QueryTerm TWO_PREFIXES =
      new QueryTerm(
          0,
          new PrefixSet.Listed(List.of(new byte[] {3}, new byte[] {30})),
          true,
          KeyOperations.of(List.of()));
  private static final MapQuery SELECTION =
      new MapQuery.Selection(ASCENDING, List.of(TWO_PREFIXES, ALL_KEYS));
  private static final MapQuery FIRST_ENTRIES = new MapQuery.FirstEntries(DESCENDING, TWO_PREFIXES);

  private TreeFuzzer() {}

  /** Writes the seed corpus to the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    List<byte[]> seeds = createSeeds();
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(arguments[0], "seed-" + index), seeds.get(index));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    tryInput(input);
  }

  static List<byte[]> createSeeds() {
    MemoryNodes nodes = createTree();
    MapChanges changes = new MapChanges(NODE_BYTES);
    changes.findEntry(new byte[] {3}, _ -> null);
    changes.remove(new byte[] {3});
    changes.add(new byte[] {4}, 7);
    changes.put(new TreeEntry(new byte[] {9, 9}, new byte[20], new long[] {1, 70_000}));
    changes.checkCurrent(new KeyInterval(new byte[] {1}, null));
    return List.of(
        changes.createWrite(true).encode(),
        MapRead.encodeAll(List.of(new MapRead(0, INTERSECTION, MapRead.PAGE, createDependents()))),
        nodes.nodes.get(MemoryNodes.ROOT_OID),
        nodes.nodes.get(MemoryNodes.ROOT_OID + 1),
        MapRead.encodeAll(List.of(new MapRead(0, SELECTION, MapRead.PAGE, createDependents()))),
        MapRead.encodeAll(List.of(new MapRead(0, FIRST_ENTRIES, 0, DependentReads.NONE))));
  }

  /** Returns whether {@code input} was accepted as a write, a query, the root or the first leaf. */
  static boolean tryInput(byte[] input) {
    return tryAsWrite(input)
        || tryAsQuery(input)
        || tryAsNode(input, MemoryNodes.ROOT_OID)
        || tryAsNode(input, MemoryNodes.ROOT_OID + 1);
  }

  private static boolean tryAsWrite(byte[] input) {
    MapWrite write;
    try {
      write = MapWrite.decodeChecked(ByteBuffer.wrap(input));
    } catch (MalformedTreeException _) {
      return false;
    }
    MemoryNodes nodes = createTree();
    nodes.applyWrite(write);
    if (write.action() != MapWrite.Action.DELETE) {
      nodes.assertValid(write.maxNodeBytes());
    }
    return true;
  }

  private static DependentReads createDependents() {
    EntryField field = new EntryField(EntryField.Part.VALUE, EntryField.STRING, EntryField.INTEGER);
    MapQuery.Range suffixes = new MapQuery.Range(KeyInterval.ALL, true, 5);
    return new DependentReads(
        1, field, List.of(new DependentReads.Join(field, 0, suffixes, DependentReads.NONE)));
  }

  private static boolean tryAsQuery(byte[] input) {
    List<MapRead> reads;
    try {
      reads = MapRead.decodeAll(input);
    } catch (IllegalArgumentException _) {
      return false;
    }
    MemoryNodes nodes = createTree();
    for (MapRead read : reads) {
      TreeNode page;
      try {
        page = read.query().readPage(nodes, MemoryNodes.ROOT_OID);
      } catch (MalformedTreeException e) {
        if (!e.getMessage().contains("a key lacks the elements")) {
          throw e;
        }
        return false;
      }
      for (TreeEntry entry : read.query().listEntries(page)) {
        read.dependents().collectOids(entry, new LongArrayList());
        for (DependentReads.Join join : read.dependents().joins()) {
          MapQuery joined = join.createQuery(entry);
          if (joined != null) {
            joined.readPage(nodes, MemoryNodes.ROOT_OID);
          }
        }
      }
    }
    return true;
  }

  /** Queries also meet the unchecked nodes of a map that the servers do not own yet. */
  private static void queryUncheckedTree(MemoryNodes nodes) {
    MapQuery keys = new MapQuery.Keys(List.of(new byte[] {1}, new byte[] {39}));
    for (MapQuery query :
        List.of(keys, ASCENDING, DESCENDING, INTERSECTION, SELECTION, FIRST_ENTRIES)) {
      try {
        query.readPage(nodes, MemoryNodes.ROOT_OID).collectReferencedOids();
      } catch (MalformedTreeException | BufferUnderflowException | IllegalArgumentException _) {
        // A server answers these with no page.
      }
    }
  }

  private static boolean tryAsNode(byte[] input, long oid) {
    MemoryNodes nodes = createTree();
    nodes.nodes.put(oid, input);
    queryUncheckedTree(nodes);
    try {
      TreeChecker.checkTree(nodes, MemoryNodes.ROOT_OID, NODE_BYTES, (_, _) -> {});
    } catch (MalformedTreeException _) {
      return false;
    }
    nodes.applyWrite(createFill(2));
    TreeChecker.checkTree(
        nodes, MemoryNodes.ROOT_OID, NODE_BYTES, (_, node) -> node.collectReferencedOids());
    return true;
  }

  private static MemoryNodes createTree() {
    MemoryNodes nodes = new MemoryNodes();
    nodes.applyWrite(createFill(1));
    return nodes;
  }

  private static MapWrite createFill(int keyLength) {
    MapChanges changes = new MapChanges(NODE_BYTES);
    for (int number = 0; number < 40; number++) {
      byte[] key = ByteBuffer.allocate(keyLength).put((byte) number).array();
      changes.put(new TreeEntry(key, new byte[4], new long[] {number * 100L}));
    }
    return changes.createWrite(false);
  }
}
