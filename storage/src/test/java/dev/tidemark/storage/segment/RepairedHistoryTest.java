package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RepairedHistoryTest {
  private final RepairedHistory history = new RepairedHistory(256 << 20);

  @Test
  void evictsTheOldestVersionsBeyondItsShareOfTheHeap() {
    // Each occupies a region of 1 MiB, and the share is 2.56 MiB.
    IntStream.of(1, 2, 3, 4, 4).forEach(oid -> addVersion(oid, 525_000));

    assertThat(listRetainedOids()).containsExactly(3, 4);
  }

  @Test
  void retainsAVersionAboveItsShareUntilTheNextRepair() {
    addVersion(1, 100);
    addVersion(2, 8 << 20);
    assertThat(listRetainedOids()).containsExactly(2);

    addVersion(3, 100);
    assertThat(listRetainedOids()).containsExactly(3);
  }

  private void addVersion(int oid, int sizeBytes) {
    history.addVersion(new Version(oid, 1, 2, new byte[sizeBytes]));
  }

  private List<Integer> listRetainedOids() {
    return IntStream.range(0, 5)
        .filter(oid -> history.findVersion(oid, 1) != null)
        .boxed()
        .toList();
  }
}
