package dev.tidemark.client.blocking;

import dev.tidemark.client.FetchHint;
import dev.tidemark.tree.DependentReads;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapRead;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dependent reads of a {@link FetchHint} (M11). A server follows them from the entries that it
 * finds. From entries that are local, the client follows them as far as it can, and fetches all
 * that is missing together.
 *
 * @param joinedPlans one for each of {@code dependents.joins()}
 */
record ReadPlan(StoredEntries map, DependentReads dependents, List<ReadPlan> joinedPlans) {
  private static final int MAX_LOCAL_ENTRIES = 4096;

  static ReadPlan create(StoredEntries map, FetchHint hint) {
    List<DependentReads.Join> joins = new ArrayList<>(hint.joins().size());
    List<ReadPlan> joinedPlans = new ArrayList<>(hint.joins().size());
    for (FetchHint.Join join : hint.joins()) {
      if (!(join.map() instanceof SnapshotMapReader reader)
          || !reader.stored.transaction.equals(map.transaction)) {
        throw new IllegalArgumentException("A join needs a map of the same transaction");
      }
      KeyInterval suffixes = join.suffixes().truncateBounds().createCopy();
      if (!suffixes.isEmpty() && reader.showsStoredEntries()) {
        ReadPlan joined = create(reader.stored, join.hint());
        int maxEntries =
            Math.min(StoredEntries.getExpectedCount(join.hint()), MapQuery.MAX_PAGE_ENTRIES);
        joins.add(
            new DependentReads.Join(
                join.prefix(),
                reader.handle.rootOid(),
                new MapQuery.Range(suffixes, join.descending(), maxEntries),
                joined.dependents));
        joinedPlans.add(joined);
      }
    }
    return new ReadPlan(
        map, new DependentReads(hint.referenceDepth(), hint.oidField(), joins), joinedPlans);
  }

  /** Fetches what {@code entries} lead to and the client lacks, in at most one round trip. */
  void preloadDependents(Iterable<TreeEntry> entries) {
    Misses misses = new Misses();
    entries.forEach(entry -> collectMisses(entry, misses));
    map.transaction.preload(misses::getOids, misses.reads);
  }

  private void collectMisses(TreeEntry entry, Misses misses) {
    if (dependents.referenceDepth() > 0) {
      dependents.collectOids(
          entry,
          misses.oidsByDepth.computeIfAbsent(
              dependents.referenceDepth() - 1, _ -> new LongArrayList()));
    }
    for (int index = 0; index < joinedPlans.size() && !misses.isFull(); index++) {
      MapQuery.Range range = dependents.joins().get(index).createQuery(entry);
      ReadPlan joined = joinedPlans.get(index);
      if (range != null) {
        misses.addRead(
            joined.map.readLocally(
                range,
                joined.dependents,
                local -> {
                  misses.localEntryCount++;
                  joined.collectMisses(local, misses);
                }));
      }
    }
  }

  /** The contents of one request. */
  private static final class Misses {
    final Int2ObjectMap<LongList> oidsByDepth = new Int2ObjectArrayMap<>();
    final List<MapRead> reads = new ArrayList<>(0);
    int localEntryCount;
    private int readBytes;

    long[] getOids(int referenceDepth) {
      return oidsByDepth.getOrDefault(referenceDepth, LongList.of()).toLongArray();
    }

    boolean isFull() {
      return reads.size() == MapRead.MAX_COUNT
          || readBytes > MapQuery.MAX_KEY_BYTES
          || localEntryCount > MAX_LOCAL_ENTRIES;
    }

    void addRead(@Nullable MapRead read) {
      if (read != null && !isFull()) {
        reads.add(read);
        readBytes += read.getMaxBytes();
      }
    }
  }
}
