package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogTailTest {
  /** One part of a large commit. It occupies 1 MiB of a heap of up to 2 GiB. */
  private static final byte[] PAYLOAD = new byte[(512 << 10) + 22];

  @ParameterizedTest
  @CsvSource({"256, 5", "1024, 20", "8192, 127"})
  void retainsOnlyItsShareOfTheHeapForALaggingConsumer(long heapMebibytes, int expectedEntryCount) {
    LogTail tail = new LogTail(heapMebibytes << 20);

    appendUnconsumedEntries(tail, 200);

    assertThat(tail.getLastIndex() - tail.getBaseIndex()).isEqualTo(expectedEntryCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 8192})
  void backlogLimitIs48MebibytesForEveryHeap(long heapMebibytes) {
    LogTail tail = new LogTail(heapMebibytes << 20);

    appendUnconsumedEntries(tail, 95);
    assertThat(tail.exceedsBacklogLimit()).isFalse();
    appendUnconsumedEntries(tail, 1);
    assertThat(tail.exceedsBacklogLimit()).isTrue();
    tail.evictEntries(1, tail.getLastIndex());
    assertThat(tail.exceedsBacklogLimit()).isFalse();

    appendUnconsumedEntries(tail, 200);
    tail.resetTo(tail.getCommitPoint());
    assertThat(tail.exceedsBacklogLimit()).isFalse();
  }

  private static void appendUnconsumedEntries(LogTail tail, int entryCount) {
    for (int count = 0; count < entryCount; count++) {
      long index = tail.getLastIndex() + 1;
      tail.appendEntry(new Entry(index, 1, Entry.Kind.COMMAND, PAYLOAD));
      tail.commitThrough(index);
      tail.evictEntries(0, index);
    }
  }
}
