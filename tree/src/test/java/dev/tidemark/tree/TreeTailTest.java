package dev.tidemark.tree;

import static dev.tidemark.tree.MemoryNodes.ROOT_OID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.MapWrite.Action;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeTailTest {
  private final MemoryNodes nodes = new MemoryNodes();

  @ParameterizedTest
  @CsvSource({"256, 8, 30000, 200", "4096, 400, 8000, 70", "4096, 8, 1000, 10"})
  void eachDiscardDeletesABoundedPartAndLeavesAValidTree(
      int maxNodeBytes, int keyBytes, int keyCount, int maxDeletedLeafCount) {
    MapChanges changes = new MapChanges(maxNodeBytes);
    for (int number = 0; number < keyCount; number++) {
      changes.put(
          TreeEntry.ofKey(ByteBuffer.allocate(keyBytes).putInt(keyBytes - 4, number).array()));
    }
    nodes.applyWrite(changes.createWrite(false));
    MapWrite discard =
        new MapWrite(
            Action.DISCARD, maxNodeBytes, KeyOperations.of(List.of()), List.of(), List.of());

    while (nodes.nodes.size() > 1) {
      Set<Long> leafOids = new HashSet<>();
      Set<Long> readOids = new HashSet<>();
      TreeTail.visitDeletedLeaves(
          oid -> {
            readOids.add(oid);
            return nodes.getNode(oid);
          },
          ROOT_OID,
          discard,
          leafOids::add);
      nodes.applyWrite(discard);

      nodes.assertValid(maxNodeBytes);
      assertThat(leafOids)
          .hasSizeBetween(1, maxDeletedLeafCount)
          .noneMatch(nodes.nodes::containsKey);
      assertThat(readOids).containsAll(nodes.writtenOids).doesNotContainAnyElementsOf(leafOids);
    }
    assertThat(nodes.getNode(ROOT_OID).getEntryCount()).isZero();
  }
}
