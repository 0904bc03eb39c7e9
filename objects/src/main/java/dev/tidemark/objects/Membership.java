package dev.tidemark.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import tools.jackson.core.JsonToken;

/**
 * The part of an {@link ObjectHeader} that makes an object a member of an indexed collection, so
 * that every writer of the object finds its indexes.
 *
 * <pre>
 * [collectionReference, indexId, checksum, indexId, checksum, ...]
 * </pre>
 *
 * @param marks one for each index that holds the object's entries. An index that is being built
 *     lacks one until its build or a writer reaches the object
 */
record Membership(long collectionOid, List<Mark> marks) {
  /** The {@linkplain MemberEntries#getChecksum checksum} of the member's entries in one index. */
  record Mark(int indexId, int checksum) {}

  /** Reads the array that starts at the current token. */
  static Membership readMembership(Decoder decoder) {
    decoder.expectToken(JsonToken.START_ARRAY).nextToken();
    long collectionOid = decoder.readReference();
    List<Mark> marks = new ArrayList<>();
    while (decoder.advanceToElement()) {
      marks.add(new Mark(decoder.parser.getIntValue(), decoder.parser.nextIntValue(0)));
    }
    return new Membership(collectionOid, marks);
  }

  void writeMembership(Encoder encoder) {
    encoder.generator.writeStartArray(this, 1 + 2 * marks.size());
    encoder.writeReference(collectionOid);
    for (Mark mark : marks) {
      encoder.generator.writeNumber(mark.indexId());
      encoder.generator.writeNumber(mark.checksum());
    }
    encoder.generator.writeEndArray();
  }

  OptionalInt findChecksum(int indexId) {
    for (Mark mark : marks) {
      if (mark.indexId() == indexId) {
        return OptionalInt.of(mark.checksum());
      }
    }
    return OptionalInt.empty();
  }
}
