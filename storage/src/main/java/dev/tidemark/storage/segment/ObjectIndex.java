package dev.tidemark.storage.segment;

import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.IndexVisitor;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.storage.segment.IndexChunk.Pointer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexPage}s that have entries. Reads take no lock; the write lock guards changes.
 *
 * <p>An object whose current record is a patch has a second entry under the key {@code ~oid}, in a
 * {@link ChainPage}, with the segment in which its chain counts and the address of its base. So a
 * checkpoint covers the chains, and ending one reads nothing. The current version needs no patch
 * before that segment.
 */
final class ObjectIndex {
  private final Map<Long, IndexPage> pages = new ConcurrentHashMap<>();
  private final NavigableSet<Long> pageNumbers = new ConcurrentSkipListSet<>();
  private final IndexFiles files;
  private final Arena arena;
  private volatile long unsavedUpdateCount;

  ObjectIndex(List<IndexPage.State> states, IndexFiles files, Arena arena) {
    this.files = files;
    this.arena = arena;
    for (IndexPage.State state : states) {
      boolean dense = state.entryCount() > IndexPage.SLOT_COUNT / 2;
      pages.put((long) state.number(), createPage(state, dense));
    }
    pageNumbers.addAll(pages.keySet());
  }

  private IndexPage createPage(IndexPage.State state, boolean dense) {
    return state.number() < 0
        ? new ChainPage(state, files, arena)
        : new IndexPage(state, dense, files, arena);
  }

  long estimateMemoryBytes() {
    return pages.values().stream().mapToLong(IndexPage::estimateMemoryBytes).sum();
  }

  /** Returns null if no object near {@code oid} has ever existed. */
  @Nullable IndexPage findPage(long oid) {
    return oid < 0 ? null : findPageOfKey(oid);
  }

  private @Nullable IndexPage findPageOfKey(long key) {
    return pages.get(key >> IndexPage.SLOT_BITS);
  }

  /** Counts the pages that the ascending {@code writes} below {@code endOid} would add. */
  int countMissingPages(List<Write> writes, long endOid) {
    int missingCount = 0;
    long previousNumber = -1;
    for (Write write : writes) {
      long number = write.oid() >> IndexPage.SLOT_BITS;
      if (number != previousNumber && write.oid() < endOid && !pages.containsKey(number)) {
        missingCount++;
      }
      previousNumber = number;
    }
    return missingCount;
  }

  /** Returns the address of the whole record that the current version is, or builds on. */
  long getWholeAddress(long oid) {
    long address = getAddress(oid);
    return RecordAddress.isPatch(address) ? getChainPage(oid).getAddress(~oid) : address;
  }

  /** Returns the ID of the segment in which the current version's chain counts. */
  int getChainSegmentId(long oid) {
    return (int) getChainPage(oid).getTidWord(~oid);
  }

  private IndexPage getChainPage(long oid) {
    return Objects.requireNonNull(findPageOfKey(~oid), "a patch has no chain entry");
  }

  /** A {@code segmentId} of 0 removes the entry. */
  void putChain(long oid, int segmentId, long baseAddress) {
    putEntry(~oid, segmentId, baseAddress);
  }

  /** Returns the objects whose chains count in a segment whose ID {@code filter} accepts. */
  LongArrayList listChains(IntPredicate filter) {
    LongArrayList oids = new LongArrayList();
    for (long number : pageNumbers.headSet(0L)) {
      ChainPage page = (ChainPage) Objects.requireNonNull(pages.get(number));
      page.visitSlots(filter, slot -> oids.add(~((number << IndexPage.SLOT_BITS) + slot)));
    }
    oids.unstableSort(null);
    return oids;
  }

  long getTid(long oid) {
    IndexPage page = findPage(oid);
    return page == null ? 0 : page.getTid(oid);
  }

  long getTidWord(long oid) {
    IndexPage page = findPage(oid);
    return page == null ? 0 : page.getTidWord(oid);
  }

  ObjectKind getKind(long oid) {
    IndexPage page = findPage(oid);
    return page == null ? ObjectKind.PLAIN : page.getKind(oid);
  }

