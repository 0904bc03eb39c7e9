package dev.tidemark.storage.run;

import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the writes of run maps, in TID order on the apply thread. It starts each merge in the
 * background, and installs it at a later commit that the log alone determines. If the merge has not
 * finished by then, apply waits, and so the admission of commits slows the writers (F2).
 */
public final class RunEvaluator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunEvaluator.class);

  /** A state takes a few KiB without its merges. */
  private static final int MAX_STATE_COUNT = 1024;

  private final RunStore runs;
  private final boolean skipsDamage;

  /** The least recently written first. */
  private final Long2ObjectLinkedOpenHashMap<RunMapState> statesByRoot =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The format of the started merges. */
  private RunFormat taskFormat = RunFormat.LEVEL_3;

  /**
   * With {@code skipsDamage}, a merge of unreadable objects is dropped, and so is a write that
   * needs one. That changes the result, so it is only for a forced recovery.
   */
  public RunEvaluator(RunStore runs, boolean skipsDamage) {
    this.runs = runs;
    this.skipsDamage = skipsDamage;
  }

  /** Returns whether {@code write}, which follows {@code previousTid}, is one of a run map. */
  public boolean isRunWrite(long rootOid, MapWrite write, long previousTid) {
    return write.action().isCreate()
        ? write.action() == MapWrite.Action.CREATE_RUN_MAP
        : statesByRoot.containsKey(rootOid) || runs.isRunMapAt(rootOid, previousTid);
  }

  /** Evaluates one write of {@code commit}. */
  public RunChanges applyWrite(RunCommit commit, long rootOid, MapWrite write) {
    if (commit.format != taskFormat) {
      // A merge's result has the format of the commit that installs it, as after a restart.
      statesByRoot.values().forEach(RunMapState::cancelTasks);
      taskFormat = commit.format;
    }
    commit.buffer.addReservedHeap(write.operations().data().length);
    RunChanges changes = new RunChanges(commit, rootOid);
    RunMapUpdate update = new RunMapUpdate(runs, rootOid, commit, changes, skipsDamage);
    RunMapState state = statesByRoot.getAndMoveToLast(rootOid);
    long previousTick = state == null ? -1 : state.root.tick();
    if (write.action() != MapWrite.Action.UPDATE) {
      forgetMap(rootOid);
      state = update.resetMap(write);
    }
    if (state == null && write.operations().getCount() > 0) {
      state = readState(update, rootOid);
    }
    if (state == null) {
      return changes;
    }
    update.appendOperations(state, write.operations());
    if (state.root.tick() != previousTick || write.action() != MapWrite.Action.UPDATE) {
      statesByRoot.put(rootOid, state);
      runs.setActive(rootOid, true);
      evictStates();
    }
    return changes;
  }

  /** Returns the input of the started flushes and merges of all maps. */
  long sumTaskBytes() {
    return statesByRoot.values().stream().mapToLong(state -> state.taskBytes).sum();
  }

  /** Drops the state of {@code oid}, which a commit replaces or deletes as a plain object. */
  public void forgetMap(long oid) {
    RunMapState state = statesByRoot.remove(oid);
    if (state != null) {
      state.cancelTasks();
      runs.setActive(oid, false);
    }
  }

  private @Nullable RunMapState readState(RunMapUpdate update, long rootOid) {
    try {
      return update.resumeMap();
    } catch (DamagedRecordException | MalformedTreeException damage) {
      if (!skipsDamage) {
        throw damage;
      }
      LOGGER.warn("A write of map {} is lost with its object: {}", rootOid, damage.getMessage());
      return null;
    }
  }

  /** The results of idle maps' merges would otherwise stay until their next commits. */
  private void evictStates() {
    while (statesByRoot.size() > MAX_STATE_COUNT) {
      forgetMap(statesByRoot.firstLongKey());
    }
    List<RunMapState> otherStates = new ArrayList<>(statesByRoot.values());
    otherStates.removeLast();
    long taskBytes = 0;
    for (RunMapState state : otherStates.reversed()) {
      taskBytes += state.taskBytes;
      if (taskBytes > runs.getCapacityBytes()) {
        state.cancelTasks();
      }
    }
  }
}
