package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the runs that a flush or a merge installs. The result depends only on objects that do
 * not change meanwhile, so any thread may compute it, at any time, and again after a restart.
 */
final class RunMerger {
  /** The new runs in key order, and the objects that they replace. */
  record Result(List<BuiltRun> runs, LongList replacedOids) {}

  private final RunReader reader;
  private final RunLimits limits;
  private final List<BuiltRun> runs = new ArrayList<>();
  private final LongList replacedOids = new LongArrayList();
  private RunBuilder builder;

  RunMerger(RunReader reader, RunLimits limits) {
    this.reader = reader;
    this.limits = limits;
    builder = new RunBuilder(reader.getRootOid(), limits.blockBytes());
  }

  /** Reads all that the next commits on a map need, so that {@code reader} finds any damage. */
  static void readPendingInputs(RunReader reader) {
    RunRoot root = reader.readRoot();
    root.tables().forEach(table -> reader.completeTable(table, new TableContents(table)));
    RunLimits limits = RunLimits.fromNodeBytes(root.maxNodeBytes());
    for (Merge merge : root.merges()) {
      var _ =
          new RunMerger(reader, limits)
              .mergeRuns(merge, NodePath.findNode(reader, root.top(), merge.address()).node());
    }
  }

  /** {@code cached} holds the first slots of the sealed {@code table}, or is null. */
  Result flushTable(LogTable table, @Nullable TableContents cached) {
    List<KeyOperations> slots =
        cached == null ? new ArrayList<>() : cached.listSlots(Long.MAX_VALUE);
    long[] missingOids = table.listOids(slots.size(), table.sealedCount());
    reader.prefetchObjects(missingOids);
    for (long oid : missingOids) {
      slots.add(reader.readSlot(oid).operations());
    }
    return mergeSlots(slots);
  }

  /** Makes one run of {@code slots}, which are the oldest first, or none if they are empty. */
  Result mergeSlots(List<KeyOperations> slots) {
    copyOperations(
        mergeSources(
            slots.stream().<OperationSource>map(slot -> new SlotSource(slot, false)).toList()),
        null);
    return new Result(runs, replacedOids);
  }

  Result mergeRuns(Merge merge, BufferNode node) {
    List<Run> inputs = node.runs().subList(merge.startIndex(), merge.endIndex());
    MergedSource source = openRuns(inputs);
    if (merge.pushesDown()) {
      List<BufferNode.Child> children = node.children();
      reader.prefetchObjects(children.stream().mapToLong(BufferNode.Child::oid).toArray());
      for (int index = 0; index < children.size(); index++) {
        // Caches the child for the installation, which runs on the apply thread.
        var _ = reader.readChild(node, index);
        copyOperations(
            source, index + 1 < children.size() ? children.get(index + 1).lowKey() : null);
      }
    } else if (merge.rewritesLeaf()) {
      copyEntries(source, Run.sumRuns(inputs, Run::sizeBytes));
    } else {
      copyOperations(source, null);
    }
    return new Result(runs, replacedOids);
  }

  private MergedSource openRuns(List<Run> inputs) {
    List<OperationSource> sources = new ArrayList<>();
    reader.prefetchObjects(inputs.stream().mapToLong(Run::indexOid).toArray());
    for (Run run : inputs) {
      RunIndex index = reader.readIndex(run);
      replacedOids.addElements(replacedOids.size(), index.blockOids());
      sources.add(new RunSource(reader, index, false));
    }
    reader.prefetchObjects(replacedOids.toLongArray());
    inputs.forEach(run -> replacedOids.add(run.indexOid()));
    return mergeSources(sources);
  }

  private static MergedSource mergeSources(List<OperationSource> sources) {
    MergedSource merged = new MergedSource(false);
    for (int index = 0; index < sources.size(); index++) {
      merged.addSource(sources.get(index), index, OperationSource.NO_BYTES);
    }
    return merged;
  }

  /** Makes one run of the operations below {@code highKey}. */
  private void copyOperations(MergedSource source, byte @Nullable [] highKey) {
    while (!source.exhausted && (highKey == null || source.isBefore(highKey))) {
      builder.addOperation(source);
      source.advance();
    }
    finishRun();
  }

  /** Drops the removals, and makes one run for each leaf into which the entries are split. */
  private void copyEntries(MergedSource source, long inputBytes) {
    long leafCount = Math.max(1, Math.ceilDiv(inputBytes, 3L * limits.bufferBytes() / 4));
    long leafBytes = inputBytes / leafCount;
    for (; !source.exhausted; source.advance()) {
      if (!source.isRemoval()) {
        builder.addOperation(source);
        if (builder.getSizeBytes() >= leafBytes && runs.size() + 1 < leafCount) {
          finishRun();
        }
      }
    }
    finishRun();
  }

  private void finishRun() {
    if (!builder.isEmpty()) {
      runs.add(builder.buildRun());
      builder = new RunBuilder(reader.getRootOid(), limits.blockBytes());
    }
  }
}
