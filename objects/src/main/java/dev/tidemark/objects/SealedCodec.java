package dev.tidemark.objects;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Stores a value of a sealed interface as its record, with the type name as the first field. */
final class SealedCodec implements ValueCodec {
  private final TypeNames names = new TypeNames();

  SealedCodec(Class<?> type) {
    names.addType(type);
  }

  @Override
  public void write(Encoder encoder, Object value, @Nullable Object previous) {
    encoder.generator.writeStartObject();
    encoder.generator.writeStringProperty(TypeNames.FIELD_NAME, names.getName(value.getClass()));
    RecordCodec.getInstance(value.getClass()).writeFields(encoder, value, previous);
  }

  @Override
  public Object read(Decoder decoder) {
    decoder.expectToken(JsonToken.START_OBJECT);
    decoder.advanceToField(TypeNames.FIELD_NAME);
    return RecordCodec.getInstance(names.getType(decoder.readString())).readFields(decoder);
  }
}
