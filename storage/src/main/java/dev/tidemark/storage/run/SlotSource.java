package dev.tidemark.storage.run;

import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.TreeEntry;
import org.jspecify.annotations.Nullable;

/** The operations {@code [startIndex, endIndex)} of one {@link Slot}. */
final class SlotSource extends OperationSource {
  private final KeyOperations operations;
  private final int startIndex;
  private final int endIndex;
  private int index;

  SlotSource(KeyOperations operations, boolean descending) {
    this(operations, 0, operations.getCount(), descending);
  }

  SlotSource(KeyOperations operations, int startIndex, int endIndex, boolean descending) {
    super(descending);
    this.operations = operations;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    data = operations.data();
  }

  @Override
  void advance() {
    moveTo(descending ? index - 1 : index + 1);
  }

  @Override
  void seek(byte @Nullable [] bound) {
    int low = bound == null ? endIndex : startIndex;
    int high = endIndex;
    while (bound != null && low < high) {
      int middle = (low + high) >>> 1;
      int offset = operations.getKeyOffset(middle);
      if (TreeEntry.compareBytes(
              data, offset, operations.getKeyLength(middle), bound, 0, bound.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    moveTo(descending ? low - 1 : low);
  }

  private void moveTo(int newIndex) {
    index = newIndex;
    exhausted = index < startIndex || index >= endIndex;
    if (!exhausted) {
      keyOffset = operations.getKeyOffset(index);
      keyLength = operations.getKeyLength(index);
      valueLength =
          operations.getKind(index) == KeyOperations.Kind.REMOVE
              ? REMOVAL
              : operations.offsets()[index + 1] - keyOffset - keyLength;
    }
  }
}
