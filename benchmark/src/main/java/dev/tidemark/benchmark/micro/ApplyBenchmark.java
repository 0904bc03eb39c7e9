package dev.tidemark.benchmark.micro;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.MapEvaluator;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.NodeWorkers;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.NotResidentException;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.tree.KeyCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapQuery;
import dev.tidemark.tree.MapView;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.QueryMemory;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Measures apply and searches on the word index of the {@code publishing} workload, as a tree or as
 * sorted runs: from the log's bytes to the store and the change log. A round is 23,000 commits,
 * which is one second at scale 20, and ends with a checkpoint. The figures cover the second half of
 * the rounds.
 *
 * <p>Arguments: DIRECTORY tree|runs ARTICLE_COUNT ROUND_COUNT CACHE_MIB CORE_COUNT [churn]. With 0
 * articles, a round is instead 50 commits of 20,000 random keys, as a batch job writes them, and is
 * printed by itself.
 */
public final class ApplyBenchmark {
  private static final long ROOT_OID = 1;
  private static final int ROUND_COMMITS = 23_000;
  private static final int BATCH_ROUND_COMMITS = 50;
  private static final int BATCH_COMMIT_KEYS = 20_000;
  private static final int LOAD_BATCH_ARTICLES = 100;
  private static final long MICROS_PER_COMMIT = 43;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final NodeCachingStore store;
  private final ChangeLog changeLog;
  private final StateMachine machine;
  private long encodedCount;
  private long appliedCount;
  private long keyCount;
  private long applyNanos;
  private long maxEntryNanos;
  private long allocatedBytes;

  /** Of all threads, while apply runs. */
  private double cpuSeconds;

  private ApplyBenchmark(
      ObjectStore objects, ChangeLog changeLog, long cacheBytes, NodeWorkers workers) {
    this.store = new NodeCachingStore(objects, cacheBytes, workers);
    this.changeLog = changeLog;
    machine =
        new StateMachine(
            ReplicatedState.createEmpty(new UUID(0, 1)),
            store,
            changeLog,
            new MapEvaluator(store),
            FormatGate.UNMARKED,
            8 << 20,
            new ServerCounters(),
            (_, _) -> {});
  }

  public static void main(String[] arguments) throws IOException {
    boolean hasChurn = arguments.length == 7 && arguments[6].equals("churn");
    if (arguments.length != (hasChurn ? 7 : 6) || !List.of("tree", "runs").contains(arguments[1])) {
      throw new IllegalArgumentException(
          "Expected the arguments DIRECTORY tree|runs ARTICLE_COUNT ROUND_COUNT CACHE_MIB CORE_COUNT [churn]");
    }
    Path directory = Path.of(arguments[0]);
    int articleCount = Integer.parseInt(arguments[2]);
    try (ObjectStore objects = SegmentObjectStore.open(directory.resolve("store"));
        ChangeLog changeLog = FileChangeLog.open(directory.resolve("changes"), 0);
        ExecutorService pool = Executors.newFixedThreadPool(NodeWorkers.THREAD_COUNT)) {
      ApplyBenchmark benchmark =
          new ApplyBenchmark(
              objects,
              changeLog,
              Long.parseLong(arguments[4]) << 20,
              NodeWorkers.create(pool, Integer.parseInt(arguments[5])));
      PostingWorkload workload = new PostingWorkload(Math.max(1, articleCount), hasChurn);
      benchmark.loadArticles(
          workload,
          articleCount,
          arguments[1].equals("runs") ? MapWrite.Action.CREATE_RUN_MAP : MapWrite.Action.CREATE);
      int roundCount = Integer.parseInt(arguments[3]);
      if (articleCount == 0) {
        benchmark.runBatchRounds(roundCount);
        benchmark.checkEntryCount(benchmark.keyCount, objects);
      } else {
        benchmark.runRounds(workload, roundCount);
        benchmark.measureSearches();
        benchmark.checkEntryCount(workload.getEntryCount(), objects);
      }
    }
  }

  private void loadArticles(PostingWorkload workload, int articleCount, MapWrite.Action creation) {
    applyEntries(
        List.of(
            encodeEntry(new Command.StartEpoch(1, new UUID(1, 1), 0)),
            encodeEntry(new Command.AllocateOids(2, 0)),
            encodeCommit(creation, KeyOperations.of(List.of()))));
    for (int count = 0; count < articleCount; count += LOAD_BATCH_ARTICLES) {
      KeyOperations operations = workload.createPublications(LOAD_BATCH_ARTICLES);
      applyEntries(List.of(encodeCommit(MapWrite.Action.UPDATE, operations)));
      if (count % (50 * LOAD_BATCH_ARTICLES) == 0) {
        takeCheckpoint();
      }
    }
    System.out.printf("load: %d keys, %.3f us each%n", keyCount, applyNanos / 1e3 / keyCount);
  }

