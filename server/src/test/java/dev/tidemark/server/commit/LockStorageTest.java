package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.RequestSize;
import dev.tidemark.server.commit.LockStorage.StoredLocks;
import dev.tidemark.server.commit.admission.FlowKey;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.PackedLocks;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.commit.spool.SpoolException;
import dev.tidemark.testing.MemoryDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockStorageTest {
  private static final FlowKey FLOW = new FlowKey(1, false, false, false);

  private final Spool spool =
      new Spool(
          new Spool.Directory(new MemoryDisk(0), Path.of("/")),
          8 << 20,
          () -> 1L << 40,
          0,
          Runnable::run);
  private final LockStorage storage = new LockStorage(spool);

  @Test
  void smallLockSetsStayIndexedBehindABacklogOfMessages() throws SpoolException {
    int ownerId = 100;
    while (spool.tryChargeHeap(ownerId, 4096)) {
      ownerId++;
    }

    assertThat(storeLocks(300, FLOW).locks()).isInstanceOf(LockSet.class);
    assertThat(storeLocks(20_000, FLOW).locks()).isInstanceOf(PackedLocks.class);
  }

  @Test
  void fewSmallLockSetsArePackedBeforeOthersAreRefused() throws SpoolException {
    List<StoredLocks> stored = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 1_000; count++) {
                stored.add(storeLocks(300, FLOW));
              }
            })
        .isInstanceOf(SpoolException.class);
    assertThat(stored).filteredOn(locks -> locks.locks() instanceof PackedLocks).hasSize(64);

    stored.add(storeLocks(300, FLOW.toLockHolder()));
    stored.add(storeLocks(20_000, FLOW));
    stored.forEach(locks -> locks.releaser().run());
    assertThat(spool.getHeapBytes()).isZero();
  }

  private StoredLocks storeLocks(int lockCount, FlowKey flow) throws SpoolException {
    LockSet locks = new LockSet(new long[lockCount], new long[0], List.of());
    return storage.storeLocks(locks, RequestSize.EMPTY, flow);
  }
}
