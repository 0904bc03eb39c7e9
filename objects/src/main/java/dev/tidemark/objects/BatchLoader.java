package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.objects.value.TypeFilter;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import java.util.List;
import java.util.Optional;

/**
 * Loads objects for batch work, past both caches and one bounded request at a time, so that live
 * traffic keeps its cache entries and its share of the connection. One thread uses it at a time.
 */
final class BatchLoader<T> {
  static final int BATCH_BYTES = 1 << 20;

  private final ObjectSnapshot snapshot;
  private final Class<T> type;
  private final TypeFilter filter;

  BatchLoader(ObjectSnapshot snapshot, Class<T> type, TypeFilter filter) {
    this.type = type;
    this.filter = filter;
    this.snapshot = snapshot;
  }

  /**
   * Lists the first OIDs in the range that may be typed objects, and nothing only if it has none.
   */
  static long[] listObjects(ObjectSnapshot snapshot, long firstOid, long endOid) {
    while (true) {
      long[] oids =
          snapshot
              .database
              .getClient()
              .listOids(snapshot.getSnapshotTid(), firstOid, endOid)
              .limit(Limits.MAX_REQUEST_OIDS)
              .toArray();
      long[] objectOids = selectTypedOids(snapshot.unwrap(), oids);
      if (objectOids.length > 0 || oids.length == 0) {
        return objectOids;
      }
      firstOid = oids[oids.length - 1] + 1;
    }
  }

  /** Returns those of {@code oids} that {@link #mayBeTyped}. */
  static long[] selectTypedOids(ReadTransaction transaction, long[] oids) {
    return transaction.describeObjects(oids).stream()
        .filter(BatchLoader::mayBeTyped)
        .mapToLong(ObjectDescription::oid)
        .toArray();
  }

  /** Returns false for a blob's chunk and a map's node, which no reader of objects should load. */
  static boolean mayBeTyped(ObjectDescription object) {
    return object.kind().isObject() && object.kind() != ObjectKind.BLOB_CHUNK;
  }

  /** Loads the first of {@code oids}, and the next ones up to about {@link #BATCH_BYTES}. */
  List<ObjectVersion> loadPrefix(long[] oids) {
    return snapshot.readWithoutCacheAdmission(
        () -> snapshot.unwrap().loadVersionPrefix(BATCH_BYTES, oids));
  }

  /**
   * Returns the object, or empty if it is absent or has another type.
   *
   * @throws SchemaException if it may have the selected type, but this code version cannot read it
   */
  Optional<T> decode(ObjectVersion version) {
    byte[] data = version.data();
    return data != null && ObjectCodec.testHeader(version.oid(), data, filter::isSelected)
        ? Optional.of(type.cast(snapshot.database.codec.decodeObject(version.oid(), data).value()))
        : Optional.empty();
  }
}
