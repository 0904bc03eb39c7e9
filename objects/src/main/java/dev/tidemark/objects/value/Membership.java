package dev.tidemark.objects.value;

import tools.jackson.core.JsonToken;

/**
 * The part of an {@link ObjectHeader} that names the collection of a member, so that every writer
 * finds its indexes. Whether the object is a member is decided by its kind in the store; see {@code
 * CollectionVersion.hasMember}.
 *
 * <pre>
 * [collectionReference]
 * </pre>
 */
public record Membership(long collectionOid) {
  /** Reads the array that starts at the current token. */
  static Membership readMembership(Decoder decoder) {
    decoder.expectToken(JsonToken.START_ARRAY).nextToken();
    Membership membership = new Membership(decoder.readReference());
    // Releases 0.2 and 0.3 appended a checksum for each index.
    while (decoder.advanceToElement()) {
      decoder.expectToken(JsonToken.VALUE_NUMBER_INT);
    }
    return membership;
  }

  void writeMembership(Encoder encoder) {
    encoder.generator.writeStartArray(this, 1);
    encoder.writeReference(collectionOid);
    encoder.generator.writeEndArray();
  }
}
