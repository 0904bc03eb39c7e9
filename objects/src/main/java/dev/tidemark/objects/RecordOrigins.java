package dev.tidemark.objects;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Identifies the records with {@link UnknownFields} across the writes of one transaction. A record
 * that is decoded from an own write gets the key of the record that it was copied from. One thread
 * uses it at a time.
 */
final class RecordOrigins {
  /** Limits the encoded size of the retained values. A forgotten copy counts as another record. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 512;

  /** With {@code sourceOid}, an equal record of another object or map cancels no removal. */
  record RecordKey(Object value, Map<String, Bytes> unknownValues, long sourceOid) {}

  private final Map<RecordKey, RecordKey> originsByWrittenKey = new HashMap<>();
  private long retainedBytes;

  /** Returns the key of {@code value}, whose {@code fields} must have a source. */
  RecordKey resolveKey(Object value, UnknownFields fields) {
    RecordKey key = new RecordKey(value, fields.values, Objects.requireNonNull(fields.source).oid);
    return originsByWrittenKey.isEmpty() ? key : originsByWrittenKey.getOrDefault(key, key);
  }

  /** Adds the origin of each record of a write of {@code sizeBytes}, by its written key. */
  void addOrigins(Map<RecordKey, RecordKey> origins, int sizeBytes) {
    if (origins.isEmpty()) {
      return;
    }
    if (retainedBytes > MAX_RETAINED_BYTES) {
      originsByWrittenKey.clear();
      retainedBytes = 0;
    }
    originsByWrittenKey.putAll(origins);
    retainedBytes += sizeBytes + (long) origins.size() * RECORD_OVERHEAD_BYTES;
  }
}
