package dev.tidemark.storage.run;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One commit's write of one run map. Its results are part of the log's format. */
final class RunMapUpdate {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunMapUpdate.class);

  private final RunStore runs;
  private final long rootOid;
  private final RunCommit commit;
  private final long previousTid;
  private final RunChanges changes;
  private final boolean skipsDamage;

  RunMapUpdate(
      RunStore runs, long rootOid, RunCommit commit, RunChanges changes, boolean skipsDamage) {
    this.runs = runs;
    this.rootOid = rootOid;
    this.commit = commit;
    this.previousTid = commit.previousTid;
    this.changes = changes;
    this.skipsDamage = skipsDamage;
  }

  /** Reads the state of a stored map, and starts its pending merges again. */
  RunMapState resumeMap() {
    RunMapState state = RunMapState.readState(createReader(RunReader.Mode.BLOCKING));
    startTasks(state, ParallelLoop.SERIAL);
    return state;
  }

  /**
   * Creates, clears, discards or deletes the map. Returns its new state, or null after a delete or
   * a partial discard, which read no table.
   */
  @Nullable RunMapState resetMap(MapWrite write) {
    RunReader reader = new RunReader(runs, rootOid, previousTid, RunReader.Mode.BLOCKING);
    RunRoot previous = write.action().isCreate() ? null : findRoot(reader);
    NodePath subtree =
        previous == null
            ? null
            : new RunMapWalker(reader, skipsDamage, changes::deleteObject)
                .visitDeletedObjects(previous, write.action());
    if (previous != null && subtree != null) {
      unlinkSubtree(reader, previous, subtree);
      return null;
    }
    long tick = previous == null ? 0 : previous.tick();
    if (write.action() == MapWrite.Action.DELETE) {
      changes.deleteObject(rootOid);
      return null;
    }
    long leafOid = changes.createObject(BufferNode.createLeaf(List.of()).encodeEnvelope(rootOid));
    BufferNode top =
        new BufferNode(
            1, List.of(new BufferNode.Child(OperationSource.NO_BYTES, leafOid)), List.of());
    int slotCount = RunLimits.fromNodeBytes(write.maxNodeBytes()).computeSlotCount(0);
    LogTable table = changes.createTable(slotCount, tick + 1);
    RunRoot root =
        new RunRoot(write.maxNodeBytes(), tick + 1, top, List.of(table), List.of(), List.of());
    changes.writeObject(rootOid, root.encodeEnvelope());
    RunMapState state = new RunMapState(root);
    runs.getMergeInputs().recordNextTick(rootOid, state);
    return state;
  }

  /** Writes {@code operations} into the next slots, or as runs if they would fill a table. */
  void appendOperations(RunMapState state, KeyOperations operations) {
    RunLimits limits = RunLimits.fromNodeBytes(state.root.maxNodeBytes());
    // Runs must follow all tables, and a forced recovery may be unable to flush one.
    if (operations.data().length >= limits.getDirectBytes() && !skipsDamage) {
      appendRuns(state, operations, limits);
      return;
    }
    for (KeyOperations part : splitOperations(operations, limits.getSlotBytes())) {
      if (state.slotCount == state.root.tables().getLast().capacity()
          || state.tableBytes >= limits.getTableBytes()) {
        advanceTick(state, limits, null);
      }
      appendSlot(state, part);
    }
  }

  /** The operations are sorted already. Each run takes a tick, so that the merges keep pace. */
  private void appendRuns(RunMapState state, KeyOperations operations, RunLimits limits) {
    int sizeBytes = operations.data().length;
    List<KeyOperations> parts =
        splitOperations(
            operations, Math.ceilDiv(sizeBytes, Math.max(1, sizeBytes / limits.getTableBytes())));
    RunMerger.Result[] results = new RunMerger.Result[parts.size()];
    runs.parallelReads.forEachIndex(
        results.length,
        index -> results[index] = createMerger(limits).mergeSlots(List.of(parts.get(index))));
    for (RunMerger.Result result : results) {
      advanceTick(state, limits, result);
    }
  }

  /** Each part but the last has at least {@code partBytes}. */
  private static List<KeyOperations> splitOperations(KeyOperations operations, int partBytes) {
    List<KeyOperations> parts = new ArrayList<>(1);
    for (int start = 0, end; start < operations.getCount(); start = end) {
      int found =
          Arrays.binarySearch(operations.offsets(), operations.offsets()[start] + partBytes);
      end = Math.min(operations.getCount(), found >= 0 ? found : -found - 1);
      parts.add(operations.sliceOperations(start, end));
    }
    return parts;
  }

  private void appendSlot(RunMapState state, KeyOperations operations) {
    LogTable table = state.root.tables().getLast();
    int index = state.slotCount++;
    state.tableBytes += operations.data().length;
    Slot slot = new Slot(table.generation(), state.tableBytes, operations);
    changes.writeObject(table.firstOid() + index, slot.encodeEnvelope(table, index, rootOid));
    TableContents contents =
        index == 0 ? runs.cache.getOrAddTable(table) : runs.cache.findTable(table);
    if (contents == null) {
      return;
    }
    contents.appendSlot(index, commit.tid, operations);
    runs.cache.updateTableSize(table);
    if (index + 1 < table.capacity()) {
      // Saves readers the load of the next slot. In a replay, a later commit may have written it.
      long nextSlotTid = runs.store.getCurrentTid(table.firstOid() + index + 1);
      if (nextSlotTid > 0 && nextSlotTid <= previousTid) {
        contents.recordUnusedSlot(index + 1, nextSlotTid);
      }
    }
  }

  /**
   * Seals the newest table, installs what is due, and starts further merges and a new table.
   *
   * @param directRun not null for operations that bypass the tables, all of which are then due
   */
  private void advanceTick(
      RunMapState state, RunLimits limits, RunMerger.@Nullable Result directRun) {
    RunRoot root = state.root;
    long tick = root.tick() + 1;
    // Bulk writes reach a merge's due tick before one thread has computed it.
    ParallelLoop mergeLoop = directRun == null ? ParallelLoop.SERIAL : runs.parallelReads;
    RunReader reader = createReader(RunReader.Mode.BLOCKING);
    NodeEditor editor = new NodeEditor(reader, changes, limits, root.top());

    List<LogTable> tables = new ArrayList<>(root.tables());
    tables.add(tables.removeLast().withSealedCount(state.slotCount));
    state.sealedBytesByTable.put(tables.getLast(), state.tableBytes);
    List<LogTable> flushedTables = new ArrayList<>();
    int keptCount = directRun == null ? RunLimits.FLUSH_DELAY_TICKS : 0;
    while (tables.size() > keptCount && tryFlushTable(state, tables.getFirst(), editor, limits)) {
      flushedTables.add(tables.removeFirst());
    }
    if (directRun != null) {
      editor.installFlush(directRun);
    }
    // Snapshots from just before this tick still read the table that it flushes.
    state.lastFlushedTables.forEach(runs.cache::removeTable);
    state.lastFlushedTables = flushedTables;
    tables.add(replaceTables(flushedTables, selectSlotCount(flushedTables, limits, tick), tick));

    List<Merge> merges = new ArrayList<>();
    for (Merge merge : root.merges()) {
      if (merge.dueTick() > tick) {
        merges.add(merge);
      } else {
        var _ =
            tryStep(
                () ->
                    editor.installMerge(
                        merge,
                        node ->
                            takeResult(
                                state, merge, () -> computeMerge(merge, node, limits, mergeLoop))));
      }
    }
    List<NodePath> candidates = new ArrayList<>();
    for (NodeAddress address : editor.listChangedNodes(root.waitingNodes())) {
      var _ = tryStep(() -> candidates.add(editor.findNode(address)));
    }
    MergePlanner.Plan plan =
        new MergePlanner(limits).planMerges(candidates, merges, tick, directRun != null);
    merges.addAll(plan.merges());

    state.root =
        new RunRoot(
            root.maxNodeBytes(), tick, editor.getTop(), tables, merges, plan.waitingNodes());
    state.slotCount = 0;
    state.tableBytes = 0;
    changes.writeObject(rootOid, state.root.encodeEnvelope());
    startTasks(state, mergeLoop);
  }

  private boolean tryFlushTable(
      RunMapState state, LogTable table, NodeEditor editor, RunLimits limits) {
    return tryStep(
        () -> editor.installFlush(takeResult(state, table, () -> computeFlush(table, limits))));
  }

  /** Returns false if {@code step}, which reads before it writes, was skipped for damage. */
  private boolean tryStep(Runnable step) {
    try {
      step.run();
      return true;
    } catch (DamagedRecordException | MalformedTreeException damage) {
      if (!skipsDamage) {
        throw damage;
      }
      LOGGER.warn("A merge in map {} is skipped: {}", rootOid, damage.getMessage());
      return false;
    }
  }

  /** A table that stays small only makes the next tick come sooner, which may then enlarge it. */
  private int selectSlotCount(List<LogTable> flushedTables, RunLimits limits, long tick) {
    if (commit.createdSlotCount < commit.format.maxCreatedSlotCount) {
      return limits.computeSlotCount(tick);
    }
    return flushedTables.stream()
        .mapToInt(LogTable::capacity)
        .max()
        .orElse(limits.computeSlotCount(0));
  }

  /** Returns a table of {@code slotCount} slots: one of {@code flushedTables} if possible. */
  private LogTable replaceTables(List<LogTable> flushedTables, int slotCount, long generation) {
    LogTable reused = null;
    for (LogTable table : flushedTables) {
      if (reused == null && table.capacity() == slotCount) {
        reused = new LogTable(table.firstOid(), slotCount, generation, 0);
      } else {
        changes.deleteTable(table);
      }
    }
    return reused != null ? reused : changes.createTable(slotCount, generation);
  }

  private void startTasks(RunMapState state, ParallelLoop mergeLoop) {
    RunRoot root = state.root;
    RunLimits limits = RunLimits.fromNodeBytes(root.maxNodeBytes());
    state.taskBytes = 0;
    state.sealedBytesByTable.keySet().retainAll(root.tables());
    for (LogTable table : root.tables().subList(0, root.tables().size() - 1)) {
      int inputBytes = state.sealedBytesByTable.getOrDefault(table, limits.getTableBytes());
      startTask(state, table, inputBytes, () -> computeFlush(table, limits));
    }
    RunReader reader = createReader(RunReader.Mode.BLOCKING);
    for (Merge merge : root.merges()) {
      var _ =
          tryStep(
              () -> {
                BufferNode node = NodePath.findNode(reader, root.top(), merge.address()).node();
                long inputBytes = Run.sumRuns(node.runs(), Run::sizeBytes);
                startTask(
                    state, merge, inputBytes, () -> computeMerge(merge, node, limits, mergeLoop));
              });
    }
    runs.getMergeInputs().recordNextTick(rootOid, state);
  }

  private void startTask(
      RunMapState state, Object key, long inputBytes, Supplier<RunMerger.Result> computation) {
    state.taskBytes += inputBytes;
    if (!state.tasks.containsKey(key)) {
      MergeTask task = new MergeTask(computation, runs.createFailureListener(rootOid));
      state.tasks.put(key, task);
      // Apply does not wait for the budget: it computes a due merge that has not started.
      MergeBudget budget = runs.mergeBudget;
      runs.parallelReads.executor().execute(() -> budget.runMerge(inputBytes, task));
    }
  }

  private RunMerger.Result takeResult(
      RunMapState state, Object key, Supplier<RunMerger.Result> computation) {
    MergeTask task = state.tasks.remove(key);
    RunMerger.Result result = task == null ? null : task.awaitResult();
    return result != null ? result : computation.get();
  }

  private RunMerger.Result computeFlush(LogTable table, RunLimits limits) {
    return createMerger(limits).flushTable(table, runs.cache.findTable(table));
  }

  private RunMerger.Result computeMerge(
      Merge merge, BufferNode node, RunLimits limits, ParallelLoop loop) {
    return createMerger(limits).mergeRuns(merge, node, loop);
  }

  /** Returns null if the root is unreadable, and damage is skipped. */
  private @Nullable RunRoot findRoot(RunReader reader) {
    List<RunRoot> roots = new ArrayList<>(1);
    return tryStep(() -> roots.add(reader.readRoot())) ? roots.getFirst() : null;
  }

  /** The pending merges are dropped, since they may be of the subtree. */
  private void unlinkSubtree(RunReader reader, RunRoot root, NodePath subtree) {
    NodeEditor editor =
        new NodeEditor(reader, changes, RunLimits.fromNodeBytes(root.maxNodeBytes()), root.top());
    editor.unlinkNode(subtree);
    changes.writeObject(
        rootOid,
        new RunRoot(
                root.maxNodeBytes(),
                root.tick(),
                editor.getTop(),
                root.tables(),
                List.of(),
                List.of())
            .encodeEnvelope());
  }

  private RunMerger createMerger(RunLimits limits) {
    return new RunMerger(createReader(RunReader.Mode.MERGING), limits, commit.format);
  }

  private RunReader createReader(RunReader.Mode mode) {
    return new RunReader(runs, rootOid, previousTid, mode, changes.envelopes, () -> {}, null);
  }
}
