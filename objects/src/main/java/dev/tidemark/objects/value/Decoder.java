package dev.tidemark.objects.value;

import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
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
public final class Decoder {
  /** The heap of a small object with its reference. A codec adds what its values need beyond it. */
  private static final int VALUE_OVERHEAD_BYTES = 64;

  private static final int UNKNOWN_FIELDS_OVERHEAD_BYTES = 320;
  private static final int UNKNOWN_FIELD_OVERHEAD_BYTES = 96;
  private static final int MAX_LATIN1_CHAR = 0xff;

  public final CBORParser parser;
  private final ValueSource source;
  private final List<RetainedFields> unknownFields = new ArrayList<>();
  private boolean immutable = true;
  private boolean assumesDeclaredTypes;
  private boolean isUntyped;
  private long overheadBytes;
  private List<Integer> formerTypeHashes = List.of();
  private @Nullable Membership membership;

  private Decoder(CBORParser parser, ValueSource source) {
    this.parser = parser;
    this.source = source;
  }

  /** Applies {@code reader} to a decoder that is at the first token of {@code data}. */
  public static Decoded decode(byte[] data, ValueSource source, Function<Decoder, Object> reader) {
    try (CBORParser parser = Cbor.createParser(data)) {
      parser.nextToken();
      Decoder decoder = new Decoder(parser, source);
      Object value = reader.apply(decoder);
      if (!decoder.unknownFields.isEmpty()) {
        source.recordData(data); // The outermost call is the last.
        decoder.overheadBytes += data.length;
      }
      return new Decoded(
          value,
          List.copyOf(decoder.unknownFields),
          decoder.immutable,
          decoder.overheadBytes,
          data.length,
          decoder.formerTypeHashes,
          decoder.membership,
          decoder.isUntyped);
    } catch (JacksonException e) {
      throw new SchemaException(e.getOriginalMessage(), e);
    }
  }

  @Nullable Object readNullable(ValueCodec codec) {
    overheadBytes += VALUE_OVERHEAD_BYTES;
    if (!parser.hasToken(JsonToken.VALUE_NULL)) {
      return codec.read(this);
    }
    if (parser.getCurrentTag() != Cbor.ABSENT_TAG) {
      acceptUntyped("a null, which may stand for an empty collection,");
    }
    return codec.readNull(this);
  }

  /** Counts heap that the current value needs beyond its encoding and one small object. */
  void addOverhead(long byteCount) {
    overheadBytes += byteCount;
  }

  /** See {@code ObjectDatabase.assumeDeclaredTypes}. */
  public void setAssumesDeclaredTypes(boolean isEnabled) {
    assumesDeclaredTypes = isEnabled;
  }

  public boolean assumesDeclaredTypes() {
    return assumesDeclaredTypes;
  }

  /** Throws unless the declared type is assumed for {@code subject}, which has no stored type. */
  public void acceptUntyped(String subject) {
    if (!assumesDeclaredTypes) {
      throw new SchemaException(
          "version 0.1 stored %s without its type. Call ObjectDatabase.migrateTypes once, with the types that wrote it"
              .formatted(subject));
    }
    isUntyped = true;
  }

  /** Returns the parser after checking its current token. */
  public CBORParser expectToken(JsonToken expected) {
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
  public void advanceToField(String name) {
    if (!name.equals(parser.nextName())) {
      throw new SchemaException("expected the field " + name);
    }
    parser.nextToken();
  }

  boolean hasFieldName(String name) {
    return parser.hasToken(JsonToken.PROPERTY_NAME) && name.equals(parser.currentName());
  }

  public String readString() {
    String text = expectToken(JsonToken.VALUE_STRING).getString();
    // One character outside Latin-1 makes the JVM store two bytes for each.
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > MAX_LATIN1_CHAR) {
        overheadBytes += text.length();
        break;
      }
    }
    return text;
  }

  /** Reads an integer that is not a reference. */
  public long readLong() {
    if (parser.getCurrentTag() == Cbor.REFERENCE_TAG) {
      throw new SchemaException("expected a number, found a reference");
    }
    return expectToken(JsonToken.VALUE_NUMBER_INT).getLongValue();
  }

  byte[] readBytes() {
    return expectToken(JsonToken.VALUE_EMBEDDED_OBJECT).getBinaryValue();
  }

  public long readReference() {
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
    return ByteArrays.wrapArray(output.toByteArray());
  }

  /** Applies {@code reader} to {@code cbor} as if that stood at the current position. */
  @Nullable Object readDeferred(Bytes cbor, Function<Decoder, @Nullable Object> reader) {
    Decoded decoded =
        decode(
            ByteArrays.getArray(cbor),
            source,
            nested -> {
              nested.assumesDeclaredTypes = assumesDeclaredTypes;
              return Optional.ofNullable(reader.apply(nested));
            });
    isUntyped |= decoded.isUntyped();
    unknownFields.addAll(decoded.unknownFields());
    immutable &= decoded.immutable();
    overheadBytes += decoded.overheadBytes();
    return ((Optional<?>) decoded.value()).orElse(null);
  }

  void attachUnknownFields(Object instance, Map<String, Bytes> values) {
    overheadBytes +=
        UNKNOWN_FIELDS_OVERHEAD_BYTES + (long) UNKNOWN_FIELD_OVERHEAD_BYTES * values.size();
    unknownFields.add(RetainedFields.attachFields(instance, values, source));
  }

  /** Returns the number of records with unknown fields so far. */
  int countUnknownFields() {
    return unknownFields.size();
  }

  /** Marks {@code parent} if it lacks one of the unknown fields from {@code firstIndex} on. */
  void markDetachedFields(Object parent, int firstIndex) {
    RetainedFields.listDetached(unknownFields.subList(firstIndex, unknownFields.size()), parent)
        .forEach(fields -> fields.markDetachedFrom(parent));
  }

  public void recordHeader(ObjectHeader header) {
    formerTypeHashes = header.formerTypeHashes();
    membership = header.membership();
  }

  void markMutable() {
    immutable = false;
  }
}
