package dev.tidemark.storage.run;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.StoreReader;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded objects and tables of all run maps, within one budget, evicted by CLOCK. Every entry
 * is a fact that needs no invalidation. Thread-safe; readers take no lock.
 */
final class RunCache {
  private static final int ENTRY_BYTES = 256;

  /**
   * An OID has one entry for its newest known version and one for an older one, so that readers of
   * an old snapshot do not displace what all others need. So has a table for its generations.
   */
  private enum Role {
    OPEN_VERSION,
    CLOSED_VERSION,
    NEWEST_TABLE,
    OLDER_TABLE;

    @SuppressWarnings("EnumOrdinal") // It only keeps the keys apart.
    long computeKey(long oid) {
      return oid + ((long) ordinal() << 56);
    }
  }

  private static final class Entry {
    final long key;
    final long startTid;
    final long endTid;
    final Object value;

    /** Guarded by the cache. */
    long sizeBytes;

    /** A lost update only changes the order of eviction. */
    boolean referenced;

    Entry(long key, long startTid, long endTid, Object value, long sizeBytes) {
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
  private final Map<Long, Entry> entriesByKey = new ConcurrentHashMap<>();
  private final SequencedSet<Entry> evictionOrder = new LinkedHashSet<>();
  private long sizeBytes;

  RunCache(StoreReader store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the decoded version of {@code oid} at {@code tid}, which the store has applied. */
  @Nullable Object findObject(long oid, long tid) {
    Entry open = entriesByKey.get(Role.OPEN_VERSION.computeKey(oid));
    if (open != null && open.startTid <= tid && store.getCurrentTid(oid) == open.startTid) {
      return open.useValue();
    }
    Entry closed = entriesByKey.get(Role.CLOSED_VERSION.computeKey(oid));
    return closed != null && closed.startTid <= tid && tid < closed.endTid
        ? closed.useValue()
        : null;
  }

  synchronized void addObject(Version version, Object decoded, int decodedBytes) {
    Role role = version.endTid() == Version.OPEN ? Role.OPEN_VERSION : Role.CLOSED_VERSION;
    addEntry(
        new Entry(
            role.computeKey(version.oid()),
            version.startTid(),
            version.endTid(),
            decoded,
            decodedBytes));
  }

  @Nullable TableContents findTable(LogTable table) {
    Entry entry = findTableEntry(table);
    return entry == null ? null : (TableContents) entry.useValue();
  }

  /** Returns the shared contents of {@code table}, which are empty if it had none. */
  TableContents getOrAddTable(LogTable table) {
    TableContents contents = findTable(table);
    return contents != null ? contents : addTable(table);
  }

  /** Accounts for the slots that were appended to the contents of {@code table}. */
  synchronized void updateTableSize(LogTable table) {
    Entry entry = findTableEntry(table);
    if (entry != null) {
      long newBytes = ENTRY_BYTES + ((TableContents) entry.value).getSizeBytes();
      sizeBytes += newBytes - entry.sizeBytes;
      entry.sizeBytes = newBytes;
      evictEntries();
    }
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  private synchronized TableContents addTable(LogTable table) {
    TableContents contents = findTable(table);
    if (contents != null) {
      return contents;
    }
    contents = new TableContents(table);
    Entry newest = entriesByKey.get(Role.NEWEST_TABLE.computeKey(table.firstOid()));
    if (newest != null && newest.startTid > table.generation()) {
      addTableEntry(Role.OLDER_TABLE, table.firstOid(), table.generation(), contents);
      return contents;
    }
    addTableEntry(Role.NEWEST_TABLE, table.firstOid(), table.generation(), contents);
    if (newest != null) {
      // Snapshots from just before the flush still read it.
      addTableEntry(
          Role.OLDER_TABLE, table.firstOid(), newest.startTid, (TableContents) newest.value);
    }
    return contents;
  }

  private void addTableEntry(Role role, long firstOid, long generation, TableContents contents) {
    addEntry(
        new Entry(
            role.computeKey(firstOid),
            generation,
            generation + 1,
            contents,
            contents.getSizeBytes()));
  }

  private @Nullable Entry findTableEntry(LogTable table) {
    Entry entry = entriesByKey.get(Role.NEWEST_TABLE.computeKey(table.firstOid()));
    if (entry == null || entry.startTid != table.generation()) {
      entry = entriesByKey.get(Role.OLDER_TABLE.computeKey(table.firstOid()));
    }
    return entry != null && entry.startTid == table.generation() ? entry : null;
  }

  private void addEntry(Entry entry) {
    Entry replaced = entriesByKey.put(entry.key, entry);
    if (replaced != null) {
      evictionOrder.remove(replaced);
      sizeBytes -= replaced.sizeBytes;
    }
    evictionOrder.addLast(entry);
    sizeBytes += entry.sizeBytes;
    evictEntries();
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
