package dev.tidemark.operations.archive;

import dev.tidemark.base.Varints;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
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
 * memory they are varints, because a {@code long[]} may take eight times the object's size, unless
 * the caller already has that array. Immutable.
 */
@JsonSerialize(using = ReferenceList.Serializer.class)
@JsonDeserialize(using = ReferenceList.Deserializer.class)
public final class ReferenceList {
  private final int count;
  private final Supplier<LongStream> oids;
  private final Supplier<byte[]> varints;

  private ReferenceList(int count, Supplier<LongStream> oids, Supplier<byte[]> varints) {
    this.count = count;
    this.oids = oids;
    this.varints = varints;
  }

  /** Does not copy {@code oids}, which the caller must not modify afterwards. */
  public static ReferenceList wrapOids(long[] oids) {
    Supplier<LongStream> source = () -> LongStream.of(oids);
    return new ReferenceList(oids.length, source, () -> encodeVarints(source));
  }

  /** Every stream of {@code oids} must have the same elements. The result does not retain it. */
  public static ReferenceList encodeOids(Supplier<LongStream> oids) {
    return wrapVarints(Math.toIntExact(oids.get().count()), encodeVarints(oids));
  }

  private static ReferenceList wrapVarints(int count, byte[] varints) {
    return new ReferenceList(
        count,
        () -> {
          ByteBuffer input = ByteBuffer.wrap(varints);
          return LongStream.range(0, count).map(_ -> Varints.get(input));
        },
        () -> varints);
  }

  /**
   * Computes the size in a first pass, because a growing buffer needs up to three times as much.
   */
  private static byte[] encodeVarints(Supplier<LongStream> oids) {
    ByteBuffer varint = ByteBuffer.allocate(Varints.MAX_BYTES);
    long sizeBytes =
        oids.get()
            .map(
                oid -> {
                  Varints.put(varint.clear(), oid);
                  return varint.position();
                })
            .sum();
    byte[] varints = new byte[Math.toIntExact(sizeBytes)];
    ByteBuffer output = ByteBuffer.wrap(varints);
    oids.get().forEachOrdered(oid -> Varints.put(output, oid));
    return varints;
  }

  public int getCount() {
    return count;
  }

  public ByteBuffer viewVarints() {
    return ByteBuffer.wrap(varints.get()).asReadOnlyBuffer();
  }

  public LongStream streamOids() {
    return oids.get();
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
      // The generator would retain the value until its next array.
      generator.writeStartArray(null, list.count);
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
      return wrapVarints(encoder.count, encoder.output.toByteArray());
    }
  }
}
