package dev.tidemark.objects.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded value.
 *
 * @param unknownFields the fields of all records in {@code value} that this code version lacks
 * @param immutable false if a record's constructor substituted a mutable collection
 * @param overheadBytes an estimate of the heap of {@code value}, beyond its encoded size
 * @param sizeBytes the encoded size, or 0 if {@code value} has no CBOR
 * @param formerTypeHashes see {@link ObjectHeader}; empty unless {@code value} is a whole object
 * @param membership null unless {@code value} is a member of an indexed collection
 * @param isUntyped whether a declared type was assumed for a part that was stored without its type
 */
public record Decoded(
    Object value,
    List<RetainedFields> unknownFields,
    boolean immutable,
    long overheadBytes,
    int sizeBytes,
    List<Integer> formerTypeHashes,
    @Nullable Membership membership,
    boolean isUntyped) {
  public Decoded(
      Object value, List<RetainedFields> unknownFields, boolean immutable, long overheadBytes) {
    this(value, unknownFields, immutable, overheadBytes, 0, List.of(), null, false);
  }

  /** Notes that the snapshot {@code snapshotTid} has this value, and returns it. */
  public Decoded recordRead(long snapshotTid) {
    ValueSource source = findSource();
    if (source != null) {
      source.recordRead(snapshotTid);
    }
    return this;
  }

  /** Returns null unless the value has unknown fields. */
  @Nullable ValueSource findSource() {
    return unknownFields.isEmpty() ? null : unknownFields.getFirst().source;
  }
}
