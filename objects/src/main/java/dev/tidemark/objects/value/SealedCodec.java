package dev.tidemark.objects.value;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.schema.TypeNames;
import tools.jackson.core.JsonToken;

/** Stores a value of a sealed interface as its record, with the type name as the first field. */
final class SealedCodec implements ValueCodec {
  private final TypeNames names = new TypeNames();

  SealedCodec(Class<?> type) {
    names.addType(type);
  }

  @Override
  public void write(Encoder encoder, Object value) {
    encoder.generator.writeStartObject();
    encoder.generator.writeStringProperty(TypeIdentity.NAME_FIELD, names.getName(value.getClass()));
    RecordCodec.getInstance(value.getClass()).writeFields(encoder, value, true);
  }

  /** A value that was declared as the record itself starts with its type ID instead. */
  @Override
  public Object read(Decoder decoder) {
    String firstField = decoder.expectToken(JsonToken.START_OBJECT).nextName();
    decoder.parser.nextToken();
    Class<?> type =
        switch (firstField) {
          case TypeIdentity.NAME_FIELD -> names.getType(decoder.readString());
          case TypeIdentity.ID_FIELD -> names.getTypeById(decoder.readLong());
          case null, default ->
              throw new SchemaException(
                  "the stored record does not name its type. Declare it as that record type");
        };
    return RecordCodec.getInstance(type).readFields(decoder, true);
  }
}
