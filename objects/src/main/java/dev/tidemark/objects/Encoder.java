package dev.tidemark.objects;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** The state of one encoding. It belongs to the calling thread. */
final class Encoder {
  final CBORGenerator generator;
  private final LongArrayList referencedOids = new LongArrayList();

  /** The replaced value's unknown fields that have not been written yet, with their counts. */
  private final Map<UnknownFields, Integer> pendingFields = new HashMap<>();

  /** The record types with an instance that was written without unknown fields. */
  private final Set<Class<?>> newInstanceTypes = new HashSet<>();

  private Encoder(CBORGenerator generator) {
    this.generator = generator;
  }

  /**
   * Encodes {@code value} as the replacement of {@code previous}, whose unknown fields it keeps.
   *
   * @throws SchemaException if it cannot tell which record those fields belong to
   */
  static Encoded encode(ValueCodec codec, Object value, @Nullable Decoded previous) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    Encoder encoder = new Encoder(Cbor.createGenerator(output));
    Object previousValue = null;
    if (previous != null && !previous.unknownFields().isEmpty()) {
      previousValue = previous.value();
      previous.unknownFields().forEach(item -> encoder.pendingFields.merge(item, 1, Integer::sum));
    }
    try (CBORGenerator _ = encoder.generator) {
      codec.write(encoder, value, previousValue);
    } catch (JacksonException e) {
      throw new SchemaException(
          "Cannot encode " + value.getClass().getName() + ": " + e.getOriginalMessage(), e);
    }
    encoder.checkNoFieldDropped();
    return new Encoded(output.toByteArray(), encoder.referencedOids.toLongArray());
  }

  void writeNullable(ValueCodec codec, @Nullable Object value, @Nullable Object previous) {
    if (value == null) {
      generator.writeNull();
    } else {
      codec.write(this, value, previous);
    }
  }

  void writeReference(long oid) {
    generator.writeTag(Cbor.REFERENCE_TAG);
    generator.writeNumber(oid);
    listReference(oid);
  }

  /** Adds a reference to the envelope's list. */
  void listReference(long oid) {
    referencedOids.add(oid);
  }

  /** Writes the unknown fields of {@code instance} and of the record that it replaces. */
  void writeUnknownFields(Object instance, @Nullable Object previous) {
    UnknownFields own = UnknownFields.find(instance);
    UnknownFields inherited = UnknownFields.find(previous);
    UnknownFields primary = own != null ? own : inherited;
    if (primary == null) {
      if (!pendingFields.isEmpty()) {
        newInstanceTypes.add(instance.getClass());
      }
      return;
    }
    pendingFields.computeIfPresent(primary, (_, count) -> count == 1 ? null : count - 1);
    Map<String, Bytes> values = new LinkedHashMap<>(primary.values());
    if (inherited != null) {
      inherited.values().forEach(values::putIfAbsent);
    }
    values.forEach(
        (name, value) -> {
          generator.writeName(name);
          try (CBORParser parser = Cbor.createParser(value.array)) {
            parser.nextToken();
            Cbor.copyValue(parser, generator, referencedOids::add);
          }
        });
  }

  /**
   * A record with unknown fields that is gone from the value was removed on purpose, unless a new
   * instance of its type appeared, which may be its modified copy.
   */
  private void checkNoFieldDropped() {
    for (UnknownFields fields : pendingFields.keySet()) {
      if (newInstanceTypes.contains(fields.type())) {
        throw new SchemaException(
            "The write could drop the fields %s, which this version of %s lacks: it replaces a record inside a collection. Write with the newer code, or list the fields in @StoredType(removedFields)"
                .formatted(fields.values().keySet(), fields.type().getName()));
      }
    }
  }
}
