package dev.tidemark.storage;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RocksObjectStoreTest extends ObjectStoreContract {
  @Override
  protected ObjectStore openStore(Path storeDirectory) {
    return RocksObjectStore.open(storeDirectory);
  }

  @Override
  protected ObjectStore openAfterCrash(Path scratchDirectory) throws IOException {
    // A background compaction may change the files, so copy until the listing is stable.
    Path source = directory.resolve("store");
    for (int attempt = 0; ; attempt++) {
      List<String> names = StoreFiles.listNames(source, "");
      try {
        Path copy = TestFiles.copyDirectory(source, scratchDirectory.resolve("copy" + attempt));
        if (names.equals(StoreFiles.listNames(source, ""))) {
          return openStore(copy);
        }
      } catch (NoSuchFileException e) {
        if (attempt == 10) {
          throw e;
        }
      }
    }
  }

  @Test
  void deletesVersionsBelowHorizon() {
    store.apply(1, createWrites(7, 1));
    store.apply(2, createWrites(7, 2));
    store.setHorizon(2);
    await().until(() -> store.load(7, 1).envelope() == null);
  }
}
