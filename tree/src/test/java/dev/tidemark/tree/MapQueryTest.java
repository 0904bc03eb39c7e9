package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is one byte for a word, and four for a document. */
class MapQueryTest {
  private static final int NODE_BYTES = 256;
  private static final KeyIntersection WORDS = new KeyIntersection(new byte[] {0}, new byte[] {1});

  private final MemoryNodes nodes = new MemoryNodes();
  private int leafReadCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void intersectionReadsFewLeavesOfTheFrequentWord(int rareWord) {
    putPostings(1 - rareWord, IntStream.range(0, 50_000));
    putPostings(rareWord, IntStream.of(7, 20_000, 45_000, 60_000));

    assertThat(readPage(createIntersection(true)).getEntryCount()).isEqualTo(3);
    assertThat(leafReadCount).isLessThan(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void intersectionWithoutMatchesStopsAndNamesWhereToContinue(boolean descending) {
    putPostings(0, IntStream.range(0, 20_000).map(document -> 2 * document));
    putPostings(1, IntStream.range(0, 20_000).map(document -> 2 * document + 1));
    TreeNode page = readPage(createIntersection(descending));
    KeyInterval covered = new KeyInterval(page.lowKey(), page.highKey());

    assertThat(page.getEntryCount()).isZero();
    assertThat(leafReadCount).isBetween(200, 260);
    assertThat(covered.contains(toKey(0, descending ? 39_000 : 1000))).isTrue();
    assertThat(covered.contains(toKey(0, 20_000))).isFalse();
  }

  @Test
  void pageOfManyKeysCoversOnlyThoseThatItLookedUp() {
    putPostings(0, IntStream.range(0, 50_000));
    List<byte[]> keys = IntStream.range(0, 500).mapToObj(index -> toKey(0, 100 * index)).toList();
    TreeNode page = readPage(new MapQuery.Keys(keys));

    assertThat(page.getEntryCount()).isEqualTo(256);
    assertThat(page.highKey()).isEqualTo(KeyInterval.createSuccessor(keys.get(255)));
  }

  @Test
  @Timeout(60)
  void cycleOfNodesIsRefused() {
    TreeEntry self = TreeEntry.ofChild(new byte[0], MemoryNodes.ROOT_OID);
    nodes.setNode(
        MemoryNodes.ROOT_OID,
        TreeNode.of(1, new byte[0], null, new byte[0]).replaceEntries(0, 0, List.of(self)));

    assertThatThrownBy(() -> readPage(new MapQuery.Range(KeyInterval.ALL, false, 1)))
        .isInstanceOf(MalformedTreeException.class);
  }

  private static MapQuery createIntersection(boolean descending) {
    return new MapQuery.Intersection(
        new MapQuery.Range(WORDS.getKeys(KeyInterval.ALL), descending, 10), WORDS);
  }

  private TreeNode readPage(MapQuery query) {
    NodeSource counted =
        oid -> {
          TreeNode node = nodes.getNode(oid);
          leafReadCount += node.isLeaf() ? 1 : 0;
          return node;
        };
    byte[] encoded = MapRead.encodeAll(List.of(new MapRead(0, query, 0, DependentReads.NONE)));
    return MapRead.decodeAll(encoded).getFirst().query().readPage(counted, MemoryNodes.ROOT_OID);
  }

  private void putPostings(int word, IntStream documents) {
    MapChanges changes = new MapChanges(NODE_BYTES);
    documents.forEach(document -> changes.put(TreeEntry.ofKey(toKey(word, document))));
    nodes.applyWrite(changes.createWrite(false));
  }

  private static byte[] toKey(int word, int document) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put((byte) word).putInt(document).array();
  }
}
