package dev.tidemark.storage.segment;

import dev.tidemark.base.ArrayPadding;
import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.Version;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Intact copies of damaged superseded versions, within {@link HeapShare#REPAIRED_HISTORY}. The most
 * recent copy is retained whatever its size, because the load that fetched it reads it from here.
 * Thread-safe.
 */
final class RepairedHistory {
  /** Also bounds the number of versions that a lookup scans. */
  private static final int VERSION_OVERHEAD_BYTES = 4096;

  private record VersionKey(long oid, long startTid) {}

  private final SequencedMap<VersionKey, Version> versions = new LinkedHashMap<>();
  private final long heapBytes;
  private long usedBytes;

  RepairedHistory(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  synchronized void addVersion(Version version) {
    Version replaced = versions.putLast(new VersionKey(version.oid(), version.startTid()), version);
    usedBytes += computeHeapBytes(version) - (replaced == null ? 0 : computeHeapBytes(replaced));
    while (usedBytes > HeapShare.REPAIRED_HISTORY.getBytes(heapBytes) && versions.size() > 1) {
      usedBytes -= computeHeapBytes(versions.sequencedValues().removeFirst());
    }
  }

  synchronized @Nullable Version findVersion(long oid, long snapshotTid) {
    return versions.values().stream()
        .filter(version -> version.oid() == oid)
        .filter(version -> version.startTid() <= snapshotTid && snapshotTid < version.endTid())
        .findAny()
        .orElse(null);
  }

  private long computeHeapBytes(Version version) {
    int length = version.envelope() == null ? 0 : version.envelope().length;
    return VERSION_OVERHEAD_BYTES + ArrayPadding.computeBytes(length, heapBytes) + length;
  }
}
