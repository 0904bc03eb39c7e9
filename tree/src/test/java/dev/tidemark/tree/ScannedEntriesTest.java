package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.KeyOperations.Kind;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MapWrite.KeyRead;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A vote names what a cursor read at each written key, however much the cursor has read (M2). */
class ScannedEntriesTest {
  private static final int ENTRY_COUNT = 300_000;
  private static final int LEAF_ENTRY_COUNT = 100;

  private final MapChanges changes = new MapChanges(NodeLimits.DEFAULT_NODE_BYTES);

  @Test
  void longScanYieldsChecksumsOfPresentAndAbsentKeys() {
    Iterator<TreeEntry> entries =
        IntStream.range(0, ENTRY_COUNT).mapToObj(ScannedEntriesTest::createEntry).iterator();
    EntryCursor cursor = changes.overlayCursor(entries::next, KeyInterval.ALL, false);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cursor.readNext();
    }
    assertReadsAtBothEnds();
  }

  @Test
  void retainedAndReleasedLeavesYieldChecksumsOfPresentAndAbsentKeys() {
    changes.trackReadIntervals(_ -> {}); // As an intersection does.
    for (int start = 0; start < ENTRY_COUNT; start += LEAF_ENTRY_COUNT) {
      int end = start + LEAF_ENTRY_COUNT;
      KeyOperations puts =
          KeyOperations.of(
              IntStream.range(start, end)
                  .mapToObj(index -> new Operation(Kind.PUT, createEntry(index)))
                  .toList());
      TreeNode leaf = TreeNode.of(0, encodeKey(2 * start), encodeKey(2 * end), new byte[0]);
      changes.recordScannedLeaf(leaf.applyOperations(puts, 0, LEAF_ENTRY_COUNT));
    }
    assertReadsAtBothEnds();
  }

  private void assertReadsAtBothEnds() {
    int lastKey = 2 * (ENTRY_COUNT - 1);
    IntStream.of(0, 1, lastKey - 1, lastKey, lastKey + 2)
        .forEach(key -> changes.remove(encodeKey(key)));
    assertThat(changes.createWrite(false).reads())
        .extracting(KeyRead::checksum)
        .containsExactly(
            TreeEntry.computeChecksum(createEntry(0)),
            0,
            0,
            TreeEntry.computeChecksum(createEntry(ENTRY_COUNT - 1)));
  }

  /** Only even keys are stored. */
  private static TreeEntry createEntry(int index) {
    return TreeEntry.ofCounter(encodeKey(2 * index), index);
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }
}
