package dev.tidemark.client;

import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.PrefixSet;
import dev.tidemark.tree.TreeChecker;
import dev.tidemark.tree.TreeEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One map in one transaction, valid while that is open. Calls copy the arrays of their arguments,
 * and the caller owns those of a returned entry.
 *
 * <p>A lookup, or a cursor as far as its {@link FetchHint}, takes one round trip if it misses.
 */
public interface MapReader {
  /** Keys of {@code map}, which belongs to the same transaction. */
  record Term(MapReader map, PrefixSet prefixes) {}

  /** Returns the entry of {@code key}, or null. */
  @Nullable TreeEntry findEntry(byte[] key);

  /** Also fetches the entry's objects; see {@link FetchHint#referenceDepth}. */
  @Nullable TreeEntry findEntry(byte[] key, int referenceDepth);

  /** Returns a lazy cursor over the entries of {@code interval}. */
  EntryCursor openCursor(KeyInterval interval, boolean descending);

  /** Also tells the cursor what to fetch with its first round trip. */
  EntryCursor openCursor(KeyInterval interval, boolean descending, FetchHint hint);

  /**
   * Returns a lazy cursor over each entry {@code prefix + suffix} for which the map also has the
   * key {@code otherPrefix + suffix}. A server evaluates that for an uncached map.
   */
  EntryCursor openIntersection(
      byte[] prefix, byte[] otherPrefix, KeyInterval suffixes, boolean descending, FetchHint hint);

  /**
   * Returns a lazy cursor with one entry for each of {@code suffixes} that follows one of {@code
   * prefixes}, and also a prefix of each of {@code filters}. It is the entry of the lowest prefix,
   * and entries are in the order of their suffixes. A server evaluates that, with the operations
   * that the transaction has now.
   *
   * @param filters at most 31
   */
  EntryCursor openSelection(
      PrefixSet prefixes,
      List<Term> filters,
      KeyInterval suffixes,
      boolean descending,
      FetchHint hint);

  /**
   * Returns a lazy cursor over the first entry in {@code keys} of each of {@code prefixes}. A
   * server evaluates that, with the operations that the transaction has now.
   */
  EntryCursor openFirstEntries(
      PrefixSet prefixes, KeyInterval keys, boolean descending, FetchHint hint);

  /**
   * Prepares the lookups of all {@code keys}, with one round trip per tree level, or one for every
   * few hundred keys of an uncached map.
   */
  void loadPaths(List<byte[]> keys);

  /**
   * Checks the stored tree, and passes each of its nodes to {@code visitor}. Nodes are shared with
   * the {@link NodeCache}, and must not be modified.
   *
   * @throws TidemarkException naming the first invalid node, or the root of a map of sorted runs
   */
  void checkStructure(TreeChecker.Visitor visitor);

  /** Returns whether the handle's object is a node in the snapshot, rather than a plain object. */
  boolean isStored();

  /** Returns whether this transaction creates the map. */
  boolean isCreatedHere();

  /** Returns the number of node and page reads so far, repetitions included. */
  int getReadCount();
}
