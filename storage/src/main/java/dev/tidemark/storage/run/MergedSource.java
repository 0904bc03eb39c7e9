package dev.tidemark.storage.run;

import dev.tidemark.tree.TreeEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest operation on each key of several sources. */
final class MergedSource extends OperationSource {
  /** The oldest first. */
  private final OperationSource[] sources;

  /** A binary heap of the indexes of the sources that are not exhausted, by key and then by age. */
  private final int[] heap;

  /** The first eight bytes of each source's key, complemented in descending order. */
  private final long[] keyPrefixes;

  private int heapSize;
  private byte[] passedKey = NO_BYTES;

  /** {@code sources} are the oldest first, and each has been positioned. */
  MergedSource(List<? extends OperationSource> sources, boolean descending) {
    super(descending);
    this.sources = sources.toArray(new OperationSource[0]);
    heap = new int[this.sources.length];
    keyPrefixes = new long[heap.length];
    for (int index = 0; index < heap.length; index++) {
      if (!this.sources[index].exhausted) {
        heap[heapSize++] = index;
        updatePrefix(index);
      }
    }
    for (int position = heapSize / 2 - 1; position >= 0; position--) {
      siftDown(position);
    }
    exposeTop();
  }

  @Override
  void advance() {
    int length = keyLength;
    long prefix = keyPrefixes[heap[0]];
    if (passedKey.length < length) {
      passedKey = new byte[2 * length];
    }
    System.arraycopy(data, keyOffset, passedKey, 0, length);
    OperationSource top = sources[heap[0]];
    do {
      top.advance();
      restoreHeap();
      top = sources[heap[0]];
    } while (heapSize > 0
        && top.keyLength == length
        && keyPrefixes[heap[0]] == prefix
        && TreeEntry.compareBytes(top.data, top.keyOffset, length, passedKey, 0, length) == 0);
    exposeTop();
  }

  @Override
  void seek(byte @Nullable [] bound) {
    while (heapSize > 0 && sources[heap[0]].isBefore(bound)) {
      OperationSource top = sources[heap[0]];
      top.seek(bound);
      PayloadReader.checkCondition(
          top.exhausted || !top.isBefore(bound), "a run's keys are out of order");
      restoreHeap();
    }
    exposeTop();
  }

  /** Called after the top source has moved. */
  private void restoreHeap() {
    if (sources[heap[0]].exhausted) {
      heap[0] = heap[--heapSize];
    } else {
      updatePrefix(heap[0]);
    }
    siftDown(0);
  }

  private void updatePrefix(int index) {
    OperationSource source = sources[index];
    long prefix = TreeEntry.readPrefix(source.data, source.keyOffset, source.keyLength);
    keyPrefixes[index] = (descending ? ~prefix : prefix) + Long.MIN_VALUE;
  }

  private void siftDown(int position) {
    int index = heap[position];
    for (int child = 2 * position + 1; child < heapSize; child = 2 * position + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (precedes(index, heap[child])) {
        break;
      }
      heap[position] = heap[child];
      position = child;
    }
    heap[position] = index;
  }

  private boolean precedes(int index, int otherIndex) {
    if (keyPrefixes[index] != keyPrefixes[otherIndex]) {
      return keyPrefixes[index] < keyPrefixes[otherIndex];
    }
    OperationSource source = sources[index];
    OperationSource other = sources[otherIndex];
    int order =
        TreeEntry.compareBytes(
            source.data,
            source.keyOffset,
            source.keyLength,
            other.data,
            other.keyOffset,
            other.keyLength);
    return order == 0 ? index > otherIndex : (order < 0) != descending;
  }

  private void exposeTop() {
    exhausted = heapSize == 0;
    if (!exhausted) {
      OperationSource top = sources[heap[0]];
      data = top.data;
      keyOffset = top.keyOffset;
      keyLength = top.keyLength;
      valueLength = top.valueLength;
    }
  }
}
