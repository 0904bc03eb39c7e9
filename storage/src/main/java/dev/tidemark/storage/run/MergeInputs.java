package dev.tidemark.storage.run;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds damage in the objects that a write's merges may read, before the write is logged: apply
 * cannot skip a merge (journal/bugs/bug-412-large-commit-meets-damaged-run.md). Thread-safe.
 *
 * <p>Writes that fit one table cause at most one tick, whose inputs the background merges have
 * usually read. More writes can both start and install a merge. Which nodes then merge depends on
 * the results of earlier merges, so a <i>scan</i> reads all of them.
 */
public final class MergeInputs {
  /** Keeps a vote's scan at about two seconds on a slow disk. Deeper nodes stay unread. */
  static final long MAX_SCANNED_BYTES = 256 << 20;

  /** A scan is valid for this multiple of its duration, which bounds its share of the time. */
  private static final int SCAN_VALIDITY_RATIO = 20;

  /** {@code readFlags} has one flag for each flush or merge that the tick installs. */
  private record NextTick(RunRoot root, List<AtomicBoolean> readFlags) {
    boolean hasReadInputs() {
      return readFlags.stream().allMatch(AtomicBoolean::get);
    }
  }

  /** The last scan of a map. Its monitor lets concurrent votes share the next one. */
  private static final class Scan {
    volatile long endNanos;
    volatile long validityNanos;

    boolean isValidAt(long nowNanos) {
      return validityNanos > 0 && nowNanos - endNanos < validityNanos;
    }
  }

  private final RunStore runs;
  private final long maxScannedBytes;
  private final Map<Long, NextTick> nextTicksByRoot = new ConcurrentHashMap<>();
  private final Map<Long, Scan> scansByRoot = new ConcurrentHashMap<>();

  MergeInputs(RunStore runs, long maxScannedBytes) {
    this.maxScannedBytes = maxScannedBytes;
    this.runs = runs;
  }

  /** Returns whether {@code writes} need no {@link #readInputs}. It reads nothing. */
  public boolean areInputsRead(long rootOid, UnappliedWrites writes, long nowNanos) {
    NextTick nextTick = nextTicksByRoot.get(rootOid);
    if (nextTick == null) {
      return false;
    }
    if (!writes.exceedTable(nextTick.root)) {
      return nextTick.hasReadInputs();
    }
    Scan scan = scansByRoot.get(rootOid);
    return scan != null && scan.isValidAt(nowNanos);
  }

  /**
   * Repairs what {@code writes} may need of the map at {@code tid}, or throws. It may wait for the
   * disk.
   */
  public void readInputs(long rootOid, long tid, UnappliedWrites writes, LongSupplier nanoClock) {
    NextTick nextTick = nextTicksByRoot.get(rootOid);
    RunReader reader = new RunReader(runs, rootOid, tid, RunReader.Mode.BLOCKING);
    RunRoot root = reader.readRoot();
    if (writes.exceedTable(root)) {
      scanUnlessValid(reader, root, nanoClock);
    } else if (nextTick != null) {
      // Without it, RunStore.readRequiredObjects has read the pending inputs.
      readDueInputs(reader, root, nextTick);
    }
  }

  /** Publishes the tasks of {@code state} that its next tick installs. Apply calls it. */
  void recordNextTick(long rootOid, RunMapState state) {
    RunRoot root = state.root;
    List<AtomicBoolean> readFlags =
        Stream.concat(listDueTables(root).stream(), listDueMerges(root).stream())
            .flatMap(key -> Stream.ofNullable(state.tasks.get(key)))
            .map(task -> task.inputsRead)
            .toList();
    nextTicksByRoot.put(rootOid, new NextTick(root, readFlags));
  }

  void forgetMap(long rootOid) {
    nextTicksByRoot.remove(rootOid);
    scansByRoot.remove(rootOid);
  }

  private static List<LogTable> listDueTables(RunRoot root) {
    return root.tables()
        .subList(0, Math.max(0, root.tables().size() - RunLimits.FLUSH_DELAY_TICKS));
  }

  private static List<Merge> listDueMerges(RunRoot root) {
    return root.merges().stream().filter(merge -> merge.dueTick() <= root.tick() + 1).toList();
  }

  private void readDueInputs(RunReader reader, RunRoot root, NextTick nextTick) {
    synchronized (nextTick.readFlags) {
      if (nextTick.hasReadInputs()) {
        return;
      }
      listDueTables(root).forEach(table -> readSlots(reader, table));
      for (Merge merge : listDueMerges(root)) {
        BufferNode node = NodePath.findNode(reader, root.top(), merge.address()).node();
        var _ = readRuns(reader, node);
        readObjects(reader, node.children().stream().mapToLong(BufferNode.Child::oid).toArray());
      }
      nextTick.readFlags.forEach(flag -> flag.set(true));
    }
  }

  private void scanUnlessValid(RunReader reader, RunRoot root, LongSupplier nanoClock) {
    Scan scan = scansByRoot.computeIfAbsent(reader.getRootOid(), _ -> new Scan());
    synchronized (scan) {
      long startNanos = nanoClock.getAsLong();
      if (!scan.isValidAt(startNanos)) {
        scanMap(reader, root);
        long endNanos = nanoClock.getAsLong();
        scan.endNanos = endNanos;
        scan.validityNanos = SCAN_VALIDITY_RATIO * (endNanos - startNanos);
      }
    }
  }

  /** Reads breadth-first from the nodes that merge next, since merges descend from those. */
  private void scanMap(RunReader reader, RunRoot root) {
    root.tables().forEach(table -> readSlots(reader, table));
    Deque<Supplier<NodePath>> queue = new ArrayDeque<>();
    queue.add(() -> NodePath.createTop(reader, root.top()));
    Stream.concat(root.merges().stream().map(Merge::address), root.waitingNodes().stream())
        .forEach(address -> queue.add(() -> NodePath.findNode(reader, root.top(), address)));
    LongSet scannedOids = new LongOpenHashSet();
    long remainingBytes = maxScannedBytes;
    while (!queue.isEmpty() && remainingBytes > 0) {
      NodePath path = queue.remove().get();
      if (scannedOids.add(path.oid())) {
        remainingBytes -= readRuns(reader, path.node());
        IntStream.range(0, path.node().children().size())
            .forEach(index -> queue.add(() -> path.descendTo(reader, index)));
      }
    }
  }

  private void readSlots(RunReader reader, LogTable table) {
    int slotCount = table.sealedCount() > 0 ? table.sealedCount() : table.capacity();
    readObjects(reader, table.listOids(0, slotCount));
  }

  /** Returns the size of the node's runs. */
  private long readRuns(RunReader reader, BufferNode node) {
    for (Run run : node.runs()) {
      readObjects(reader, reader.readIndex(run).blockOids());
    }
    return Run.sumRuns(node.runs(), Run::sizeBytes);
  }

  /** An object that has changed since the reader's TID is no input any more. */
  private void readObjects(RunReader reader, long[] oids) {
    for (long oid : runs.store.visitCurrentVersions(oids, _ -> {})) {
      var _ = runs.store.load(oid, reader.getTid());
    }
  }
}
