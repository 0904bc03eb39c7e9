package dev.tidemark.storage.run;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.tree.KeyOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final RunFormat format;
  private final List<BuiltRun> runs = new ArrayList<>();
  private final LongList replacedOids = new LongArrayList();
  private RunBuilder builder;

  RunMerger(RunReader reader, RunLimits limits, RunFormat format) {
    this.format = format;
    this.reader = reader;
    this.limits = limits;
    builder = new RunBuilder(reader.getRootOid(), limits.blockBytes(), format);
  }

  /** Reads all that the next commits on a map need, so that {@code reader} finds any damage. */
  static void readPendingInputs(RunReader reader) {
    RunRoot root = reader.readRoot();
    root.tables().forEach(table -> reader.completeTable(table, new TableContents(table)));
    RunLimits limits = RunLimits.fromNodeBytes(root.maxNodeBytes());
    for (Merge merge : root.merges()) {
      var _ =
          new RunMerger(reader, limits, RunFormat.LEVEL_4)
              .mergeRuns(
                  merge,
                  NodePath.findNode(reader, root.top(), merge.address()).node(),
                  ParallelLoop.SERIAL);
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
            slots.stream().map(slot -> new SlotSource(slot, false)).toList(),
            OperationSource.NO_BYTES),
        null);
    return new Result(runs, replacedOids);
  }

  /** The result does not depend on {@code loop}, which may merge the children's ranges at once. */
  Result mergeRuns(Merge merge, BufferNode node, ParallelLoop loop) {
    List<Run> inputs = node.runs().subList(merge.startIndex(), merge.endIndex());
    List<RunIndex> indexes = prefetchRuns(inputs);
    if (merge.pushesDown()) {
      pushDown(indexes, node, loop);
    } else if (merge.rewritesLeaf()) {
      copyEntries(openRuns(indexes, OperationSource.NO_BYTES), Run.sumRuns(inputs, Run::sizeBytes));
    } else {
      copyOperations(openRuns(indexes, OperationSource.NO_BYTES), null);
    }
    return new Result(runs, replacedOids);
  }

  /** Divides the children among the threads of {@code loop}. */
  private void pushDown(List<RunIndex> indexes, BufferNode node, ParallelLoop loop) {
    List<BufferNode.Child> children = node.children();
    reader.prefetchObjects(children.stream().mapToLong(BufferNode.Child::oid).toArray());
    for (int index = 0; index < children.size(); index++) {
      // Caches the child for the installation, which runs on the apply thread.
      var _ = reader.readChild(node, index);
    }
    RunMerger[] parts = new RunMerger[Math.min(children.size(), loop.maxThreadCount())];
    Arrays.setAll(
        parts,
        _ -> new RunMerger(parts.length == 1 ? reader : reader.copyReader(), limits, format));
    loop.forEachIndex(
        parts.length,
        part ->
            parts[part].copyToChildren(
                indexes,
                children,
                children.size() * part / parts.length,
                children.size() * (part + 1) / parts.length));
    for (RunMerger part : parts) {
      runs.addAll(part.runs);
    }
  }

  /** Makes one run for each child in {@code [startIndex, endIndex)} that gets an operation. */
  private void copyToChildren(
      List<RunIndex> indexes, List<BufferNode.Child> children, int startIndex, int endIndex) {
    MergedSource source =
        openRuns(
            indexes,
            startIndex == 0 ? OperationSource.NO_BYTES : children.get(startIndex).lowKey());
    for (int next = startIndex + 1; next <= endIndex; next++) {
      copyOperations(source, next < children.size() ? children.get(next).lowKey() : null);
    }
  }

  /** Loads the objects of {@code inputs}, and records them as replaced. */
  private List<RunIndex> prefetchRuns(List<Run> inputs) {
    reader.prefetchObjects(inputs.stream().mapToLong(Run::indexOid).toArray());
    List<RunIndex> indexes = inputs.stream().map(reader::readIndex).toList();
    indexes.forEach(index -> replacedOids.addElements(replacedOids.size(), index.blockOids()));
    reader.prefetchObjects(replacedOids.toLongArray());
    inputs.forEach(run -> replacedOids.add(run.indexOid()));
    return indexes;
  }

  private MergedSource openRuns(List<RunIndex> indexes, byte[] lowKey) {
    return mergeSources(
        indexes.stream().map(index -> new RunSource(reader, index, false)).toList(), lowKey);
  }

  private static MergedSource mergeSources(List<? extends OperationSource> sources, byte[] lowKey) {
    MergedSource merged = new MergedSource(false);
    for (int index = 0; index < sources.size(); index++) {
      merged.addSource(sources.get(index), index, lowKey);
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
      builder = new RunBuilder(reader.getRootOid(), limits.blockBytes(), format);
    }
  }
}
