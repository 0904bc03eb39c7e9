package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only an uncached map buffers its puts, so a cached one is the model. */
class PutBufferTest {
  private static final byte[] ALPHABET = {0, -1, 127, -128};

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 5000, 0", "3, 5000, 490", "4, 300, 6", "5, 300, 13", "6, 300, 0"})
  void bufferedPutsGiveTheWriteOfASortedMap(long seed, int putCount, int prefixBytes) {
    Random random = new Random(seed);
    MapChanges expected = new MapChanges(4096, false);
    MapChanges buffered = new MapChanges(4096, true);
    for (int count = 0; count < putCount; count++) {
      byte[] key = new byte[prefixBytes + random.nextInt(random.nextBoolean() ? 4 : 17)];
      for (int index = prefixBytes; index < key.length; index++) {
        key[index] = ALPHABET[random.nextInt(index < prefixBytes + 8 ? 2 : ALPHABET.length)];
      }
      TreeEntry entry = new TreeEntry(key, new byte[random.nextInt(3)], new long[] {count});
      for (MapChanges changes : List.of(expected, buffered)) {
        changes.put(entry);
        if (seed == 6 && count == putCount / 2) {
          changes.remove(key);
        }
      }
      if (putCount < 1000 && count % 120 == 119) {
        assertThat(buffered.getOperationCount()).isEqualTo(expected.getOperationCount());
      }
    }

    assertThat(buffered.createWrite(false).encode())
        .isEqualTo(expected.createWrite(false).encode());
    assertThat(listTargets(buffered)).isEqualTo(listTargets(expected));
    assertThat(buffered.findEntry(new byte[prefixBytes], _ -> null))
        .usingRecursiveComparison()
        .isEqualTo(expected.findEntry(new byte[prefixBytes], _ -> null));
    assertThat(buffered.getSizeBytes()).isEqualTo(expected.getSizeBytes());
  }

  private static LongSet listTargets(MapChanges changes) {
    LongSet targets = new LongOpenHashSet();
    changes.collectAddedReferences(targets);
    return targets;
  }
}
