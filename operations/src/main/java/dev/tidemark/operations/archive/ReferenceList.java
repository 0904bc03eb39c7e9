package dev.tidemark.operations.archive;

import dev.tidemark.protocol.Varints;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.std.StdDeserializer;

/**
 * The OIDs that an {@link ArchivedObject} refers to. A file has them as an array of integers. In
 * memory they are varints, because a {@code long[]} may take eight times the object's size.
 * Immutable.
 */
@JsonSerialize(using = ReferenceList.Serializer.class)
@JsonDeserialize(using = ReferenceList.Deserializer.class)
public final class ReferenceList {
  private final int count;
  private final byte[] varints;

  private ReferenceList(Encoder encoder) {
    this.count = encoder.count;
    this.varints = encoder.output.toByteArray();
  }

  public static ReferenceList encodeOids(LongStream oids) {
    Encoder encoder = new Encoder();
    oids.forEachOrdered(encoder::addOid);
    return new ReferenceList(encoder);
  }

  public int getCount() {
    return count;
  }

  public ByteBuffer viewVarints() {
    return ByteBuffer.wrap(varints).asReadOnlyBuffer();
  }

  public LongStream streamOids() {
    ByteBuffer input = viewVarints();
    return LongStream.range(0, count).map(_ -> Varints.get(input));
  }

  private static final class Encoder {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final ByteBuffer varint = ByteBuffer.allocate(Varints.MAX_BYTES);
    private int count;

    void addOid(long oid) {
      Varints.put(varint.clear(), oid);
      output.write(varint.array(), varint.arrayOffset(), varint.position());
      count++;
    }
  }

  static final class Serializer extends ValueSerializer<ReferenceList> {
    @Override
    public void serialize(
        ReferenceList list, JsonGenerator generator, SerializationContext context) {
      generator.writeStartArray(list, list.count);
      list.streamOids().forEachOrdered(generator::writeNumber);
      generator.writeEndArray();
    }
  }

  static final class Deserializer extends StdDeserializer<ReferenceList> {
    Deserializer() {
      super(ReferenceList.class);
    }

    @Override
    public ReferenceList deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.isExpectedStartArrayToken()) {
        return (ReferenceList) context.handleUnexpectedToken(ReferenceList.class, parser);
      }
      Encoder encoder = new Encoder();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        encoder.addOid(_parseLongPrimitive(parser, context));
      }
      return new ReferenceList(encoder);
    }
  }
}
