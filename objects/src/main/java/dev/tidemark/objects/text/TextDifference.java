package dev.tidemark.objects.text;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of {@link TokenizedText} that an edit removes from a text and adds to it. Only the
 * changed parts are split, and the rest is searched once for their words.
 *
 * <p>No word crosses an ASCII separator. So any alignment of the two texts gives the same result,
 * if each common part ends at such a separator or at the end of both texts. A worse alignment only
 * takes longer.
 */
public record TextDifference(Set<String> removedKeys, Set<String> addedKeys) {
  /** The length of the text after a change that must be equal again. */
  private static final int ANCHOR_CHARS = 12;

  /** Each search may read the whole text, so this keeps the time linear. */
  private static final int MAX_SEARCH_COUNT = 48;

  private static final int BLOCK_CHARS = 64;

  /** Returns null if so much has changed that splitting both texts is faster. */
  static @Nullable TextDifference compute(String previous, String current, boolean hasSearchKeys) {
    Alignment alignment = new Alignment(previous, current);
    alignment.alignTexts();
    if (alignment.removed.length() + alignment.added.length()
        > previous.length() / 2 + BLOCK_CHARS) {
      return null;
    }
    Set<String> removedKeys = collectKeys(alignment.removed, hasSearchKeys);
    Set<String> addedKeys = collectKeys(alignment.added, hasSearchKeys);
    Set<String> changedKeys = new HashSet<>(removedKeys);
    for (String key : addedKeys) {
      if (!changedKeys.add(key)) {
        changedKeys.remove(key);
      }
    }
    new TokenizedText(previous, hasSearchKeys)
        .removeOccurringKeys(changedKeys, alignment.commonBounds);
    removedKeys.retainAll(changedKeys);
    addedKeys.retainAll(changedKeys);
    return new TextDifference(removedKeys, addedKeys);
  }

  private static Set<String> collectKeys(StringBuilder text, boolean hasSearchKeys) {
    Set<String> keys = new HashSet<>();
    new TokenizedText(text.toString(), hasSearchKeys).forEach(keys::add);
    return keys;
  }

  /** Divides two texts into common and changed parts. */
  private static final class Alignment {
    final StringBuilder removed = new StringBuilder();
    final StringBuilder added = new StringBuilder();

    /** The start and the end of each common part, in the previous text. */
    final IntArrayList commonBounds = new IntArrayList();

    private final String previous;
    private final String current;
    private int previousOffset;
    private int currentOffset;
    private int searchCount;

    Alignment(String previous, String current) {
      this.previous = previous;
      this.current = current;
    }

    void alignTexts() {
      do {
        skipCommonPart();
      } while (skipToAnchor());
      skipChangedPart(previous.length(), current.length());
    }

    private void skipCommonPart() {
      int maxLength =
          Math.min(previous.length() - previousOffset, current.length() - currentOffset);
      int length = 0;
      while (previous.regionMatches(
          previousOffset + length, current, currentOffset + length, BLOCK_CHARS)) {
        length += BLOCK_CHARS;
      }
      while (length < maxLength
          && previous.charAt(previousOffset + length) == current.charAt(currentOffset + length)) {
        length++;
      }
      if (previousOffset + length < previous.length()
          || currentOffset + length < current.length()) {
        while (length > 0
            && !TokenizedText.isAsciiSeparator(previous.charAt(previousOffset + length - 1))) {
          length--;
        }
      }
      commonBounds.add(previousOffset);
      previousOffset += length;
      currentOffset += length;
      commonBounds.add(previousOffset);
    }

    /** Skips to a separator after which both texts continue equally, or returns false. */
    private boolean skipToAnchor() {
      int start = previousOffset;
      for (int stride = ANCHOR_CHARS; searchCount++ < MAX_SEARCH_COUNT; stride *= 2) {
        while (start < previous.length()
            && !TokenizedText.isAsciiSeparator(previous.charAt(start))) {
          start++;
        }
        if (start >= previous.length()) {
          return false;
        }
        int end = Math.min(previous.length(), start + ANCHOR_CHARS);
        int found = current.indexOf(previous.substring(start, end), currentOffset);
        if (found >= 0) {
          skipChangedPart(start + 1, found + 1);
          return true;
        }
        start += Math.min(stride, previous.length() - start);
      }
      return false;
    }

    private void skipChangedPart(int previousEnd, int currentEnd) {
      removed.append(previous, previousOffset, previousEnd);
      added.append(current, currentOffset, currentEnd);
      previousOffset = previousEnd;
      currentOffset = currentEnd;
    }
  }
}
