package dev.tidemark.objects.codec;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** The CBOR settings that all codecs share. */
public final class Cbor {
  /** IANA's "identifier" tag. It marks every OID, so code finds references in unknown fields. */
  public static final int REFERENCE_TAG = 39;

  /** IANA's "absent value" tag. Version 0.1 wrote null without it, also for an empty collection. */
  public static final int ABSENT_TAG = 31;

  /** The classes of stored values that no codec confuses. */
  public enum Kind {
    NULL,
    BOOLEAN,
    INTEGER,
    FLOAT,
    TEXT,
    BYTES,
    REFERENCE,
    ARRAY,
    MAP
  }

  private static final int MIN_BULK_TEXT_CHARS = 128;

  /** The parser keeps a buffer for the longest piece that it has read. */
  private static final int MAX_BULK_TEXT_CHARS = 16 << 10;

  private static final CBORFactory FACTORY =
      CBORFactory.builder()
          // Names are compared as bytes, so a symbol table per parser only costs time.
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(new StripedBufferPool())
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private Cbor() {}

  public static CBORParser createParser(byte[] data) {
    return (CBORParser) FACTORY.createParser(ObjectReadContext.empty(), data);
  }

  public static CBORGenerator createGenerator(ByteArrayOutputStream output) {
    return (CBORGenerator) FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  /**
   * Writes a text of medium length in one piece. Jackson would encode each character in a loop, and
   * divide the text into chunks, which its parser then decodes several times more slowly.
   */
  public static void writeText(CBORGenerator generator, String text) {
    if (text.length() >= MIN_BULK_TEXT_CHARS && text.length() <= MAX_BULK_TEXT_CHARS) {
      byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
      // The JDK replaces an unpaired surrogate, which the generator refuses.
      if (new String(utf8, StandardCharsets.UTF_8).equals(text)) {
        generator.writeUTF8String(utf8, 0, utf8.length);
        return;
      }
    }
    generator.writeString(text);
  }

  public static Kind getKind(byte[] cbor) {
    try (CBORParser parser = createParser(cbor)) {
      return switch (parser.nextToken()) {
        case VALUE_TRUE, VALUE_FALSE -> Kind.BOOLEAN;
        case VALUE_NUMBER_INT ->
            parser.getCurrentTag() == REFERENCE_TAG ? Kind.REFERENCE : Kind.INTEGER;
        case VALUE_NUMBER_FLOAT -> Kind.FLOAT;
        case VALUE_STRING -> Kind.TEXT;
        case VALUE_EMBEDDED_OBJECT -> Kind.BYTES;
        case START_ARRAY -> Kind.ARRAY;
        case START_OBJECT -> Kind.MAP;
        default -> Kind.NULL;
      };
    }
  }

  /** Copies the value at the parser's current token and reports each reference in it. */
  public static void copyValue(
      CBORParser parser, CBORGenerator generator, LongConsumer references) {
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.VALUE_NUMBER_INT && parser.getCurrentTag() == REFERENCE_TAG) {
        generator.writeTag(REFERENCE_TAG);
        references.accept(parser.getLongValue());
      } else if (token == JsonToken.VALUE_NULL && parser.getCurrentTag() == ABSENT_TAG) {
        generator.writeTag(ABSENT_TAG);
      }
      if (token == JsonToken.VALUE_EMBEDDED_OBJECT) {
        generator.writeBinary(parser.getBinaryValue());
      } else {
        generator.copyCurrentEventExact(parser);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
    } while (depth > 0 && parser.nextToken() != null);
  }
}
