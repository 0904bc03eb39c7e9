package dev.tidemark.storage.run;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Compression;
import dev.tidemark.tree.KeyOperations;
import java.util.List;

/**
 * One object of a {@link LogTable}: the operations of one commit, or a part of them.
 *
 * <pre>
 * generation:varint  tableBytes:varint  {@link KeyOperations}
 * </pre>
 *
 * @param generation that of the table when the slot was written, or 0. With another than the
 *     table's present one, the slot is unused
 * @param tableBytes the size of the operations of the table's slots up to this one
 */
record Slot(long generation, int tableBytes, KeyOperations operations) {
  static final Slot UNUSED = new Slot(0, 0, KeyOperations.of(List.of()));

  private static final int MAX_BYTES = 1 << 20;

  static Slot decode(PayloadReader payload) {
    long generation = payload.getLong(Long.MAX_VALUE);
    int tableBytes = payload.getInt(Integer.MAX_VALUE / 2);
    PayloadReader.checkCondition(payload.input().remaining() <= MAX_BYTES, "it is too large");
    byte[] data = new byte[payload.input().remaining()];
    payload.input().get(data);
    return new Slot(generation, tableBytes, KeyOperations.wrapBytes(data));
  }

  /** The keys of one member's entries share their suffix, so compression halves their size. */
  byte[] encodeEnvelope(LogTable table, int index, long rootOid) {
    byte[] data = operations.data();
    return Compression.compress(
        new PayloadWriter(PayloadType.SLOT, data.length + 3 * Varints.MAX_BYTES)
            .putVarint(generation)
            .putVarint(tableBytes)
            .putBytes(data, 0, data.length)
            .encodeEnvelope(table.listSlotReferences(index), rootOid));
  }
}
