package dev.tidemark.objects;

import dev.tidemark.client.ObjectNotFoundException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The object or map entry that one value was decoded from. Thread-safe. */
final class ValueSource {
  /** The OID of the object or of the map's root. */
  final long oid;

  /** The latest snapshot that returned the value. Transactions share a decoded object. */
  private final AtomicLong lastReadTid = new AtomicLong();

  private final Function<ObjectSnapshot, @Nullable Decoded> reader;

  ValueSource(long oid, Function<ObjectSnapshot, @Nullable Decoded> reader) {
    this.oid = oid;
    this.reader = reader;
  }

  /** Returns the source's value in {@code snapshot}, or null if it is absent or unreadable. */
  @Nullable Decoded findValue(ObjectSnapshot snapshot) {
    try {
      return reader.apply(snapshot);
    } catch (ObjectNotFoundException | SchemaException _) {
      return null;
    }
  }

  void recordRead(long snapshotTid) {
    if (isOlderThan(snapshotTid)) {
      lastReadTid.accumulateAndGet(snapshotTid, Math::max);
    }
  }

  /** Returns whether the source may hold a later value in the snapshot {@code snapshotTid}. */
  boolean isOlderThan(long snapshotTid) {
    return lastReadTid.get() < snapshotTid;
  }
}