  long getAddress(long oid) {
    IndexPage page = findPage(oid);
    return page == null ? RecordAddress.NONE : page.getAddress(oid);
  }

  /** Returns the lowest {@code maxCount} OIDs in {@code [firstOid, endOid)} that have an entry. */
  long[] listOids(long firstOid, long endOid, int maxCount) {
    LongArrayList oids = new LongArrayList();
    for (long number : pageNumbers.tailSet(firstOid >>> IndexPage.SLOT_BITS)) {
      long pageFirstOid = number << IndexPage.SLOT_BITS;
      if (pageFirstOid >= endOid || oids.size() == maxCount) {
        break;
      }
      IndexPage page = Objects.requireNonNull(pages.get(number));
      long pageEndOid = Math.min(endOid, pageFirstOid + IndexPage.SLOT_COUNT);
      for (long oid = page.findNextOid(Math.max(firstOid, pageFirstOid), pageEndOid);
          oid < pageEndOid && oids.size() < maxCount;
          oid = page.findNextOid(oid + 1, pageEndOid)) {
        oids.add(oid);
      }
    }
    return oids.toLongArray();
  }

  /** Implements {@link StoreReader#visitIndexPage}. */
  long visitPage(long firstOid, IndexVisitor visitor) {
    Long number = pageNumbers.ceiling(firstOid >>> IndexPage.SLOT_BITS);
    if (number == null) {
      return StoreReader.END_OF_INDEX;
    }
    IndexPage page = Objects.requireNonNull(pages.get(number));
    long endOid = (number + 1) << IndexPage.SLOT_BITS;
    for (long oid = page.findNextOid(Math.max(firstOid, endOid - IndexPage.SLOT_COUNT), endOid);
        oid < endOid;
        oid = page.findNextOid(oid + 1, endOid)) {
      long tid = page.getTid(oid);
      if (tid > 0) {
        long address = page.getAddress(oid);
        IndexPage chainPage = RecordAddress.isPatch(address) ? findPageOfKey(~oid) : null;
        long wholeAddress = chainPage == null ? address : chainPage.getAddress(~oid);
        visitor.visitObject(
            oid, tid, page.getKind(oid), RecordAddress.getRoundedBytes(wholeAddress));
      }
    }
    return endOid;
  }

  /** Passes every OID that has an entry to {@code visitor}, in ascending order. */
  void visitOids(LongConsumer visitor) {
    long[] oids = listOids(0, Long.MAX_VALUE, IndexPage.SLOT_COUNT);
    while (oids.length > 0) {
      Arrays.stream(oids).forEach(visitor);
      oids = listOids(oids[oids.length - 1] + 1, Long.MAX_VALUE, IndexPage.SLOT_COUNT);
    }
  }

  void putEntry(long oid, long tid, long address) {
    IndexPage page = findPageOfKey(oid);
    if (page == null) {
      IndexPage previous = findPage(oid - IndexPage.SLOT_COUNT);
      boolean dense = previous != null && previous.getEntryCount() > IndexPage.SLOT_COUNT / 2;
      int number = (int) (oid >> IndexPage.SLOT_BITS);
      page = createPage(new IndexPage.State(number, 0, 0, Pointer.NONE), dense);
      pages.put((long) number, page);
      pageNumbers.add((long) number);
    }
    putEntry(page, oid, tid, address);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The write lock admits one writer.
  void putEntry(IndexPage page, long oid, long tid, long address) {
    if (page.putEntry(oid, tid, address)) {
      unsavedUpdateCount++;
    }
  }

  long getUnsavedUpdateCount() {
    return unsavedUpdateCount;
  }

  IndexPage getPage(int number) {
    return Objects.requireNonNull(pages.get((long) number));
  }

  Collection<IndexPage> getPages() {
    return pages.values();
  }

  /** Calls {@link IndexPage#takeChanges} for every page. */
  List<Supplier<IndexPage.Delta>> takeChanges() {
    unsavedUpdateCount = 0;
    return pages.values().stream().map(IndexPage::takeChanges).toList();
  }

  /** Returns every page's changes since they were last taken. */
  List<IndexPage.Delta> takeDeltas() {
    return takeChanges().stream().map(Supplier::get).toList();
  }
}
