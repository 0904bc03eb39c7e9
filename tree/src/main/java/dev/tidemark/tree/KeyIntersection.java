package dev.tidemark.tree;

import java.util.Arrays;

/**
 * Selects each key {@code prefix + suffix} of a map that also has the key {@code otherPrefix +
 * suffix}. In a word index the prefixes are two words, and a suffix names a document.
 */
public record KeyIntersection(byte[] prefix, byte[] otherPrefix) {
  /** Returns the keys of {@link #prefix} whose suffixes are in {@code suffixes}. */
  public KeyInterval getKeys(KeyInterval suffixes) {
    return suffixes.prependPrefix(prefix);
  }

  KeyInterval getOtherKeys(KeyInterval suffixes) {
    return suffixes.prependPrefix(otherPrefix);
  }

  /** Returns {@code key}, which starts with {@link #prefix}, with the other prefix instead. */
  byte[] toOtherKey(byte[] key) {
    return concatenate(otherPrefix, key, prefix.length);
  }

  /** The inverse of {@link #toOtherKey}. */
  byte[] toKey(byte[] otherKey) {
    return concatenate(prefix, otherKey, otherPrefix.length);
  }

  /** Returns {@code head}, followed by {@code tail} from {@code tailOffset}. */
  static byte[] concatenate(byte[] head, byte[] tail, int tailOffset) {
    if (tail.length < tailOffset) {
      throw new MalformedTreeException("a node's keys are out of order");
    }
    byte[] key = Arrays.copyOf(head, head.length + tail.length - tailOffset);
    System.arraycopy(tail, tailOffset, key, head.length, tail.length - tailOffset);
    return key;
  }
}
