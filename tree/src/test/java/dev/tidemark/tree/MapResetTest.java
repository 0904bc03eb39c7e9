package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tree.MapWrite.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapResetTest {
  /** The size of a vote is limited, and the number of lookups is not. */
  @Test
  void voteOfAClearOrDeleteHasNoLookedUpKeys() {
    for (Action action : List.of(Action.CLEAR, Action.DELETE)) {
      MapChanges changes = new MapChanges(4096);
      changes.findEntry(new byte[] {1}, TreeEntry::ofKey);
      changes.reset(action);
      assertThat(changes.createWrite(true).reads()).isEmpty();
    }
  }
}
