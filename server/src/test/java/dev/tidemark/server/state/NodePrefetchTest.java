package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule M10, on a server that restarts with an empty node cache. */
class NodePrefetchTest {
  private static final int NODE_BYTES = 256;
  private static final int MAP_COUNT = 300;
  private static final int LARGE_ROOT_OID = 1;

  private final Random random = new Random(1);
  private final ObjectStore expectedStore = TestStores.openStore();
  private final MapEvaluator expectedEvaluator =
      new MapEvaluator(new NodeCachingStore(expectedStore));
  private final ObservedStore disk = new ObservedStore();
  private final List<Command.Commit> log = new ArrayList<>();
  private NodeCachingStore store;
  private MapEvaluator evaluator;
  private EntryPrefetcher prefetcher;
  private long nextOid = MAP_COUNT + 1;
  private long expectedNextOid = nextOid;
  private int appliedCount;
  private boolean isInWorker;

  @BeforeEach
  void createMaps() {
    restartServer(1 << 26);
    Map<Long, MapWrite> writes = new TreeMap<>();
    for (long rootOid = 1; rootOid <= MAP_COUNT; rootOid++) {
      writes.put(rootOid, createWrite(true, rootOid == LARGE_ROOT_OID ? 30_000 : 30));
    }
    logCommit(writes);
    applyNextCommit();
  }

  @Test
  void applyReadsNothingOfAnnouncedEntries() {
    restartServer(1 << 26);
    for (int count = 0; count < 20; count++) {
      announceCommit(logCommit(createWrites(5, 10)));
    }
    assertThat(disk.parallelLoadCount).isGreaterThan(200);

    disk.resetCounts();
    while (appliedCount < log.size()) {
      applyNextCommit();
    }

    assertThat(disk.serialLoadCount + disk.parallelLoadCount).isZero();
    assertStoresMatch();
  }

