package dev.tidemark.tree;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Visits the stored keys of an interval in ascending or descending order. It may also visit removed
 * keys, so that a caller can bound its work however many of those follow each other.
 */
public interface KeyCursor {
  /** Returns the next key without moving past it, or null after the last. */
  byte @Nullable [] peekKey();

  /** Returns whether the key that {@link #peekKey} has just returned is a removed one. */
  boolean isPeekedKeyRemoved();

  /** Moves past the key that {@link #peekKey} has just returned, and returns its entry, if any. */
  @Nullable TreeEntry takePeekedEntry();

  /** Moves past the key that {@link #peekKey} has just returned. */
  void skipPeekedEntry();

  /** Drops the keys that precede {@code key} in this cursor's order. */
  void skipTo(byte[] key);

  /** Drops the keys that precede {@code keys} in this cursor's order. */
  default void skipToStart(KeyInterval keys, boolean descending) {
    byte[] start = descending ? keys.highKey() : keys.lowKey();
    if (start != null) {
      skipTo(start);
      if (descending && Arrays.equals(peekKey(), start)) {
        skipPeekedEntry();
      }
    }
  }

  /** Moves past the keys that start with {@code prefix}. Returns false if no key can follow. */
  default boolean skipPrefix(byte[] prefix, boolean descending) {
    KeyInterval unread = KeyInterval.ALL.getRemainder(KeyInterval.ofPrefix(prefix), descending);
    if (unread.isEmpty()) {
      return false;
    }
    skipToStart(unread, descending);
    return true;
  }

  /**
   * Declares that the caller ignores, from now on, the keys whose suffixes are outside {@code
   * suffixes}. The cursor may then omit those keys, or show outdated entries for them.
   *
   * @param prefixTypes the elements that precede a suffix, as {@link EntryField} defines them
   */
  default void restrictSuffixes(String prefixTypes, KeyInterval suffixes) {}

  /** Returns the work so far, as a number of leaves read. */
  int getLeafCount();

  /** Returns the heap that it keeps reachable, without what its {@link QueryMemory} shares. */
  long computeHeldBytes();
}
