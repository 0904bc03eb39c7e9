package dev.tidemark.objects.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.index.ScannedEntries.OneEntry;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySorterTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 1 << 20, 1 << 30})
  void returnsEveryEntryInOrderWhateverItsBuffer(long maxBufferBytes) {
    Random random = new Random(1);
    List<OneEntry> entries = new ArrayList<>();
    for (long oid = 10_000; oid < 20_000; oid++) {
      byte[] key = new byte[random.nextInt(3)];
      byte[] value = new byte[random.nextInt(481)];
      random.nextBytes(key);
      random.nextBytes(value);
      long[] references = random.nextBoolean() ? new long[] {oid} : new long[0];
      entries.add(
          new OneEntry(
              random.nextInt(3),
              oid,
              random.nextLong(1L << 58),
              new TreeEntry(key, value, references)));
    }

    List<String> sorted = new ArrayList<>();
    try (EntrySorter sorter = new EntrySorter(maxBufferBytes)) {
      entries.parallelStream().forEach(sorter::addEntry);
      for (List<OneEntry> batch; (batch = sorter.readBatch(1000)) != null; ) {
        assertThat(batch).hasSizeLessThanOrEqualTo(1000);
        assertThat(batch.getLast().indexNumber()).isEqualTo(batch.getFirst().indexNumber());
        batch.forEach(entry -> sorted.add(formatEntry(entry)));
      }
    }

    assertThat(sorted)
        .isEqualTo(entries.stream().map(EntrySorterTest::formatEntry).sorted().toList());
  }

  /** The strings have the expected order. */
  private static String formatEntry(OneEntry scanned) {
    return "%s %s %s %s %s %s"
        .formatted(
            scanned.indexNumber(),
            HexFormat.of().formatHex(scanned.entry().key()),
            scanned.oid(),
            scanned.tid(),
            Arrays.hashCode(scanned.entry().value()),
            Arrays.toString(scanned.entry().referencedOids()));
  }
}
