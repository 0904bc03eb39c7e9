package dev.tidemark.client.core;

import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest versions that were fetched ahead for one snapshot. The cache may decline them, and a
 * scan bypasses it, so the transaction keeps them until it reads them. The oldest are dropped
 * first.
 */
final class FetchedVersions {
  private static final int MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private final Long2ObjectLinkedOpenHashMap<Version> versions =
      new Long2ObjectLinkedOpenHashMap<>(4);
  private long sizeBytes;

  void addVersions(List<Version> added) {
    for (Version version : added) {
      if (versions.putIfAbsent(version.oid(), version) == null) {
        sizeBytes += getSizeBytes(version);
      }
    }
    while (sizeBytes > MAX_BYTES) {
      sizeBytes -= getSizeBytes(versions.removeFirst());
    }
  }

  @Nullable Version findVersion(long oid) {
    return versions.get(oid);
  }

  private static int getSizeBytes(Version version) {
    byte[] envelope = version.envelope();
    return ENTRY_OVERHEAD_BYTES + (envelope == null ? 0 : envelope.length);
  }
}
