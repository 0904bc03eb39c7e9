package dev.tidemark.tree;

import org.jspecify.annotations.Nullable;

/** Reads entries in ascending or descending key order. */
public interface EntryCursor {
  /** Returns null after the last entry. */
  @Nullable TreeEntry readNext();
}
