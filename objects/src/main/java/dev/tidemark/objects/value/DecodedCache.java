package dev.tidemark.objects.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.base.RepeatFilter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.tree.TreeNode;
import java.util.List;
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
  private volatile long latestGeneration = Long.MIN_VALUE;

  public DecodedCache(long capacityBytes) {
    repeats = new RepeatFilter(capacityBytes / ENTRY_OVERHEAD_BYTES);
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .<Long, Entry>weigher((_, entry) -> entry.weightBytes())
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

  private @Nullable Entry findEntry(long generation, long oid, long startTid) {
    Entry entry = entries.getIfPresent(oid);
    return entry != null && entry.startTid() == startTid && entry.generation() == generation
        ? entry
        : null;
  }
}
