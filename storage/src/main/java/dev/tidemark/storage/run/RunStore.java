package dev.tidemark.storage.run;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.QueryMemory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Reads the maps that are stored as sorted runs (M9), which apply writes without reading them.
 * Thread-safe.
 *
 * <pre>
 * {@link RunRoot} --&gt; {@link LogTable}s     one {@link Slot} for each recent commit
 *    +-------&gt; top {@link BufferNode} --&gt; {@link Run}s, each a {@link RunIndex} and its {@link RunBlock}s
 *                 +--&gt; child nodes, with runs of their own, down to the leaves
 * </pre>
 *
 * <p>A full table becomes a run of the top node. A node with too many runs merges them, and splits
 * the result among its children. So operations sink toward the leaves in large batches, and the
 * newest one on a key is the highest on its path.
 *
 * <p>Every part is an ordinary object with versions, and every server computes the same ones at the
 * same commits. So snapshots, checkpoints, store copies, repair, backups and collection treat them
 * as they treat any object (journal/sorted-runs.md).
 */
public final class RunStore {
  final StoreReader store;
  final RunCache cache;
  final ParallelLoop parallelReads;
  final MergeBudget mergeBudget;

  /** For each map, the inputs of started merges that could be neither read nor repaired. */
  private final Map<Long, Set<Long>> damagedInputsByRoot = new ConcurrentHashMap<>();

  /** The maps whose pending merges have started, or whose inputs a vote has read. */
  private final Set<Long> activeRootOids = ConcurrentHashMap.newKeySet();

  /** The maps of which a started merge has found a malformed input. */
  private final Set<Long> failedRootOids = ConcurrentHashMap.newKeySet();

  private final MergeInputs mergeInputs = new MergeInputs(this, MergeInputs.MAX_SCANNED_BYTES);
  private final long capacityBytes;

  /**
   * Creates the reader of all run maps in {@code store}.
   *
   * @param capacityBytes bounds the cache, again the finished merges of idle maps, and again the
   *     input of running merges
   * @param parallelReads its executor also runs the merges
   */
  public RunStore(StoreReader store, long capacityBytes, ParallelLoop parallelReads) {
    this.parallelReads = parallelReads;
    this.store = store;
    this.capacityBytes = capacityBytes;
    cache = new RunCache(store, capacityBytes);
    mergeBudget = new MergeBudget(capacityBytes);
  }

  /** Returns whether {@code rootOid} is now the root of a run map that the servers own. */
  public boolean isRunMap(long rootOid) {
    return store.getCurrentKind(rootOid) == ObjectKind.RUN_ROOT;
  }

  /** Like {@link #isRunMap}, at the applied {@code tid}. It may wait for the disk. */
  public boolean isRunMapAt(long rootOid, long tid) {
    // The kind is read first, so that a commit in between shows in the TID.
    boolean isRunMap = isRunMap(rootOid);
    long currentTid = store.getCurrentTid(rootOid);
    if (Math.abs(currentTid) <= tid) {
      return isRunMap;
    }
    byte[] envelope = store.load(rootOid, tid).envelope();
    return envelope != null && Envelope.getKind(envelope) == ObjectKind.RUN_ROOT;
  }

  /**
   * Returns the map {@code rootOid} at the published {@code tid}, or null if it is no run map. The
   * caller checks the horizon afterwards, also after an exception.
   *
   * @param blocking whether to wait for the disk instead of throwing a {@link NotResidentException}
   * @param readListener runs before each read, and may end the query by throwing
   */
  public @Nullable MapView findMap(
      long rootOid, long tid, boolean blocking, Runnable readListener, QueryMemory memory) {
    ObjectKind kind = store.getCurrentKind(rootOid);
    if (kind.isRoot() && kind != ObjectKind.RUN_ROOT) {
      return null;
    }
    RunReader reader =
        new RunReader(
            this,
            rootOid,
            tid,
            blocking ? RunReader.Mode.BLOCKING : RunReader.Mode.RESIDENT,
            Map.of(),
            readListener,
            memory);
    ObjectKind rootKind = reader.findRootKind();
    if (rootKind == null) {
      return null;
    }
    return new RunMapView(reader, cache, rootKind == ObjectKind.RUN_ROOT);
  }

