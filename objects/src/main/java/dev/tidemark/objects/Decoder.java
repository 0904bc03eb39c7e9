package dev.tidemark.objects;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** The state of one decoding. It belongs to the calling thread. */
final class Decoder {
  final CBORParser parser;
  private final List<UnknownFields> unknownFields = new ArrayList<>();
  private boolean immutable = true;
  private int valueCount;

  private Decoder(CBORParser parser) {
    this.parser = parser;
  }

  /** Applies {@code reader} to a decoder that is at the first token of {@code data}. */
  static Decoded decode(byte[] data, Function<Decoder, Object> reader) {
    try (CBORParser parser = Cbor.createParser(data)) {
      parser.nextToken();
      Decoder decoder = new Decoder(parser);
      Object value = reader.apply(decoder);
      return new Decoded(
          value, List.copyOf(decoder.unknownFields), decoder.immutable, decoder.valueCount);
    } catch (JacksonException e) {
      throw new SchemaException(e.getOriginalMessage(), e);
    }
  }

  @Nullable Object readNullable(ValueCodec codec) {
    valueCount++;
    return parser.hasToken(JsonToken.VALUE_NULL) ? codec.getEmptyValue() : codec.read(this);
  }

  /** Returns the parser after checking its current token. */
  CBORParser expectToken(JsonToken expected) {
    if (!parser.hasToken(expected)) {
      throw new SchemaException("expected " + expected + ", found " + parser.currentToken());
    }
    return parser;
  }

  /** Advances inside an array, and returns false at its end. */
  boolean advanceToElement() {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  /** Advances to the value of the next field, which must be {@code name}. */
  void advanceToField(String name) {
    if (!name.equals(parser.nextName())) {
      throw new SchemaException("expected the field " + name);
    }
    parser.nextToken();
  }

  String readString() {
    return expectToken(JsonToken.VALUE_STRING).getString();
  }

  byte[] readBytes() {
    return expectToken(JsonToken.VALUE_EMBEDDED_OBJECT).getBinaryValue();
  }

  long readReference() {
    if (parser.getCurrentTag() != Cbor.REFERENCE_TAG) {
      throw new SchemaException("expected a reference, found " + parser.currentToken());
    }
    return expectToken(JsonToken.VALUE_NUMBER_INT).getLongValue();
  }

  /** Returns the CBOR of the value at the current token. */
  Bytes readRawValue() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (CBORGenerator generator = Cbor.createGenerator(output)) {
      Cbor.copyValue(parser, generator, _ -> {});
    }
    return new Bytes(output.toByteArray());
  }

  /** Reads a value from {@code cbor} as if it stood at the current position. */
  @Nullable Object readDeferred(ValueCodec codec, Bytes cbor) {
    Decoded decoded = decode(cbor.array, nested -> Optional.ofNullable(nested.readNullable(codec)));
    unknownFields.addAll(decoded.unknownFields());
    immutable &= decoded.immutable();
    valueCount += decoded.valueCount();
    return ((Optional<?>) decoded.value()).orElse(null);
  }

  void attachUnknownFields(Object instance, Map<String, Bytes> values) {
    UnknownFields fields = new UnknownFields(instance.getClass(), values);
    fields.attachTo(instance);
    unknownFields.add(fields);
  }

  void markMutable() {
    immutable = false;
  }
}
