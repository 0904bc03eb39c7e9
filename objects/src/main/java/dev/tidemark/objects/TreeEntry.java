package dev.tidemark.objects;

import java.util.Arrays;

/**
 * One entry of a tree node. Nobody modifies the arrays.
 *
 * @param value the value's CBOR; empty in a set, in an inner node, and if the value is a reference
 * @param referencedOids the references in the value and then those in the key, or the child's OID
 */
record TreeEntry(byte[] key, byte[] value, long[] referencedOids) {
  /** Upper bounds on CBOR's framing of an entry and of a reference. */
  private static final int FRAMING_BYTES = 7;

  private static final int REFERENCE_BYTES = 11;

  static TreeEntry ofChild(byte[] lowKey, long childOid) {
    return new TreeEntry(lowKey, Encoded.NO_DATA, new long[] {childOid});
  }

  static TreeEntry of(Encoded key, Encoded value) {
    long[] valueOids = value.referencedOids();
    long[] keyOids = key.referencedOids();
    long[] oids = Arrays.copyOf(valueOids, valueOids.length + keyOids.length);
    System.arraycopy(keyOids, 0, oids, valueOids.length, keyOids.length);
    return new TreeEntry(key.data(), value.data(), oids);
  }

  long getChildOid() {
    return referencedOids[0];
  }

  /** Returns an upper bound on the stored size. */
  int getSizeBytes() {
    return FRAMING_BYTES + key.length + value.length + REFERENCE_BYTES * referencedOids.length;
  }
}