  /** Returns the {@code maxNodeBytes} of a run map, which may wait as {@link #findMap} does. */
  public int readMaxNodeBytes(long rootOid, long tid, boolean blocking) {
    return new RunReader(
            this, rootOid, tid, blocking ? RunReader.Mode.BLOCKING : RunReader.Mode.RESIDENT)
        .readRoot()
        .maxNodeBytes();
  }

  /**
   * Returns whether an update of a run map needs no {@link #readRequiredObjects} before it is
   * logged.
   */
  public boolean isKnownWritable(long rootOid) {
    return hasReadInputs(rootOid) && !damagedInputsByRoot.containsKey(rootOid);
  }

  /**
   * Repairs the objects that applying {@code write} may need, or throws: a logged commit cannot be
   * refused. It may wait for the disk.
   */
  public void readRequiredObjects(long rootOid, long tid, MapWrite write) {
    var _ = countDeletedObjects(rootOid, tid, write);
    if (write.operations().getCount() == 0 || write.action() == MapWrite.Action.CLEAR) {
      return;
    }
    if (!hasReadInputs(rootOid)) {
      readPendingInputs(rootOid, tid);
    }
    for (long oid : damagedInputsByRoot.getOrDefault(rootOid, Set.of())) {
      var _ = store.load(oid, tid);
      damagedInputsByRoot.computeIfPresent(
          rootOid,
          (_, oids) -> {
            oids.remove(oid);
            return oids.isEmpty() ? null : oids;
          });
    }
  }

  public MergeInputs getMergeInputs() {
    return mergeInputs;
  }

  /**
   * Returns the number of objects that the action of {@code write} deletes. It may wait for the
   * disk.
   */
  public long countDeletedObjects(long rootOid, long tid, MapWrite write) {
    if (write.action() == MapWrite.Action.UPDATE || write.action().isCreate()) {
      return 0;
    }
    RunReader reader = new RunReader(this, rootOid, tid, RunReader.Mode.BLOCKING);
    LongAdder count = new LongAdder();
    var _ =
        new RunMapWalker(reader, false, _ -> count.increment())
            .visitDeletedObjects(reader.readRoot(), write.action());
    return count.sum();
  }

  /** After a start many votes wait for this, and only the first reads. */
  private synchronized void readPendingInputs(long rootOid, long tid) {
    if (!hasReadInputs(rootOid)) {
      RunMerger.readPendingInputs(new RunReader(this, rootOid, tid, RunReader.Mode.MERGING));
      activeRootOids.add(rootOid);
      failedRootOids.remove(rootOid);
    }
  }

  private boolean hasReadInputs(long rootOid) {
    return activeRootOids.contains(rootOid) && !failedRootOids.contains(rootOid);
  }

  long getCacheBytes() {
    return cache.getSizeBytes();
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  void setActive(long rootOid, boolean active) {
    if (active) {
      activeRootOids.add(rootOid);
    } else {
      activeRootOids.remove(rootOid);
      failedRootOids.remove(rootOid);
      mergeInputs.forgetMap(rootOid);
    }
  }

  /** Returns what makes the next vote on a map compute its pending merges, and fail as they do. */
  Runnable createFailureListener(long rootOid) {
    return () -> failedRootOids.add(rootOid);
  }

  void recordDamagedInput(long rootOid, long oid) {
    damagedInputsByRoot.compute(
        rootOid,
        (_, previous) -> {
          Set<Long> oids = previous == null ? ConcurrentHashMap.newKeySet() : previous;
          oids.add(oid);
          return oids;
        });
  }
}
