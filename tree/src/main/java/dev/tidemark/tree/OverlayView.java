package dev.tidemark.tree;

import dev.tidemark.tree.KeyOperations.Kind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lays the operations that a query carries over a stored map (M12). */
record OverlayView(MapView stored, KeyOperations operations) implements MapView {
  static final MapView EMPTY_MAP = MapView.viewTree(_ -> TreeNode.EMPTY, 0);

  @Override
  public KeyCursor openCursor(KeyInterval interval, boolean descending) {
    return new Cursor(interval, descending);
  }

  @Override
  public @Nullable TreeEntry findEntry(byte[] key) {
    int index = operations.countBelow(key);
    TreeEntry entry = stored.findEntry(key);
    return index < operations.getCount() && Arrays.equals(operations.getKey(index), key)
        ? operations.getOperation(index).applyTo(entry)
        : entry;
  }

  @Override
  public int getLookupLeafCount() {
    return stored.getLookupLeafCount();
  }

  private final class Cursor implements KeyCursor {
    private final KeyCursor storedKeys;
    private final boolean descending;

    /** The unread operations are {@code [start, end)}. */
    private int start;

    private int end;
    private boolean isStoredPeeked;
    private boolean isOperationPeeked;

    Cursor(KeyInterval interval, boolean descending) {
      this.descending = descending;
      storedKeys = stored.openCursor(interval, descending);
      byte[] highKey = interval.highKey();
      start = operations.countBelow(interval.lowKey());
      end =
          Math.max(start, highKey == null ? operations.getCount() : operations.countBelow(highKey));
    }

    @Override
    public byte @Nullable [] peekKey() {
      byte[] storedKey = storedKeys.peekKey();
      byte[] writtenKey = start == end ? null : operations.getKey(getOperationIndex());
      int order =
          storedKey == null || writtenKey == null
              ? (storedKey == null ? 1 : -1)
              : KeyInterval.compareKeys(storedKey, writtenKey, descending);
      isStoredPeeked = order <= 0;
      isOperationPeeked = order >= 0;
      return isStoredPeeked ? storedKey : writtenKey;
    }

    @Override
    public boolean isPeekedKeyRemoved() {
      return isOperationPeeked
          ? operations.getKind(getOperationIndex()) == Kind.REMOVE
          : storedKeys.isPeekedKeyRemoved();
    }

    @Override
    public @Nullable TreeEntry takePeekedEntry() {
      TreeEntry entry = isStoredPeeked ? storedKeys.takePeekedEntry() : null;
      return isOperationPeeked
          ? operations.getOperation(descending ? --end : start++).applyTo(entry)
          : entry;
    }

    @Override
    public void skipPeekedEntry() {
      var _ = takePeekedEntry();
    }

    @Override
    public void skipTo(byte[] key) {
      storedKeys.skipTo(key);
      if (descending) {
        end = Math.clamp(operations.countBelow(KeyInterval.createSuccessor(key)), start, end);
      } else {
        start = Math.clamp(operations.countBelow(key), start, end);
      }
    }

    @Override
    public void restrictSuffixes(String prefixTypes, KeyInterval suffixes) {
      storedKeys.restrictSuffixes(prefixTypes, suffixes);
    }

    @Override
    public int getLeafCount() {
      return storedKeys.getLeafCount();
    }

    @Override
    public long computeHeldBytes() {
      return storedKeys.computeHeldBytes();
    }

    private int getOperationIndex() {
      return descending ? end - 1 : start;
    }
  }
}
