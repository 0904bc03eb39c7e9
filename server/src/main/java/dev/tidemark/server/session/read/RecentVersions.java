package dev.tidemark.server.session.read;

import dev.tidemark.base.RepeatFilter;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the versions that fetches read repeatedly. A hit saves a system call, a
 * checksum and the expansion that finds the references (journal/publishing-cpu.md). Thread-safe.
 *
 * <p>It needs no invalidation: an entry serves only while the store's index has its TID.
 */
public final class RecentVersions {
  private static final int CAPACITY_BYTES_PER_SLOT = 1 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final int MAX_ENTRY_BYTES = 16 << 10;
  private static final int MAX_SLOT_COUNT = 1 << 20;

  /** An open version, with the result of {@link Compression#findValidReferences}. */
  public record Entry(Version version, long[] referencedOids, int sizeBytes) {}

  private final StoreReader store;
  private final long capacityBytes;
  private final AtomicReferenceArray<@Nullable Entry> slots;
  private final RepeatFilter repeats;
  private final AtomicLong sizeBytes = new AtomicLong();
  private final AtomicInteger evictionIndex = new AtomicInteger();

  public RecentVersions(StoreReader store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
    slots =
        new AtomicReferenceArray<>(
            Math.clamp(capacityBytes / CAPACITY_BYTES_PER_SLOT, 1, MAX_SLOT_COUNT));
    repeats = new RepeatFilter(slots.length());
  }

  /** Returns the version of {@code oid} at {@code snapshotTid} if it is here and still current. */
  public @Nullable Entry findEntry(long oid, long snapshotTid) {
    Entry entry = slots.getAcquire(getSlotIndex(oid));
    return entry != null
            && entry.version.oid() == oid
            && entry.version.startTid() <= snapshotTid
            && entry.version.startTid() == store.getCurrentTid(oid)
        ? entry
        : null;
  }

  /** Adds a version from the store if it is small and open, and was offered recently. */
  public void offerVersion(Version version) {
    byte[] envelope = version.envelope();
    if (envelope == null
        || version.endTid() != Version.OPEN
        || Compression.getExpandedBytes(envelope) > MAX_ENTRY_BYTES
        || !repeats.recordRead(version.oid(), version.startTid())) {
      return;
    }
    long[] oids = Compression.findValidReferences(envelope);
    int entryBytes = ENTRY_OVERHEAD_BYTES + envelope.length + Long.BYTES * oids.length;
    replaceEntry(getSlotIndex(version.oid()), new Entry(version, oids, entryBytes));
    while (sizeBytes.get() > capacityBytes) {
      replaceEntry(Math.floorMod(evictionIndex.getAndIncrement(), slots.length()), null);
    }
  }

  private void replaceEntry(int index, @Nullable Entry entry) {
    Entry previous = slots.getAndSet(index, entry);
    sizeBytes.addAndGet(
        (entry == null ? 0L : entry.sizeBytes) - (previous == null ? 0 : previous.sizeBytes));
  }

  private int getSlotIndex(long oid) {
    return Math.floorMod((int) HashCommon.mix(oid), slots.length());
  }
}
