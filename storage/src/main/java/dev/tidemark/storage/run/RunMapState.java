package dev.tidemark.storage.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What apply keeps of one run map between commits. All of it can be read or computed again. */
final class RunMapState {
  RunRoot root;

  /** The used slots of the newest table, and the size of their operations. */
  int slotCount;

  int tableBytes;

  /** The started flushes and merges, by their {@link LogTable} or {@link Merge}. */
  final Map<Object, MergeTask> tasks = new HashMap<>();

  /** The {@link #tableBytes} of the tables that this process has sealed, until they are flushed. */
  final Map<LogTable, Integer> sealedBytesByTable = new HashMap<>();

  /** The input of {@link #tasks}, which bounds their results. */
  long taskBytes;

  List<LogTable> lastFlushedTables = List.of();

  RunMapState(RunRoot root) {
    this.root = root;
  }

  /** Finds the end of the newest table by a binary search. */
  static RunMapState readState(RunReader reader) {
    RunMapState state = new RunMapState(reader.readRoot());
    LogTable table = state.root.tables().getLast();
    for (int endIndex = table.capacity(); state.slotCount < endIndex; ) {
      int middle = (state.slotCount + endIndex) >>> 1;
      Slot slot = reader.readSlot(table.firstOid() + middle);
      if (slot.generation() == table.generation()) {
        state.slotCount = middle + 1;
        state.tableBytes = slot.tableBytes();
      } else {
        endIndex = middle;
      }
    }
    return state;
  }

  void cancelTasks() {
    tasks.values().forEach(MergeTask::cancel);
    tasks.clear();
    taskBytes = 0;
  }
}
