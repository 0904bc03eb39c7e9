package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.replication.Member;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repair holds a whole version outside the heap's shares, so large ones run one at a time. */
class LargeRepairTest {
  private static final long OID = 7;
  private static final int THREAD_COUNT = 8;

  private final ObjectStore intactStore = TestStores.openStore();
  private final Semaphore transferPermits = new Semaphore(0);
  private final AtomicInteger transferCount = new AtomicInteger();

  @BeforeEach
  void createObject() {
    intactStore.apply(1, List.of(new Put(OID, Envelope.encode(new byte[1], new long[0]))));
  }

  @Test
  void concurrentLoadsShareOneRequest() throws InterruptedException {
    ObjectStore damagedStore =
        new LargeObjectStore() {
          private volatile boolean repaired;

          @Override
          public Version load(long oid, long snapshotTid) {
            if (!repaired) {
              throw new DamagedRecordException("Object " + oid + " is damaged");
            }
            return store.load(oid, snapshotTid);
          }

          @Override
          public void repair(Version version) {
            repaired = true;
          }
        };
    List<Member> peers = List.of(new Member(1, "client", "peer", true));
    RepairingStore store =
        new RepairingStore(damagedStore, (_, _, _) -> transferVersion(), () -> peers, () -> {});

    assertThat(countConcurrentTransfers(() -> store.load(OID, 1))).isOne();
    assertThat(transferCount).hasValue(1);
  }

  @Test
  void peerReadsOneLargeVersionAtATime() throws InterruptedException {
    ObjectStore store =
        new LargeObjectStore() {
          @Override
          public Version load(long oid, long snapshotTid) {
            return transferVersion();
          }
        };
    ReplicatedState state = ReplicatedState.createEmpty(new UUID(1, 2));
    RepairResponder responder =
        new RepairResponder(store, new NodeCachingStore(store), () -> state);

    assertThat(countConcurrentTransfers(() -> responder.createReply(new RepairRequest(OID, 1, 1))))
        .isOne();
    assertThat(transferCount).hasValue(THREAD_COUNT);
  }

  /** Returns the transfers that have started when every thread waits, and then completes all. */
  private int countConcurrentTransfers(Runnable task) throws InterruptedException {
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(task))
            .limit(THREAD_COUNT)
            .toList();
    while (!transferPermits.hasQueuedThreads()
        || threads.stream().anyMatch(thread -> thread.getState() != Thread.State.WAITING)) {
      assertThat(threads).allMatch(Thread::isAlive);
      Thread.sleep(1);
    }
    int startedCount = transferCount.get();
    transferPermits.release(THREAD_COUNT);
    for (Thread thread : threads) {
      thread.join();
    }
    return startedCount;
  }

  private Version transferVersion() {
    transferCount.incrementAndGet();
    transferPermits.acquireUninterruptibly();
    return intactStore.load(OID, 1);
  }

  private class LargeObjectStore extends ForwardingObjectStore {
    LargeObjectStore() {
      super(intactStore);
    }

    @Override
    public long estimateLoadBytes(long oid, long snapshotTid) {
      return Limits.MAX_OBJECT_BYTES;
    }
  }
}
