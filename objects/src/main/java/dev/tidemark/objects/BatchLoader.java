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
  private static final int TARGET_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final int MIN_BATCH_SIZE = 1;
  private static final int MAX_BATCH_SIZE = 1024;

  private final ObjectSnapshot snapshot;
  private final Class<T> type;
  private final TypeFilter filter;
  private int batchSize = 4;

  BatchLoader(ObjectSnapshot snapshot, Class<T> type, TypeFilter filter) {
    this.type = type;
    this.filter = filter;
    this.snapshot = snapshot;
  }

  /** Returns how many OIDs the next batch should have, from the sizes of the last. */
  int getBatchSize() {
    return batchSize;
  }

  /** Lists the first objects in the range that are no chunks, and nothing only if it has none. */
  static long[] listObjects(ObjectSnapshot snapshot, long firstOid, long endOid) {
    while (true) {
      long[] oids =
          snapshot
              .database
              .getClient()
              .listOids(snapshot.getSnapshotTid(), firstOid, endOid)
              .limit(Limits.MAX_REQUEST_OIDS)
              .toArray();
      long[] objectOids = omitChunks(snapshot.unwrap(), oids);
      if (objectOids.length > 0 || oids.length == 0) {
        return objectOids;
      }
      firstOid = oids[oids.length - 1] + 1;
    }
  }

  /** Returns {@code oids} without the chunks of blobs, which no reader of objects should load. */
  static long[] omitChunks(ReadTransaction transaction, long[] oids) {
    return transaction.describeObjects(oids).stream()
        .filter(object -> object.kind() != ObjectKind.BLOB_CHUNK)
        .mapToLong(ObjectDescription::oid)
        .toArray();
  }

  /** Loads the first of {@code oids}, and the next ones as far as their sizes allow. */
  List<ObjectVersion> loadPrefix(long[] oids) {
    List<ObjectVersion> versions =
        snapshot.readWithoutCacheAdmission(
            () -> snapshot.unwrap().loadVersionPrefix(MAX_BATCH_BYTES, oids));
    long totalBytes = 1;
    for (ObjectVersion version : versions) {
      byte[] data = version.data();
      totalBytes += data == null ? 0 : data.length;
    }
    long fittingCount = (long) TARGET_BATCH_BYTES * versions.size() / totalBytes;
    batchSize = Math.clamp(Math.min(fittingCount, 2L * batchSize), MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    return versions;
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
