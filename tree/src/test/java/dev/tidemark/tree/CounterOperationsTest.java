package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.tree.KeyOperations.Kind;
import dev.tidemark.tree.KeyOperations.Operation;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Additions of both kinds, alone and as the patches of one leaf. */
class CounterOperationsTest {
  @Test
  void storedAdditionOfVersion3StillWraps() {
    byte[] addMaxValue = HexFormat.of().parseHex("02" + "000000080000" + "7fffffffffffffff");
    TreeNode leaf = TreeNode.EMPTY.applySequence(addMaxValue).applySequence(addMaxValue);
    assertThat(HexFormat.of().formatHex(leaf.data())).isEqualTo("000000080000fffffffffffffffe");
  }

  @Test
  void voteWithAWrappingAdditionIsRefused() {
    Operation addition = new Operation(Kind.WRAPPING_ADD, TreeEntry.ofCounter(new byte[0], 1));
    KeyOperations operations = KeyOperations.of(List.of(addition));
    byte[] write =
        new MapWrite(MapWrite.Action.UPDATE, 256, operations, List.of(), List.of()).encode();
    assertThatThrownBy(() -> MapWrite.decodeChecked(ByteBuffer.wrap(write)))
        .hasMessageContaining("obsolete");
  }

  @Test
  void combinedPatchesGiveTheBytesAndSumsOfSingleOperations() {
    Random random = new Random(232);
    TreeNode leaf = TreeNode.EMPTY;
    Map<Byte, BigInteger> sums = new HashMap<>();
    for (int round = 0; round < 2000; round++) {
      TreeNode base = leaf;
      ByteArrayOutputStream sequence = new ByteArrayOutputStream();
      for (int count = random.nextInt(12); count > 0; count--) {
        KeyOperations operations = KeyOperations.of(List.of(createOperation(random, sums)));
        sequence.writeBytes(operations.data());
        leaf = leaf.applyOperations(operations, 0, 1);
      }
      assertThat(base.applySequence(sequence.toByteArray()).data()).isEqualTo(leaf.data());
      assertThat(leaf.getEntryCount()).isEqualTo(sums.size());
      for (int index = 0; index < leaf.getEntryCount(); index++) {
        BigInteger sum = sums.get(leaf.getKey(index)[0]);
        byte[] value = leaf.getEntry(index).value();
        assertThat(new BigInteger(value)).isEqualTo(sum);
        assertThat(value).hasSize(sum.bitLength() < Long.SIZE ? 8 : 16);
      }
    }
  }

  /** Returns a random operation, after applying it to {@code sums}. */
  private static Operation createOperation(Random random, Map<Byte, BigInteger> sums) {
    byte[] key = {(byte) random.nextInt(2)};
    long value = random.nextLong();
    BigInteger sum = sums.getOrDefault(key[0], BigInteger.ZERO);
    return switch (random.nextInt(10)) {
      case 0 -> {
        sums.remove(key[0]);
        yield new Operation(Kind.REMOVE, TreeEntry.ofKey(key));
      }
      case 1 -> {
        sums.put(key[0], BigInteger.valueOf(value));
        yield new Operation(Kind.PUT, TreeEntry.ofCounter(key, value));
      }
      case 2, 3, 4 -> {
        long narrowSum = sum.bitLength() < Long.SIZE ? sum.longValue() : 0;
        sums.put(key[0], BigInteger.valueOf(narrowSum + value));
        yield new Operation(Kind.WRAPPING_ADD, TreeEntry.ofCounter(key, value));
      }
      default -> {
        sums.put(key[0], sum.add(BigInteger.valueOf(value)));
        yield Operation.createAddition(key, value);
      }
    };
  }
}
