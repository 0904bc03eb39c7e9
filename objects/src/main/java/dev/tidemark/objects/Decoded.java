package dev.tidemark.objects;

import java.util.List;

/**
 * A decoded value.
 *
 * @param unknownFields the fields of all records in {@code value} that this code version lacks
 * @param immutable false if a record's constructor substituted a mutable collection
 * @param valueCount the number of values inside {@code value}, to estimate its heap use
 */
record Decoded(
    Object value, List<UnknownFields> unknownFields, boolean immutable, int valueCount) {}
