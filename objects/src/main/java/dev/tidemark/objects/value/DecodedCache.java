package dev.tidemark.objects.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.base.RepeatFilter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.tree.TreeNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decoded immutable objects that all transactions of an {@code ObjectDatabase} share. Thread-safe.
 *
 * <p>It needs no invalidation: a transaction asks the client which {@code startTid} its snapshot
 * sees, and uses an entry only for exactly that version. Only an object's latest decoded version is
 * kept, so a frequently changed object does not displace others. A small version enters when it is
 * decoded again: most are read once, and keeping those costs more than decoding the others twice.
 */
public final class DecodedCache implements NodeCache {
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** Beside the decoding of a larger version, its insertion costs nothing. */
  public static final int MAX_FILTERED_BYTES = 32 << 10;

  /**
   * An entry expires after this many ticks without a read. Nothing else removes a version that is
   * deleted, superseded or no longer read until the cache is full, so the heap would grow to the
   * capacity with any working set.
   */
  private static final int IDLE_TICK_COUNT = 60;

  /** The least time between ticks. Only an insertion ticks, so that a hit reads no clock. */
  private static final long TICK_NANOS = 10_000_000_000L;

  public record Entry(
      long generation,
      long oid,
      long startTid,
      Decoded decoded,
      long[] referencedOids,
      int weightBytes) {
    public static Entry create(
        long generation,
        long oid,
        long startTid,
        Decoded decoded,
        long[] referencedOids,
        int encodedBytes) {
      long weightBytes = ENTRY_OVERHEAD_BYTES + encodedBytes + decoded.overheadBytes();
      return new Entry(
          generation,
          oid,
          startTid,
          decoded,
          referencedOids,
          Math.clamp(weightBytes, 0, Integer.MAX_VALUE));
    }
  }

  private final Cache<Long, Entry> entries;
  private final RepeatFilter repeats;
  private final LongSupplier nanoClock;
  private final AtomicLong lastTickNanos;
  private final AtomicLong tickCount = new AtomicLong();
  private volatile long latestGeneration = Long.MIN_VALUE;

  public DecodedCache(long capacityBytes) {
    this(capacityBytes, System::nanoTime);
  }

  public DecodedCache(long capacityBytes, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastTickNanos = new AtomicLong(nanoClock.getAsLong());
    repeats = new RepeatFilter(capacityBytes / ENTRY_OVERHEAD_BYTES);
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .<Long, Entry>weigher((_, entry) -> entry.weightBytes())
            .expireAfterAccess(Duration.ofNanos(IDLE_TICK_COUNT * TICK_NANOS))
            .ticker(() -> tickCount.get() * TICK_NANOS)
            .executor(Runnable::run)
            .build();
  }

  /** Returns no node, so that a reference to one is decoded and refused. */
  public @Nullable Entry find(long generation, long oid, long startTid) {
    Entry entry = findEntry(generation, oid, startTid);
    return entry == null || entry.decoded().value() instanceof TreeNode ? null : entry;
  }

  /** Adds {@code entry} if it is large, or if its version was offered recently. */
  public void offerEntry(Entry entry) {
    if (entry.weightBytes() > MAX_FILTERED_BYTES
        || repeats.recordRead(entry.oid(), entry.startTid())) {
      putEntry(entry);
    }
  }

  private void putEntry(Entry entry) {
    countTickIfDue();
    if (entry.generation() != latestGeneration) {
      // Only frees memory. The generation in each entry keeps a racing put harmless.
      latestGeneration = entry.generation();
      entries.invalidateAll();
    }
    entries
        .asMap()
        .merge(
            entry.oid(),
            entry,
            (present, added) ->
                present.generation() == added.generation() && present.startTid() > added.startTid()
                    ? present
                    : added);
  }

  private void countTickIfDue() {
    long lastNanos = lastTickNanos.get();
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastNanos >= TICK_NANOS && lastTickNanos.compareAndSet(lastNanos, nowNanos)) {
      tickCount.incrementAndGet();
    }
  }

  @Override
  public @Nullable TreeNode findNode(long generation, long oid, long startTid) {
    Entry entry = findEntry(generation, oid, startTid);
    return entry != null && entry.decoded().value() instanceof TreeNode node ? node : null;
  }

  @Override
  public void putNode(long generation, long oid, long startTid, TreeNode node) {
    int sizeBytes = node.getSizeBytes() + Integer.BYTES * node.getEntryCount();
    offerEntry(
        Entry.create(
            generation,
            oid,
            startTid,
            new Decoded(node, List.of(), true, 0),
            AddedReferences.NONE,
            sizeBytes));
  }

  /** Records that {@code oid} is the root of a map at {@code tid}, and so at every later TID. */
  public void recordMap(long generation, long oid, long tid) {
    putEntry(
        Entry.create(
            generation,
            ~oid,
            tid,
            new Decoded(TreeNode.EMPTY, List.of(), true, 0),
            AddedReferences.NONE,
            0));
  }

  public boolean isKnownMap(long generation, long oid, long tid) {
    Entry entry = entries.getIfPresent(~oid);
    return entry != null && entry.generation() == generation && entry.startTid() <= tid;
  }

  /** Returns the number of entries on the heap, with expired ones that are not yet removed. */
  public long getEntryCount() {
    return entries.estimatedSize();
  }

  private @Nullable Entry findEntry(long generation, long oid, long startTid) {
    Entry entry = entries.getIfPresent(oid);
    return entry != null && entry.startTid() == startTid && entry.generation() == generation
        ? entry
        : null;
  }
}
