package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class IntersectionOverlayTest {
  @Test
  void readAfterAFailedLookupSkipsNoMatch() {
    TreeEntry written = TreeEntry.ofKey(new byte[] {1, 5});
    TreeEntry stored = TreeEntry.ofKey(new byte[] {1, 6});
    MapChanges changes = new MapChanges(4096);
    changes.put(written);
    ArrayDeque<TreeEntry> storedMatches = new ArrayDeque<>(List.of(stored));
    AtomicBoolean lookupFails = new AtomicBoolean(true);
    EntryCursor cursor =
        new IntersectionOverlay(
            changes,
            storedMatches::poll,
            key -> {
              if (lookupFails.getAndSet(false)) {
                throw new IllegalStateException("lookup timeout");
              }
              return TreeEntry.ofKey(key);
            },
            new KeyIntersection(new byte[] {1}, new byte[] {2}),
            KeyInterval.ALL,
            false);

    assertThatThrownBy(cursor::readNext).hasMessage("lookup timeout");

    assertThat(cursor.readNext().key()).isEqualTo(written.key());
    assertThat(cursor.readNext().key()).isEqualTo(stored.key());
    assertThat(cursor.readNext()).isNull();
  }
}