  private void runRounds(PostingWorkload workload, int roundCount) throws IOException {
    long startBytes = 0;
    long startDiskBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      if (round == roundCount / 2) {
        keyCount = 0;
        applyNanos = 0;
        allocatedBytes = 0;
        cpuSeconds = 0;
        maxEntryNanos = 0;
        startDiskBytes = ProcessCounters.readCounter("io", "read_bytes");
        startBytes = ProcessCounters.readCounter("io", "wchar");
      }
      List<byte[]> entries = new ArrayList<>();
      while (entries.size() < ROUND_COMMITS) {
        KeyOperations operations = workload.createMixedCommit();
        if (operations.getCount() > 0) {
          entries.add(encodeCommit(MapWrite.Action.UPDATE, operations));
        }
      }
      applyEntries(entries);
      takeCheckpoint();
    }
    System.out.printf(
        "mix: %d keys; per key %.3f us, %.3f us of CPU, %d bytes written, %d read from the disk, %d allocated; longest commit %.1f ms; store %d MB, %d OIDs%n",
        keyCount,
        applyNanos / 1e3 / keyCount,
        cpuSeconds * 1e6 / keyCount,
        (ProcessCounters.readCounter("io", "wchar") - startBytes) / keyCount,
        (ProcessCounters.readCounter("io", "read_bytes") - startDiskBytes) / keyCount,
        allocatedBytes / keyCount,
        maxEntryNanos / 1e6,
        store.getSizeBytes() / 1_000_000,
        machine.getState().getNextOid());
  }

  private void runBatchRounds(int roundCount) {
    Random random = new Random(1);
    for (int round = 0; round < roundCount; round++) {
      List<byte[]> entries = new ArrayList<>();
      while (entries.size() < BATCH_ROUND_COMMITS) {
        MapChanges changes = new MapChanges(NodeLimits.DEFAULT_NODE_BYTES);
        for (int count = 0; count < BATCH_COMMIT_KEYS; count++) {
          byte[] key = new byte[12];
          random.nextBytes(key);
          changes.put(TreeEntry.ofKey(key));
        }
        MapWrite write = Objects.requireNonNull(changes.createWrite(false));
        entries.add(encodeCommit(MapWrite.Action.UPDATE, write.operations()));
      }
      applyNanos = 0;
      applyEntries(entries);
      takeCheckpoint();
      System.out.printf(
          "%d keys: %.1f ms a commit%n", keyCount, applyNanos / 1e6 / BATCH_ROUND_COMMITS);
    }
  }

  /** The first pass warms the compiler and the caches. */
  private void measureSearches() throws IOException {
    PostingSearches searches = new PostingSearches(this::readPage);
    for (int pass = 0; pass < 2; pass++) {
      searches.measureSearches(/* intersects= */ false);
      searches.measureSearches(/* intersects= */ true);
    }
  }

  /** Starts without waiting for the disk, as a server's event loop does. */
  private TreeNode readPage(MapQuery query) {
    try {
      return query.readPage(viewMap(store, /* blocking= */ false));
    } catch (NotResidentException _) {
      return query.readPage(viewMap(store, /* blocking= */ true));
    }
  }

  private static MapView viewMap(NodeCachingStore nodes, boolean blocking) {
    long tid = nodes.getLastTid();
    MapView runs =
        nodes.getRuns().findMap(ROOT_OID, tid, blocking, () -> {}, QueryMemory.createUnlimited());
    return runs != null
        ? runs
        : MapView.viewTree(
            blocking ? nodes.viewNodes(tid) : nodes.viewResidentNodes(tid), ROOT_OID);
  }

  /** Reads the stored versions, past the cache. */
  private void checkEntryCount(long expectedCount, ObjectStore objects) {
    KeyCursor cursor =
        viewMap(new NodeCachingStore(objects, 1 << 20), /* blocking= */ true)
            .openCursor(KeyInterval.ALL, false);
    long entryCount = 0;
    while (cursor.peekKey() != null) {
      entryCount += cursor.takePeekedEntry() == null ? 0 : 1;
    }
    if (entryCount != expectedCount) {
      throw new IllegalStateException(
          "The index has %s entries; expected %s".formatted(entryCount, expectedCount));
    }
  }

  private byte[] encodeCommit(MapWrite.Action action, KeyOperations operations) {
    keyCount += operations.getCount();
    long tid = encodedCount * MICROS_PER_COMMIT;
    byte[] data =
        new MapWrite(action, NodeLimits.DEFAULT_NODE_BYTES, operations, List.of(), List.of())
            .encode();
    byte[] envelope = Envelope.encode(ObjectKind.UNCACHED_MAP_WRITE, data, new long[0], true);
    Mutation write = new Mutation.MapOperations(ROOT_OID, Compression.compress(envelope));
    return encodeEntry(
        new Command.Commit(tid, new CommitId(1, 1, tid), List.of(write), CommitRecord.EMPTY));
  }

  private byte[] encodeEntry(Command command) {
    return EntryCodec.encode(new Entry(1, encodedCount++, List.of(command)));
  }

  private void applyEntries(List<byte[]> entries) {
    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    cpuSeconds -= ProcessCounters.getCpuSeconds();
    applyNanos -= System.nanoTime();
    for (byte[] entry : entries) {
      long startNanos = System.nanoTime();
      machine.apply(new LogPosition(1, ++appliedCount), entry);
      maxEntryNanos = Math.max(maxEntryNanos, System.nanoTime() - startNanos);
    }
    applyNanos += System.nanoTime();
    cpuSeconds += ProcessCounters.getCpuSeconds();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
  }

  private void takeCheckpoint() {
    changeLog.sync();
    store.sync();
    store.setHorizon(store.getLastTid());
  }
}
