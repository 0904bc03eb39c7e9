package dev.tidemark.objects.codec;

/** A value's bytes and the OIDs that it refers to. Nobody modifies the arrays. */
public record Encoded(byte[] data, long[] referencedOids) {
  public static final byte[] NO_DATA = {};
  public static final long[] NO_OIDS = {};

  public static Encoded ofReference(long oid) {
    return new Encoded(NO_DATA, new long[] {oid});
  }
}