  @Test
  void applyReadsNothingThatTheVoteHasRead() {
    restartServer(1 << 26);
    Map<Long, MapWrite> writes = createWrites(5, 100);

    store.readRequiredNodes(appliedCount, writes);
    assertThat(disk.serialLoadCount).isLessThanOrEqualTo(1);

    disk.resetCounts();
    logCommit(writes);
    applyNextCommit();
    assertThat(disk.serialLoadCount + disk.parallelLoadCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 20000", "300, 1"})
  void applyReadsInParallelWhatWasNotAnnounced(int mapCount, int keyCount) {
    restartServer(1 << 26);

    logCommit(createWrites(mapCount, keyCount));
    applyNextCommit();

    assertThat(disk.parallelLoadCount).isGreaterThan(500).isGreaterThan(20 * disk.serialLoadCount);
    assertStoresMatch();
  }

  @Test
  void readingAheadStopsAtItsBudgetAndResumesAfterApply() {
    restartServer(1 << 20);
    for (int count = 0; count < 200; count++) {
      announceCommit(logCommit(createWrites(1, 5)));
    }
    assertThat(disk.parallelLoadCount).isBetween(50, 200);

    while (disk.parallelLoadCount <= 200 && appliedCount < 20) {
      applyNextCommit();
    }
    assertThat(disk.parallelLoadCount).isGreaterThan(200);
  }

  @Test
  void aPrefetchedNodeThatWasSupersededIsNotUsed() {
    restartServer(1 << 16);
    random.setSeed(2);
    logCommit(createWrites(1, 2000));
    applyNextCommit();
    // The same keys again, whose leaves have been evicted.
    random.setSeed(2);
    Map<Long, MapWrite> writes = createWrites(1, 3);

    store.readRequiredNodes(appliedCount - 1, writes);
    logCommit(writes);
    applyNextCommit();

    assertStoresMatch();
  }

  @Test
  void readingAheadSkipsAnEntryOfALaterFormat() {
    restartServer(1 << 26);
    Command.Commit commit = logCommit(createWrites(1, 100));
    byte[] laterEntry = EntryCodec.encode(new Entry(1, commit.tid(), List.of(commit)));
    laterEntry[0]++;

    assertThat(prefetcher.offerEntry(commit.tid(), laterEntry)).isTrue();
    assertThat(disk.parallelLoadCount).isZero();

    announceCommit(logCommit(createWrites(1, 100)));
    assertThat(disk.parallelLoadCount).isPositive();
  }

  @Test
  void aDamagedNodeFailsAVoteButNotReadingAhead() {
    restartServer(1 << 26);
    disk.isDamaged = true;
    Map<Long, MapWrite> writes = createWrites(2, 10);

    assertThatThrownBy(() -> store.readRequiredNodes(appliedCount, writes))
        .isInstanceOf(DamagedRecordException.class);
    announceCommit(logCommit(writes));

    disk.isDamaged = false;
    applyNextCommit();
    assertStoresMatch();
  }

  @Test
  void anEvictionRequestsTheMergeOfTheChain() {
    restartServer(1 << 16);

    logCommit(createWrites(1, 1000));
    applyNextCommit();

    assertThat(disk.mergedOids).hasSizeGreaterThan(500);
  }

  /** A worker runs its whole share of a loop before the caller continues. */
  private void restartServer(long capacityBytes) {
    Executor executor =
        task -> {
          boolean wasInWorker = isInWorker;
          isInWorker = true;
          task.run();
          isInWorker = wasInWorker;
        };
    ParallelLoop loop = new ParallelLoop(executor, 2);
    store = new NodeCachingStore(disk, capacityBytes, new NodeWorkers(loop, loop));
    evaluator = new MapEvaluator(store);
    evaluator.startAt(appliedCount);
    prefetcher = new EntryPrefetcher(store, Runnable::run);
    disk.resetCounts();
  }

  private Map<Long, MapWrite> createWrites(int mapCount, int keyCount) {
    Map<Long, MapWrite> writes = new TreeMap<>();
    for (long rootOid = 1; rootOid <= mapCount; rootOid++) {
      writes.put(rootOid, createWrite(false, keyCount));
    }
    return writes;
  }

  private MapWrite createWrite(boolean createsMap, int keyCount) {
    MapChanges changes = new MapChanges(NODE_BYTES);
    if (createsMap) {
      changes.reset(MapWrite.Action.CREATE);
    }
    for (int count = 0; count < keyCount; count++) {
      byte[] key = new byte[12];
      random.nextBytes(key);
      changes.put(TreeEntry.ofKey(key));
    }
    return changes.createWrite(false);
  }

  /** A commit's TID and log index are its position, from 1. */
  private Command.Commit logCommit(Map<Long, MapWrite> writes) {
    List<Mutation> mutations = new ArrayList<>();
    writes.forEach(
        (rootOid, write) ->
            mutations.add(
                new Mutation.MapOperations(
                    rootOid,
                    Envelope.encode(ObjectKind.MAP_WRITE, write.encode(), new long[0], true))));
    long tid = log.size() + 1L;
    log.add(new Command.Commit(tid, new CommitId(0, 1, tid), mutations, CommitRecord.EMPTY));
    return log.getLast();
  }

  private void announceCommit(Command.Commit commit) {
    byte[] entry = EntryCodec.encode(new Entry(1, commit.tid(), List.of(commit)));
    assertThat(prefetcher.offerEntry(commit.tid(), entry)).isTrue();
  }

  private void applyNextCommit() {
    PreparedCommit commit = PreparedCommit.prepareCommit(log.get(appliedCount));
    expectedStore.apply(
        expectedEvaluator.evaluateCommit(commit, appliedCount, () -> expectedNextOid++));
    store.apply(evaluator.evaluateCommit(commit, appliedCount, () -> nextOid++));
    prefetcher.onEntryApplied(++appliedCount);
  }

  private void assertStoresMatch() {
    assertThat(nextOid).isEqualTo(expectedNextOid);
    for (long oid = 1; oid < nextOid; oid++) {
      assertThat(disk.load(oid, appliedCount).envelope())
          .isEqualTo(expectedStore.load(oid, appliedCount).envelope());
    }
  }

  private final class ObservedStore extends ForwardingObjectStore {
    final Set<Long> mergedOids = new TreeSet<>();
    int serialLoadCount;
    int parallelLoadCount;
    boolean isDamaged;

    ObservedStore() {
      super(TestStores.openStore());
    }

    void resetCounts() {
      serialLoadCount = 0;
      parallelLoadCount = 0;
    }

    @Override
    public Version load(long oid, long snapshotTid) {
      if (isDamaged && oid > MAP_COUNT) {
        throw new DamagedRecordException("Node " + oid + " is damaged");
      }
      serialLoadCount += isInWorker ? 0 : 1;
      parallelLoadCount += isInWorker ? 1 : 0;
      return store.load(oid, snapshotTid);
    }

    @Override
    public void requestChainMerge(long oid) {
      mergedOids.add(oid);
    }
  }
}
