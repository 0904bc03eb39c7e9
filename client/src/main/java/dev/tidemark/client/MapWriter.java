package dev.tidemark.client;

import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;

/**
 * One map in a writing transaction. A write loads nothing: it buffers an operation that the servers
 * apply, and that this transaction's reads see. Two transactions conflict if they write the same
 * key, unless both only add to it. A cursor also sees later writes of the keys that it has not
 * reached.
 */
public interface MapWriter extends MapReader {
  void put(TreeEntry entry);

  /**
   * Counts as a write of {@code key} even if it is absent.
   *
   * @throws IllegalArgumentException if the map has {@code key}, but it is too long for this handle
   */
  void remove(byte[] key);

  /** Adds to the {@linkplain TreeEntry#getCount count} of {@code key}. */
  void add(byte[] key, long delta);

  /**
   * Removes every entry, and conflicts with every concurrent write of the map. To detect a faulty
   * cache, it first reads again from a server what this transaction has read of the map.
   */
  void clear();

  /**
   * Like {@link #clear}, but of a large map the commit removes only a bounded part, so that
   * repeating it empties a map of any size. This transaction's own reads show no stored entry, and
   * its commit is refused if it writes a key of the map afterwards.
   */
  void discard();

  /**
   * Has the servers store this uncached map, which the transaction has created, as sorted runs
   * (M9). Its writes then read nothing from the disk, and each read merges several runs. A commit
   * that gives it a counter or an entry with references is refused.
   */
  void storeAsRuns();

  /** Like {@link #clear}, but the map is unusable afterwards. */
  void delete();

  /** Makes the commit conflict if a key of {@code interval} is written after the snapshot. */
  void checkCurrent(KeyInterval interval);

  /** Returns the number of keys that this transaction writes. */
  int getWriteCount();

  /** Returns the size of this transaction's operations. It may count a repeated put of a key. */
  long getWriteBytes();
}
