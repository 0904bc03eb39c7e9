package dev.tidemark.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lays a transaction's operations over the stored matches of a {@link KeyIntersection} (M3). A
 * suffix that the transaction wrote under either prefix is decided by looking up both of its keys.
 */
public final class IntersectionOverlay implements EntryCursor {
  private final MapChanges changes;
  private final EntryCursor storedMatches;
  private final Function<byte[], @Nullable TreeEntry> storedEntries;
  private final KeyIntersection intersection;
  private final KeyInterval suffixes;
  private final boolean descending;
  private byte @Nullable [] lastSuffix;
  private @Nullable TreeEntry nextStored;
  private boolean finished;

  /** {@code storedMatches} are those of the same {@code suffixes}, in the same order. */
  public IntersectionOverlay(
      MapChanges changes,
      EntryCursor storedMatches,
      Function<byte[], @Nullable TreeEntry> storedEntries,
      KeyIntersection intersection,
      KeyInterval suffixes,
      boolean descending) {
    this.changes = changes;
    this.storedMatches = storedMatches;
    this.storedEntries = storedEntries;
    this.intersection = intersection;
    this.suffixes = suffixes;
    this.descending = descending;
    changes.trackReadIntervals(this::addReadIntervals);
  }

  @Override
  public @Nullable TreeEntry readNext() {
    while (!finished) {
      TreeEntry stored =
          !changes.showsStoredEntries()
              ? null
              : nextStored != null ? nextStored : storedMatches.readNext();
      byte[] writtenKey = findNextWrittenKey();
      byte[] key = selectFirst(writtenKey, stored == null ? null : stored.key());
      if (key == null) {
        finished = true;
        break;
      }
      // A lookup can throw, so the cursor advances only after it.
      nextStored = stored;
      TreeEntry entry = Arrays.equals(writtenKey, key) ? findWrittenMatch(key) : stored;
      lastSuffix = Arrays.copyOfRange(key, intersection.prefix().length, key.length);
      if (stored != null && Arrays.equals(stored.key(), key)) {
        nextStored = null;
      }
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  private @Nullable TreeEntry findWrittenMatch(byte[] key) {
    TreeEntry entry = changes.findEntry(key, storedEntries);
    return entry != null && changes.findEntry(intersection.toOtherKey(key), storedEntries) != null
        ? entry
        : null;
  }

  /** Returns the key, under the first prefix, of the next suffix that has an operation. */
  private byte @Nullable [] findNextWrittenKey() {
    if (changes.getOperationCount() == 0) {
      return null;
    }
    KeyInterval unread =
        lastSuffix == null ? suffixes : suffixes.getRemainder(lastSuffix, descending);
    byte[] otherKey = changes.findFirstWrittenKey(intersection.getOtherKeys(unread), descending);
    return selectFirst(
        changes.findFirstWrittenKey(intersection.getKeys(unread), descending),
        otherKey == null ? null : intersection.toKey(otherKey));
  }

  private byte @Nullable [] selectFirst(byte @Nullable [] left, byte @Nullable [] right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return (Arrays.compareUnsigned(left, right) < 0) == descending ? right : left;
  }

  /** A write under either prefix can add or remove a match. */
  private void addReadIntervals(List<KeyInterval> intervals) {
    KeyInterval read =
        finished
            ? suffixes
            : lastSuffix == null ? null : suffixes.getPartThrough(lastSuffix, descending);
    if (read != null) {
      intervals.add(intersection.getKeys(read));
      intervals.add(intersection.getOtherKeys(read));
    }
  }
}
