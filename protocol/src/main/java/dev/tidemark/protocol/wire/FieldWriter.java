package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.HistoryPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a message, big-endian. {@link FieldReader} is its inverse. */
class FieldWriter {
  /** The destination, which the owner may replace between fields. */
  ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** Appends the contents of an array. Overridden to refer to large arrays instead. */
  void appendArray(byte[] array) {
    buffer.writeBytes(array);
  }

  final FieldWriter putLong(long value) {
    buffer.writeLong(value);
    return this;
  }

  final FieldWriter putInt(int value) {
    buffer.writeInt(value);
    return this;
  }

  final FieldWriter putBoolean(boolean value) {
    buffer.writeBoolean(value);
    return this;
  }

  // The wire enums are documented as append-only.
  @SuppressWarnings("EnumOrdinal")
  final FieldWriter putEnum(Enum<?> value) {
    buffer.writeByte(value.ordinal());
    return this;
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
