package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The runs and slots that one cursor has not needed yet. For the keys of one term, it opens each
 * only when the cursor reaches its {@link SuffixRange}, and only if it may have the term. From a
 * cold disk it opens several runs at once: their indexes in parallel, and then their blocks.
 */
final class UnopenedSources {
  /** Above the index of any run in its node, and of any slot in its table. */
  private static final int SEQUENCE_BITS = 32;

  private static final int FIRST_COLD_BATCH_SIZE = 4;

  /** The objects of a cursor, and of each of its candidates and opened slots. */
  private static final int CURSOR_BYTES = 1024;

  private static final int SOURCE_BYTES = 96;

  private sealed interface Candidate {
    /** No key of the term has a higher {@linkplain SuffixRange#computeRank rank} in it. */
    long rank();
  }

  private record UnopenedRun(long rank, int level, int index, Run run) implements Candidate {}

  /** The slots of a table that have the term, from {@code link} on to the oldest. */
  private record UnopenedSlots(long rank, int tableIndex, int link) implements Candidate {}

  private final RunReader reader;
  private final List<TableContents> tables;
  private final KeyInterval interval;
  private final boolean descending;

  /** 0 unless all keys of the interval have one term. */
  private final int termLength;

  private final long termHash;
  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(32, (first, second) -> Long.compare(second.rank(), first.rank()));
  private final List<RunSource> openedRuns = new ArrayList<>();
  private int batchSize;
  private int openedSlotCount;

  /** A run without one of these is not read. */
  private SuffixRange neededSuffixes = SuffixRange.ALL;

  UnopenedSources(
      RunReader reader, List<TableContents> tables, KeyInterval interval, boolean descending) {
    this.reader = reader;
    this.tables = tables;
    this.interval = interval;
    this.descending = descending;
    termLength = Terms.findCommonTermLength(interval);
    termHash = Terms.computeHash(interval.lowKey(), 0, termLength);
    batchSize =
        termLength == 0 ? Integer.MAX_VALUE : reader.isBlocking() ? FIRST_COLD_BATCH_SIZE : 1;
  }

