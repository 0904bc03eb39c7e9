package dev.tidemark.client.read;

import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest versions that were fetched ahead for one snapshot. The cache may decline them, and a
 * scan bypasses it, so the transaction keeps them until it reads them. The oldest are dropped
 * first.
 */
public final class FetchedVersions {
  private static final int MAX_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private final Long2ObjectLinkedOpenHashMap<Version> versions =
      new Long2ObjectLinkedOpenHashMap<>(4);
  private final LongSet unreadOids = new LongOpenHashSet(4);
  private long sizeBytes;

  /** No open range here reflects an invalidation above this. */
  public final long firstWatermark;

  public FetchedVersions(long firstWatermark) {
    this.firstWatermark = firstWatermark;
  }

  public void addVersions(List<Version> added) {
    for (Version version : added) {
      if (versions.putIfAbsent(version.oid(), version) == null) {
        sizeBytes += getSizeBytes(version);
        unreadOids.add(version.oid());
      }
    }
    while (sizeBytes > MAX_BYTES) {
      unreadOids.remove(versions.firstLongKey());
      sizeBytes -= getSizeBytes(versions.removeFirst());
    }
  }

  /** Returns whether this is the first read of a fetched version, which counts as a miss. */
  public boolean markRead(long oid) {
    return unreadOids.remove(oid);
  }

  public @Nullable Version findVersion(long oid) {
    return versions.get(oid);
  }

  private static int getSizeBytes(Version version) {
    byte[] envelope = version.envelope();
    return ENTRY_OVERHEAD_BYTES + (envelope == null ? 0 : envelope.length);
  }
}
