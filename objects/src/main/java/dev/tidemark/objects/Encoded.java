package dev.tidemark.objects;

/** A value's bytes and the OIDs that it refers to. Nobody modifies the arrays. */
record Encoded(byte[] data, long[] referencedOids) {
  static final byte[] NO_DATA = {};
  static final long[] NO_OIDS = {};

  static Encoded ofReference(long oid) {
    return new Encoded(NO_DATA, new long[] {oid});
  }
}
