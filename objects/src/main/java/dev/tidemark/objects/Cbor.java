package dev.tidemark.objects;

import java.io.ByteArrayOutputStream;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** The CBOR settings that all codecs share. */
final class Cbor {
  /** IANA's "identifier" tag. It marks every OID, so code finds references in unknown fields. */
  static final int REFERENCE_TAG = 39;

  private static final CBORFactory FACTORY =
      CBORFactory.builder()
          .recyclerPool(JsonRecyclerPools.newBoundedPool(256))
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private Cbor() {}

  static CBORParser createParser(byte[] data) {
    return (CBORParser) FACTORY.createParser(ObjectReadContext.empty(), data);
  }

  static CBORGenerator createGenerator(ByteArrayOutputStream output) {
    return (CBORGenerator) FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  /** Copies the value at the parser's current token and reports each reference in it. */
  static void copyValue(CBORParser parser, CBORGenerator generator, LongConsumer references) {
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.VALUE_NUMBER_INT && parser.getCurrentTag() == REFERENCE_TAG) {
        generator.writeTag(REFERENCE_TAG);
        references.accept(parser.getLongValue());
      }
      generator.copyCurrentEventExact(parser);
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
    } while (depth > 0 && parser.nextToken() != null);
  }
}
