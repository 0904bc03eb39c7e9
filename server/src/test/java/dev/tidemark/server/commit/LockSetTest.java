package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.MapChanges;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockSetTest {
  @Test
  void keysOfAVeryLargeWriteTakeNoEntriesOfTheLockTable() {
    MapChanges changes = new MapChanges(4096);
    for (int key = 0; key < 140_000; key++) {
      changes.remove(ByteBuffer.allocate(Integer.BYTES).putInt(key).array());
    }
    MapFootprint map = MapFootprint.createFromWrite(1, false, changes.createWrite(false));
    long[] noOids = {};

    LockSet locks = LockSet.createFromOids(noOids, noOids, noOids, noOids, List.of(map));

    assertThat(locks.exclusiveIds().length).isZero();
  }
}
