package dev.tidemark.objects.value;

import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.objects.SchemaException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The object or map entry that one value was decoded from. Thread-safe. */
public final class ValueSource {
  /** The OID of the object or of the map's root. */
  final long oid;

  /** The latest snapshot that returned the value. Transactions share a decoded object. */
  private final AtomicLong lastReadTid = new AtomicLong();

  private volatile long checksum;

  private final Function<ReadTransaction, @Nullable Decoded> reader;

  public ValueSource(long oid, Function<ReadTransaction, @Nullable Decoded> reader) {
    this.oid = oid;
    this.reader = reader;
  }

  /** Notes the encoded value, which has unknown fields. */
  void recordData(byte[] data) {
    CRC32C crc = new CRC32C();
    crc.update(data);
    checksum = crc.getValue();
  }

  /** Returns whether {@code snapshot} has the recorded data at this source. */
  public boolean isUnchanged(ReadTransaction snapshot) {
    try {
      Decoded value = reader.apply(snapshot);
      ValueSource current = value == null ? null : value.findSource();
      return current != null && current.checksum == checksum;
    } catch (ObjectNotFoundException | SchemaException _) {
      return false;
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
