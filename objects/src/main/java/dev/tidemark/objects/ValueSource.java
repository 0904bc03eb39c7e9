package dev.tidemark.objects;

import java.util.concurrent.atomic.AtomicLong;

/** The object or map entry that one value was decoded from. Thread-safe. */
final class ValueSource {
  /** An object's OID, or the OID of a map's root with an entry's key. */
  record Location(long oid, Bytes key) {}

  final Location location;

  /** The latest snapshot that returned the value. Transactions share a decoded object. */
  private final AtomicLong lastReadTid = new AtomicLong();

  ValueSource(long oid) {
    this(oid, Encoded.NO_DATA);
  }

  ValueSource(long rootOid, byte[] key) {
    location = new Location(rootOid, new Bytes(key));
  }

  void recordRead(long snapshotTid) {
    if (isOlderThan(snapshotTid)) {
      lastReadTid.accumulateAndGet(snapshotTid, Math::max);
    }
  }

  /** Returns whether the location may hold a later value in the snapshot {@code snapshotTid}. */
  boolean isOlderThan(long snapshotTid) {
    return lastReadTid.get() < snapshotTid;
  }
}
