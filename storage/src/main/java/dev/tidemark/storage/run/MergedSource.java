package dev.tidemark.storage.run;

import dev.tidemark.tree.TreeEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The newest operation on each key of several sources. */
final class MergedSource extends OperationSource {
  /** A binary heap of the sources that are not exhausted, by key and then by age. */
  private OperationSource[] heap = new OperationSource[16];

  private int heapSize;
  private byte[] passedKey = NO_BYTES;

  MergedSource(boolean descending) {
    super(descending);
    exhausted = true;
  }

  /**
   * Adds {@code source} from {@code bound} on. A higher {@code sequence} marks newer operations.
   */
  void addSource(OperationSource source, long sequence, byte @Nullable [] bound) {
    source.seek(bound);
    if (source.exhausted) {
      return;
    }
    source.sequence = sequence;
    updatePrefix(source);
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
    exposeTop();
  }

  @Override
  void advance() {
    OperationSource top = heap[0];
    int length = keyLength;
    long prefix = top.keyPrefix;
    if (passedKey.length < length) {
      passedKey = new byte[2 * length];
    }
    System.arraycopy(data, keyOffset, passedKey, 0, length);
    OperationSource advanced;
    do {
      advanced = top;
      advanced.advance();
      restoreHeap();
      top = heap[0];
    } while (heapSize > 0
        && top.sequence != advanced.sequence
        && top.keyPrefix == prefix
        && top.keyLength == length
        && TreeEntry.compareBytes(top.data, top.keyOffset, length, passedKey, 0, length) == 0);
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

  private static void updatePrefix(OperationSource source) {
    source.keyPrefix =
        TreeEntry.readPrefix(source.data, source.keyOffset, source.keyLength) + Long.MIN_VALUE;
  }

  private boolean precedes(OperationSource source, OperationSource other) {
    if (source.keyPrefix != other.keyPrefix) {
      return (source.keyPrefix < other.keyPrefix) != descending;
    }
    int order =
        TreeEntry.compareBytes(
            source.data,
            source.keyOffset,
            source.keyLength,
            other.data,
            other.keyOffset,
            other.keyLength);
    return order == 0 ? source.sequence > other.sequence : (order < 0) != descending;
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
