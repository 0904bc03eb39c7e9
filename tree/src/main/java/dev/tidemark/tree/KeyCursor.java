package dev.tidemark.tree;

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

  /** Returns the work so far, as a number of leaves read. */
  int getLeafCount();
}