  /** Without a term, it adds every slot to {@code merged} at once. */
  void addTables(MergedSource merged, byte @Nullable [] bound) {
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      TableContents table = tables.get(tableIndex);
      if (termLength > 0) {
        addSlots(tableIndex, table.findNewestLink(termHash, reader.getTid()));
        continue;
      }
      List<KeyOperations> slots = table.listSlots(reader.getTid());
      openedSlotCount += slots.size();
      for (int index = 0; index < slots.size(); index++) {
        merged.addSource(
            new SlotSource(slots.get(index), descending),
            computeSlotSequence(tableIndex, index),
            bound);
      }
    }
  }

  long computeHeldBytes() {
    long heldBytes = CURSOR_BYTES + (long) SOURCE_BYTES * (candidates.size() + openedSlotCount);
    for (RunSource run : openedRuns) {
      heldBytes += run.computeHeldBytes();
    }
    return heldBytes;
  }

  void addRuns(BufferNode node) {
    for (int index = 0; index < node.runs().size(); index++) {
      Run run = node.runs().get(index);
      candidates.add(
          new UnopenedRun(run.suffixes().getFirstRank(descending), node.level(), index, run));
    }
  }

  /** Forgets the runs of the nodes up to {@code level}, which the cursor has left. */
  void removeRuns(int level) {
    candidates.removeIf(candidate -> candidate instanceof UnopenedRun run && run.level <= level);
    openedRuns.removeIf(run -> run.exhausted);
  }

  /**
   * Adds to {@code merged}, from {@code bound} on, every source that may have its current key or an
   * earlier one.
   *
   * @param end replaces the current key if {@code merged} has none within it
   */
  void openReachedSources(MergedSource merged, byte @Nullable [] bound, byte @Nullable [] end) {
    for (Candidate first;
        (first = candidates.peek()) != null && first.rank() >= computeCurrentRank(merged, end); ) {
      if (first instanceof UnopenedSlots slots) {
        candidates.remove();
        openSlot(slots, merged, bound);
      } else {
        openRuns(merged, bound);
      }
    }
  }

  /** Closes the runs that have none of {@code suffixes}, and opens no other such run. */
  void restrictRuns(SuffixRange suffixes, MergedSource merged) {
    neededSuffixes = suffixes;
    for (RunSource run : openedRuns) {
      run.exhausted |= !run.suffixes.overlaps(suffixes);
    }
    if (openedRuns.removeIf(run -> run.exhausted)) {
      merged.removeExhaustedSources();
    }
  }

  /** Loads in parallel the blocks that the opened runs need to reach {@code bound}. */
  void prefetchBlocks(byte[] bound) {
    if (reader.isBlocking()) {
      LongArrayList oids = new LongArrayList();
      for (RunSource run : openedRuns) {
        if (!run.exhausted && run.isBefore(bound)) {
          run.collectBlockOid(bound, oids);
        }
      }
      reader.prefetchObjects(oids.toLongArray());
    }
  }

  private long computeCurrentRank(MergedSource merged, byte @Nullable [] end) {
    if (termLength == 0) {
      return Long.MIN_VALUE;
    }
    if (!merged.exhausted && (end == null || merged.isBefore(end))) {
      return computeRank(merged.data, merged.keyOffset, merged.keyLength);
    }
    return computeBoundRank(end, Long.MIN_VALUE);
  }

  /** Returns {@code outsideRank} for a {@code bound} that does not have the term. */
  private long computeBoundRank(byte @Nullable [] bound, long outsideRank) {
    return bound != null
            && termLength > 0
            && bound.length >= termLength
            && Arrays.equals(bound, 0, termLength, interval.lowKey(), 0, termLength)
        ? computeRank(bound, 0, bound.length)
        : outsideRank;
  }

  private long computeRank(byte[] data, int keyOffset, int keyLength) {
    return SuffixRange.computeRank(
        SuffixRange.readSuffix(data, keyOffset, keyLength, termLength), descending);
  }

  private void addSlots(int tableIndex, int link) {
    if (link != TableContents.NO_LINK) {
      long rank = tables.get(tableIndex).getSuffixesThrough(link).getFirstRank(descending);
      candidates.add(new UnopenedSlots(rank, tableIndex, link));
    }
  }

  /** Opens the newest of {@code slots} that does not lie wholly before {@code bound}. */
  private void openSlot(UnopenedSlots slots, MergedSource merged, byte @Nullable [] bound) {
    TableContents table = tables.get(slots.tableIndex);
    long boundRank = computeBoundRank(bound, Long.MAX_VALUE);
    for (int link = slots.link; link != TableContents.NO_LINK; link = table.findOlderLink(link)) {
      if (!table.getSuffixes(link).isBefore(boundRank, descending)) {
        merged.addSource(
            table.openTerm(link, descending),
            computeSlotSequence(slots.tableIndex, TableContents.getSlotIndex(link)),
            bound);
        openedSlotCount++;
        addSlots(slots.tableIndex, table.findOlderLink(link));
        return;
      }
    }
  }

  private void openRuns(MergedSource merged, byte @Nullable [] bound) {
    long boundRank = computeBoundRank(bound, Long.MAX_VALUE);
    List<UnopenedRun> batch = new ArrayList<>();
    while (batch.size() < batchSize && candidates.peek() instanceof UnopenedRun run) {
      SuffixRange suffixes = run.run.suffixes();
      if (!suffixes.isBefore(boundRank, descending) && suffixes.overlaps(neededSuffixes)) {
        batch.add(run);
      }
      candidates.remove();
    }
    if (reader.isBlocking()) {
      batchSize = Math.max(batchSize, 2 * batch.size());
      reader.prefetchObjects(
          batch.stream().mapToLong(unopened -> unopened.run.indexOid()).toArray());
    }
    int firstIndex = openedRuns.size();
    for (UnopenedRun unopened : batch) {
      RunIndex index = reader.readIndex(unopened.run);
      if ((termLength == 0 || index.filter().mayContainTerm(termHash))
          && index.overlaps(interval)) {
        openedRuns.add(new RunSource(reader, index, descending));
        openedRuns.getLast().sharesIndex = reader.isShared(unopened.run);
        openedRuns.getLast().suffixes = unopened.run.suffixes();
        openedRuns.getLast().sequence = computeSequence(unopened.level, unopened.index);
      }
    }
    List<RunSource> addedRuns = openedRuns.subList(firstIndex, openedRuns.size());
    if (addedRuns.size() > 1) {
      LongArrayList oids = new LongArrayList();
      addedRuns.forEach(run -> run.collectBlockOid(bound, oids));
      reader.prefetchObjects(oids.toLongArray());
    }
    addedRuns.forEach(run -> merged.addSource(run, run.sequence, bound));
  }

  private static long computeSlotSequence(int tableIndex, int slotIndex) {
    return computeSequence(BufferNode.MAX_LEVEL + 1L + tableIndex, slotIndex);
  }

  private static long computeSequence(long level, int index) {
    return (level << SEQUENCE_BITS) + index;
  }
}
