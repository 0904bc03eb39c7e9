package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.HistoryPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields with which any message may end. A receiver skips those that it does not know,
 * so adding one needs no new protocol version.
 *
 * <pre>
 * (tag:1  length:4  value) ...     up to the end of the message
 * </pre>
 */
final class TaggedFields {
  /** The wire carries the ordinal: append only. */
  enum Tag {
    PRODUCT_VERSION,
    SENDER_INDEX,
    CLAIMED_OID,
    CLIENT_MICROS,
    MAX_FORMAT_LEVEL,
    WRITER,
    OVERDUE,
    SERVER_ADDRESSES,
    GARBAGE_FLAGS,
    REQUIRED_POSITION,
    WRITER_KEY_ID,
    NEEDS_SHORTER_HISTORY,
    HORIZON_TID,
    BACKWARD_STEPS,
    CONTENDED,
    PREFERRED_SERVER,
    LOGGED_LOCKS_ID
  }

  private static final Tag[] TAGS = Tag.values();
  private static final int MAX_VALUE_BYTES = 16 << 10;
  private static final TaggedFields NONE = new TaggedFields(Map.of());

  private final Map<Tag, byte[]> values;

  private TaggedFields(Map<Tag, byte[]> values) {
    this.values = values;
  }

  /** Appends the field unless {@code value} is {@code absentValue}. */
  static void putLong(FieldWriter out, Tag tag, long value, long absentValue) {
    if (value != absentValue) {
      out.putEnum(tag).putInt(Long.BYTES).putLong(value);
    }
  }

  static void putString(FieldWriter out, Tag tag, String value) {
    out.putEnum(tag).putString(value);
  }

  /** Appends the field unless {@code values} is empty. */
  static void putStrings(FieldWriter out, Tag tag, List<String> values) {
    putList(out, tag, values, FieldWriter::putString);
  }

  /** Appends the field unless {@code values} is empty. */
  static <T> void putList(
      FieldWriter out, Tag tag, List<T> values, BiConsumer<FieldWriter, T> encoder) {
    if (!values.isEmpty()) {
      putField(out, tag, field -> values.forEach(value -> encoder.accept(field, value)));
    }
  }

  /** Appends the field unless {@code position} is null. */
  static void putPosition(FieldWriter out, Tag tag, @Nullable HistoryPosition position) {
    if (position != null) {
      putField(out, tag, field -> field.putPosition(position));
    }
  }

  private static void putField(FieldWriter out, Tag tag, Consumer<FieldWriter> encoder) {
    FieldWriter field = new FieldWriter();
    encoder.accept(field);
    out.putEnum(tag).putBytes(Arrays.copyOf(field.buffer.array(), field.buffer.position()));
  }

  /** Reads the rest of the message. */
  static TaggedFields read(FieldReader in) {
    if (in.getRemainingBytes() == 0) {
      return NONE;
    }
    Map<Tag, byte[]> values = new EnumMap<>(Tag.class);
    while (in.getRemainingBytes() > 0) {
      int tag = in.getUnsignedByte();
      byte[] value = in.getBytes(MAX_VALUE_BYTES);
      if (tag < TAGS.length) {
        values.put(TAGS[tag], value);
      }
    }
    return new TaggedFields(values);
  }

  long getLong(Tag tag, long absentValue) {
    byte[] value = values.get(tag);
    return value == null
        ? absentValue
        : new FieldReader(ByteBuffer.wrap(value), value.length).getLong();
  }

  @Nullable HistoryPosition findPosition(Tag tag) {
    byte[] value = values.get(tag);
    return value == null
        ? null
        : new FieldReader(ByteBuffer.wrap(value), value.length).getPosition();
  }

  /** Returns an empty list if the field is absent. */
  List<String> getStrings(Tag tag) {
    return getList(tag, FieldReader::getString);
  }

  /** Returns an empty list if the field is absent. */
  <T> List<T> getList(Tag tag, Function<FieldReader, T> decoder) {
    byte[] value = values.get(tag);
    if (value == null) {
      return List.of();
    }
    FieldReader field = new FieldReader(ByteBuffer.wrap(value), value.length);
    List<T> elements = new ArrayList<>();
    while (field.getRemainingBytes() > 0) {
      elements.add(decoder.apply(field));
    }
    return elements;
  }

  /** Returns an empty string if the field is absent. */
  String getString(Tag tag) {
    byte[] value = values.get(tag);
    return value == null ? "" : FieldReader.decodeString(value);
  }
}
