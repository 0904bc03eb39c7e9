package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointerTest {
  private static final int CHAIN_COUNT = 3000;
  private static final int COMMIT_SIZE = 500;
  private static final int OID_GROUP_COUNT = 40;

  @TempDir private Path directory;

  @Test
  void manyChangedEntriesAreReadWithoutTheWriteLockAndLaterChangesWin() throws Exception {
    Manifest manifest = Manifest.recoverDirectory(Disk.SYSTEM, directory);
    try (StoreState store = openState(manifest)) {
      LongStream.range(0, CHAIN_COUNT).forEach(oid -> store.index.putChain(oid, 1, oid));
      Thread checkpoint = new Thread(new Checkpointer(store, manifest)::writeCheckpoint);
      // The checkpoint needs this monitor to read an entry.
      synchronized (store.index.getPage(-1)) {
        checkpoint.start();
        await()
            .atMost(Duration.ofSeconds(60))
            .until(
                () -> checkpoint.getState() == Thread.State.BLOCKED && isInChainPage(checkpoint));
        assertThat(store.writeLock.tryLock()).isTrue();
        store.index.putChain(1, 2, 77);
        store.index.putChain(2, 0, RecordAddress.NONE);
        store.index.putChain(CHAIN_COUNT, 1, 78);
        store.writeLock.unlock();
      }
      checkpoint.join();
    }

    try (StoreState store = openState(Manifest.recoverDirectory(Disk.SYSTEM, directory))) {
      assertThat(store.index.listChains(segmentId -> segmentId == 2).toLongArray())
          .containsExactly(1);
      assertThat(store.index.listChains(_ -> true).toLongArray())
          .isEqualTo(LongStream.rangeClosed(0, CHAIN_COUNT).filter(oid -> oid != 2).toArray());
    }
  }

  @Test
  void aCheckpointBesideCommitsHoldsExactlyTheCommitsThroughItsTid() {
    for (int round = 0; round < 10; round++) {
      try (SegmentObjectStore store = SegmentObjectStore.open(directory)) {
        long lastTid = store.getLastTid();
        for (long oid = 0; oid < OID_GROUP_COUNT * COMMIT_SIZE; oid++) {
          long age = Math.floorMod(lastTid - oid, OID_GROUP_COUNT);
          assertThat(store.load(oid, Long.MAX_VALUE - 1).startTid())
              .isEqualTo(Math.max(0, lastTid - age));
        }
        LongStream.range(0, OID_GROUP_COUNT).forEach(_ -> applyCommit(store));
        CompletableFuture<Void> sync =
            CompletableFuture.runAsync(store::sync, Thread.ofPlatform()::start);
        for (int count = 0; count < 200 && !sync.isDone(); count++) {
          applyCommit(store);
        }
        sync.join();
      }
    }
  }

  /** Writes the OIDs that equal its TID modulo {@link #OID_GROUP_COUNT}. */
  private static void applyCommit(SegmentObjectStore store) {
    long tid = store.getLastTid() + 1;
    byte[] envelope = Envelope.encode(new byte[1], new long[0]);
    List<WholeVersion> writes =
        LongStream.range(0, COMMIT_SIZE)
            .<WholeVersion>mapToObj(
                index -> new Put(index * OID_GROUP_COUNT + tid % OID_GROUP_COUNT, envelope))
            .toList();
    store.apply(tid, writes);
  }

  private static boolean isInChainPage(Thread thread) {
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0 && stack[0].getClassName().equals(ChainPage.class.getName());
  }

  private StoreState openState(Manifest manifest) {
    return new StoreState(StoreEnvironment.SYSTEM, directory, SegmentSettings.DEFAULT, manifest);
  }
}
