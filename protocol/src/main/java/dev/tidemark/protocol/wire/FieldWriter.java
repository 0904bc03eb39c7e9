package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a message, big-endian. {@link FieldReader} is its inverse. */
class FieldWriter {
  static final int INITIAL_BUFFER_BYTES = 256;

  /** The destination, filled up to its position. The owner may replace it between fields. */
  ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);

  /** Returns the destination, with room for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), Math.addExact(buffer.position(), byteCount));
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }

  /** Appends the contents of an array. Overridden to refer to large arrays instead. */
  void appendArray(byte[] array) {
    reserveBytes(array.length).put(array);
  }

  final FieldWriter putLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  final FieldWriter putInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  final FieldWriter putBoolean(boolean value) {
    return putUnsignedByte(value ? 1 : 0);
  }

  final FieldWriter putUnsignedByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  // The wire enums are documented as append-only.
  @SuppressWarnings("EnumOrdinal")
  final FieldWriter putEnum(Enum<?> value) {
    return putUnsignedByte(value.ordinal());
  }

  /** Writes the length, or -1 for null, and the contents. */
  final FieldWriter putBytes(byte @Nullable [] value) {
    if (value == null) {
      return putInt(-1);
    }
    putInt(value.length).appendArray(value);
    return this;
  }

  final FieldWriter putString(String value) {
    return putBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  final FieldWriter putLongs(long[] values) {
    putInt(values.length);
    for (long value : values) {
      putLong(value);
    }
    return this;
  }

  final FieldWriter putInts(int[] values) {
    putInt(values.length);
    for (int value : values) {
      putInt(value);
    }
    return this;
  }

  final FieldWriter putUuid(UUID value) {
    return putLong(value.getMostSignificantBits()).putLong(value.getLeastSignificantBits());
  }

  final FieldWriter putNullableUuid(@Nullable UUID value) {
    return value == null ? putBoolean(false) : putBoolean(true).putUuid(value);
  }

  final FieldWriter putPosition(HistoryPosition position) {
    return putUuid(position.databaseId()).putUuid(position.epochId()).putLong(position.tid());
  }

  final FieldWriter putCommitId(CommitId id) {
    return putLong(id.baseTid()).putLong(id.clientId()).putLong(id.sequence());
  }
}
