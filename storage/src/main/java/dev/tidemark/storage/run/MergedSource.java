package dev.tidemark.storage.run;

import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The newest operation on each key of several sources. */
final class MergedSource extends OperationSource {
  /** A binary heap of the sources that are not exhausted, by key and then by age. */
  private OperationSource[] heap = new OperationSource[16];

  private int heapSize;

  MergedSource(boolean descending) {
    super(descending);
    exhausted = true;
  }

  /**
   * Adds {@code source} from {@code bound} on. A higher {@code sequence} marks newer operations.
   */
  void addSource(OperationSource source, long sequence, byte @Nullable [] bound) {
    source.seek(bound);
    if (!source.exhausted) {
      source.sequence = sequence;
      updatePrefix(source);
      insertSource(source);
      exposeTop();
    }
  }

  /** Removes the sources that their owner has marked as exhausted. */
  void removeExhaustedSources() {
    int previousSize = heapSize;
    heapSize = 0;
    for (int position = 0; position < previousSize; position++) {
      if (!heap[position].exhausted) {
        insertSource(heap[position]);
      }
    }
    exposeTop();
  }

  private void insertSource(OperationSource source) {
    if (heapSize == heap.length) {
      heap = Arrays.copyOf(heap, 2 * heapSize);
    }
    int position = heapSize++;
    for (;
        position > 0 && precedes(source, heap[(position - 1) / 2]);
        position = (position - 1) / 2) {
      heap[position] = heap[(position - 1) / 2];
    }
    heap[position] = source;
  }

  @Override
  void advance() {
    // An older operation on the same key is next in the order, and so a child of the top.
    for (boolean isKeyRepeated = true; isKeyRepeated; ) {
      OperationSource top = heap[0];
      isKeyRepeated =
          (heapSize > 1 && hasEqualKey(top, heap[1]))
              || (heapSize > 2 && hasEqualKey(top, heap[2]));
      top.advance();
      restoreHeap();
    }
    exposeTop();
  }

  @Override
  void seek(byte @Nullable [] bound) {
    while (heapSize > 0 && heap[0].isBefore(bound)) {
      OperationSource top = heap[0];
      top.seek(bound);
      PayloadReader.checkCondition(
          top.exhausted || !top.isBefore(bound), "a run's keys are out of order");
      restoreHeap();
    }
    exposeTop();
  }

  /** Called after the top source has moved. */
  private void restoreHeap() {
    OperationSource source = heap[0];
    if (source.exhausted) {
      source = heap[--heapSize];
    } else {
      updatePrefix(source);
    }
    int position = 0;
    for (int child = 1; child < heapSize; child = 2 * position + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (precedes(source, heap[child])) {
        break;
      }
      heap[position] = heap[child];
      position = child;
    }
    heap[position] = source;
  }

  /** Maps the words so that a signed comparison gives this source's order. */
  private void updatePrefix(OperationSource source) {
    long mask = descending ? Long.MAX_VALUE : Long.MIN_VALUE;
    source.firstKeyWord =
        TreeEntry.readPrefix(source.data, source.keyOffset, source.keyLength) ^ mask;
    source.secondKeyWord =
        TreeEntry.readPrefix(
                source.data, source.keyOffset + Long.BYTES, source.keyLength - Long.BYTES)
            ^ mask;
  }

  private boolean precedes(OperationSource source, OperationSource other) {
    if (source.firstKeyWord != other.firstKeyWord) {
      return source.firstKeyWord < other.firstKeyWord;
    }
    if (source.secondKeyWord != other.secondKeyWord) {
      return source.secondKeyWord < other.secondKeyWord;
    }
    int order = compareKeys(source, other);
    return order == 0 ? source.sequence > other.sequence : (order < 0) != descending;
  }

  private static boolean hasEqualKey(OperationSource source, OperationSource other) {
    return ((source.firstKeyWord ^ other.firstKeyWord)
                | (source.secondKeyWord ^ other.secondKeyWord))
            == 0
        && compareKeys(source, other) == 0;
  }

  private static int compareKeys(OperationSource source, OperationSource other) {
    return TreeEntry.compareBytes(
        source.data,
        source.keyOffset,
        source.keyLength,
        other.data,
        other.keyOffset,
        other.keyLength);
  }

  private void exposeTop() {
    exhausted = heapSize == 0;
    if (!exhausted) {
      OperationSource top = heap[0];
      data = top.data;
      keyOffset = top.keyOffset;
      keyLength = top.keyLength;
      valueLength = top.valueLength;
    }
  }
}
