package dev.tidemark.objects;

import java.util.List;

/**
 * A decoded value.
 *
 * @param unknownFields the fields of all records in {@code value} that this code version lacks
 * @param immutable false if a record's constructor substituted a mutable collection
 * @param valueCount the number of values inside {@code value}, to estimate its heap use
 * @param formerTypeHashes see {@link ObjectHeader}; empty unless {@code value} is a whole object
 */
record Decoded(
    Object value,
    List<UnknownFields> unknownFields,
    boolean immutable,
    int valueCount,
    List<Integer> formerTypeHashes) {
  Decoded(Object value, List<UnknownFields> unknownFields, boolean immutable, int valueCount) {
    this(value, unknownFields, immutable, valueCount, List.of());
  }
}
