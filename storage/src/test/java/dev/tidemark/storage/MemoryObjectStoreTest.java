package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class MemoryObjectStoreTest extends ObjectStoreContract {
  @Override
  protected ObjectStore openStore(Path storeDirectory) {
    return new MemoryObjectStore();
  }

  @Override
  protected ObjectStore openAfterCrash(Path scratchDirectory) {
    ((MemoryObjectStore) store).simulateCrash(20);
    return store;
  }

  @Override
  protected ObjectStore openExport(Path exportDirectory) {
    return ((MemoryObjectStore) store).createCopy();
  }

  @Test
  void crashRestoresVersionThatAnUnsyncedCommitSuperseded() {
    store.apply(1, createWrites(7, 1));
    store.sync();
    store.apply(2, createWrites(7, 2));
    store.setHorizon(2);
    ((MemoryObjectStore) store).simulateCrash(0);
    assertThat(store.getCurrentTid(7)).isEqualTo(1);
  }
}
