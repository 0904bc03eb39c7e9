package dev.tidemark.storage.run;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.StoreReader;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The decoded objects and tables of all run maps, within one budget, evicted by CLOCK. Every entry
 * is a fact that needs no invalidation. Thread-safe; readers take no lock.
 */
final class RunCache {
  private static final int ENTRY_BYTES = 256;

  /**
   * An OID has one entry for an open version and one for a superseded one, so that readers of an
   * old snapshot do not displace what all others need.
   */
  private record ObjectKey(long oid, boolean isOpen) {}

  /** The contents of a table that is not {@code isOwned} must be validated at each use. */
  private record TableKey(long firstOid, int capacity, long generation, boolean isOwned) {
    TableKey(LogTable table, boolean isOwned) {
      this(table.firstOid(), table.capacity(), table.generation(), isOwned);
    }
  }

  private static final class Entry {
    final Object key;
    final long startTid;
    final long endTid;
    final Object value;

    /** Guarded by the cache. */
    long sizeBytes;

    /** A lost update only changes the order of eviction. */
    boolean referenced;

    Entry(Object key, long startTid, long endTid, Object value, long sizeBytes) {
      this.key = key;
      this.startTid = startTid;
      this.endTid = endTid;
      this.value = value;
      this.sizeBytes = ENTRY_BYTES + sizeBytes;
    }

    Object useValue() {
      if (!referenced) {
        referenced = true;
      }
      return value;
    }
  }

  private final StoreReader store;
  private final long capacityBytes;
  private final Map<Object, Entry> entriesByKey = new ConcurrentHashMap<>();
  private final SequencedSet<Entry> evictionOrder = new LinkedHashSet<>();
  private long sizeBytes;

  RunCache(StoreReader store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the decoded version of {@code oid} at {@code tid}, which the store has applied. */
  @Nullable Object findObject(long oid, long tid) {
    Entry open = entriesByKey.get(new ObjectKey(oid, true));
    if (open != null && open.startTid <= tid && store.getCurrentTid(oid) == open.startTid) {
      return open.useValue();
    }
    Entry closed = entriesByKey.get(new ObjectKey(oid, false));
    return closed != null && closed.startTid <= tid && tid < closed.endTid
        ? closed.useValue()
        : null;
  }

  void addObject(Version version, Object decoded, int decodedBytes) {

    addEntry(
        new Entry(
            new ObjectKey(version.oid(), version.endTid() == Version.OPEN),
            version.startTid(),
            version.endTid(),
            decoded,
            decodedBytes));
  }

  @Nullable TableContents findTable(LogTable table) {
    Entry entry = entriesByKey.get(new TableKey(table, true));
    return entry == null ? null : (TableContents) entry.useValue();
  }

  /** Returns the shared contents of {@code table}, which are empty if it had none. */
  TableContents getOrAddTable(LogTable table) {
    TableContents contents = findTable(table);
    return contents != null ? contents : addTable(table);
  }

  /**
   * Returns the contents at {@code tid} of a table that an import wrote. Until its handover any
   * slot may change, so nothing is appended to contents once they are shared.
   */
  TableContents getImportedTable(LogTable table, long tid, Consumer<TableContents> loader) {
    TableKey key = new TableKey(table, false);
    Entry entry = entriesByKey.get(key);
    if (entry != null
        && entry.useValue() instanceof TableContents cached
        && cached.isCurrentAt(tid, table, store)) {
      return cached;
    }
    TableContents contents = new TableContents(table);
    loader.accept(contents);
    addEntry(new Entry(key, 0, 0, contents, contents.getSizeBytes()));
    return contents;
  }

  /** Accounts for the slots that were appended to the contents of {@code table}. */
  synchronized void updateTableSize(LogTable table) {
    Entry entry = entriesByKey.get(new TableKey(table, true));
    if (entry != null) {
      long newBytes = ENTRY_BYTES + ((TableContents) entry.value).getSizeBytes();
      sizeBytes += newBytes - entry.sizeBytes;
      entry.sizeBytes = newBytes;
      evictEntries();
    }
  }

  synchronized void removeTable(LogTable table) {
    unlinkEntry(entriesByKey.remove(new TableKey(table, true)));
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  private synchronized TableContents addTable(LogTable table) {
    TableContents contents = findTable(table);
    if (contents == null) {
      contents = new TableContents(table);
      addEntry(new Entry(new TableKey(table, true), 0, 0, contents, contents.getSizeBytes()));
    }
    return contents;
  }

  private synchronized void addEntry(Entry entry) {
    unlinkEntry(entriesByKey.put(entry.key, entry));
    evictionOrder.addLast(entry);
    sizeBytes += entry.sizeBytes;
    evictEntries();
  }

  private void unlinkEntry(@Nullable Entry entry) {
    if (entry != null) {
      evictionOrder.remove(entry);
      sizeBytes -= entry.sizeBytes;
    }
  }

  private void evictEntries() {
    // Readers keep setting the flags, so the number of second chances is bounded.
    for (int chanceCount = evictionOrder.size(); sizeBytes > capacityBytes; ) {
      Entry entry = evictionOrder.removeFirst();
      if (entry.referenced && chanceCount-- > 0) {
        entry.referenced = false;
        evictionOrder.addLast(entry);
      } else {
        entriesByKey.remove(entry.key);
        sizeBytes -= entry.sizeBytes;
      }
    }
  }
}
