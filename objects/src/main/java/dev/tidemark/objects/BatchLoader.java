package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import java.util.List;
import java.util.Optional;

/**
 * Loads objects for batch work, past both caches and one bounded request at a time, so that live
 * traffic keeps its cache entries and its share of the connection. One thread uses it at a time.
 */
final class BatchLoader {
  private static final int TARGET_BATCH_BYTES = 1 << 20;
  private static final int MIN_BATCH_SIZE = 4;
  private static final int MAX_BATCH_SIZE = 1024;

  private final ObjectSnapshot snapshot;
  private int batchSize = MIN_BATCH_SIZE;

  BatchLoader(ObjectSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns how many OIDs the next batch should have, from the sizes of the last. */
  int getBatchSize() {
    return batchSize;
  }

  List<ObjectVersion> loadVersions(long[] oids) {
    snapshot.unwrap().setCacheAdmission(false);
    List<ObjectVersion> versions;
    try {
      versions = snapshot.unwrap().loadVersions(oids);
    } finally {
      snapshot.unwrap().setCacheAdmission(true);
    }
    long totalBytes = 1;
    for (ObjectVersion version : versions) {
      byte[] data = version.data();
      totalBytes += data == null ? 0 : data.length;
    }
    long fittingCount = (long) TARGET_BATCH_BYTES * oids.length / totalBytes;
    batchSize = Math.clamp(Math.min(fittingCount, 2L * batchSize), MIN_BATCH_SIZE, MAX_BATCH_SIZE);
    return versions;
  }

  /** Returns the object, or empty if it is absent or not a {@code type}. */
  <T> Optional<T> decode(ObjectVersion version, Class<T> type) {
    byte[] data = version.data();
    ObjectCodec codec = snapshot.database.codec;
    return data != null && codec.isInstance(data, type)
        ? Optional.of(type.cast(codec.decodeObject(version.oid(), data).value()))
        : Optional.empty();
  }
}
