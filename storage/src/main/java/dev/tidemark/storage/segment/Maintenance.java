package dev.tidemark.storage.segment;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background threads of a store: they load and scrub the index, merge chains, compact and
 * delete segments. Each of the last three has its own thread, so that a long pass of one does not
 * delay the others.
 */
final class Maintenance implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Maintenance.class);
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int LOADER_COUNT = 4;
  private static final int PRELOAD_READ_BYTES = 512 << 10;
  private static final long MAX_PRELOAD_BYTES = 2L << 30;

  /** Bounds the heap used by index changes when the owner rarely syncs, as in a bulk load. */
  private static final long MAX_UNSAVED_UPDATES = 4_000_000;

  /** A merge makes at least two dependent reads, so one thread ends 5,000 cold chains a second. */
  private static final int MERGE_THREAD_COUNT = 8;

  /** One kind of work. It returns whether it found any. */
  private interface Step {
    boolean runStep() throws IOException;
  }

  private final ExecutorService mergePool =
      Executors.newFixedThreadPool(
          MERGE_THREAD_COUNT,
          Thread.ofPlatform().name("store-merge-worker-", 0).daemon().factory());
  private final StoreState store;

  private final Checkpointer checkpointer;
  private final ChainMerger merger;
  private final MergeScheduler mergeScheduler;
  private final Compactor compactor;
  private final HistoryPacker packer;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicBoolean manifestScrubPending = new AtomicBoolean();
  private volatile boolean stopping;

  Maintenance(StoreState store, VersionReader reader, Checkpointer checkpointer) {

    this.store = store;
    this.checkpointer = checkpointer;
    ParallelLoop workers =
        store.environment.startsThreads
            ? new ParallelLoop(mergePool, MERGE_THREAD_COUNT)
            : ParallelLoop.SERIAL;
    merger = new ChainMerger(store, reader, workers);
    mergeScheduler = new MergeScheduler(store, merger);
    compactor = new Compactor(store, merger, () -> stopping);
    packer = new HistoryPacker(store, checkpointer, () -> stopping);
    store.index.getPages().forEach(page -> store.indexFiles.requestScrub(page.number));
    if (store.environment.startsThreads) {
      startThreads();
    }
  }

  private void startThreads() {
    Queue<IndexPage> unloadedPages = new ConcurrentLinkedQueue<>(store.index.getPages());
    for (int count = Math.min(LOADER_COUNT, unloadedPages.size()); count > 0; count--) {
      startThread("store-index-loader", () -> loadPages(unloadedPages));
    }
    List<Segment> patchSegments = store.segments.listPatchSegments().reversed();
    if (!patchSegments.isEmpty()) {
      startThread("store-patch-loader", () -> preloadPatches(patchSegments));
    }
    startThread("store-compactor", () -> repeatStep(this::compactSegments));
    startThread("store-merger", () -> repeatStep(this::mergeChains));
    startThread(
        "store-cleaner",
        () -> {
          tryStep(this::createMissingIndexCopies);
          repeatStep(this::maintainFiles);
        });
  }

  private void startThread(String name, Runnable task) {
    threads.add(Thread.ofPlatform().name(name).daemon().start(task));
  }

  private void loadPages(Queue<IndexPage> pages) {
    for (IndexPage page; !stopping && (page = pages.poll()) != null; ) {
      try {
        page.loadPage();
      } catch (RuntimeException e) {
        logger.error("Cannot load index page {}", page.number, e);
        store.recordFailure(e);
      }
    }
  }

  /** Reads patches into the page cache, where a chain would otherwise cost dozens of disk reads. */
  private void preloadPatches(List<Segment> newestFirst) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(PRELOAD_READ_BYTES);
      long remainingBytes = MAX_PRELOAD_BYTES;
      for (Segment segment : newestFirst) {
        for (long offset = 0; offset < segment.sizeBytes; offset += PRELOAD_READ_BYTES) {
          if (stopping || (remainingBytes -= PRELOAD_READ_BYTES) < 0) {
            return;
          }
          segment.readBytes(buffer, offset, true);
        }
      }
    } catch (DamagedRecordException | UncheckedIOException e) {
      // Obsolete segments may be gone, and a load reports any other problem.
      logger.debug("Stopped preloading patches", e);
    }
  }

  private boolean createMissingIndexCopies() throws IOException {
    for (Map.Entry<Long, Long> file : Map.copyOf(store.indexFiles.getSizesByFileId()).entrySet()) {
      store.checkpointLock.lock();
      try {
        if (!stopping && store.hasSpaceFor(file.getValue())) {
          store.indexFiles.createMissingCopy(file.getKey());
        }
      } finally {
        store.checkpointLock.unlock();
      }
    }
    return true;
  }

  void recordCurrentRead(long oid, long tid) {
    merger.recordRead(oid, tid);
  }

  void requestChainMerge(long oid) {
    merger.requestMerge(oid);
  }

  /** Starts a pass over both copies of the manifest and of every index page. */
  void requestMetadataScrub() {
    store.index.getPages().forEach(page -> store.indexFiles.requestScrub(page.number));
    manifestScrubPending.set(true);
  }

  /** Scrubs at most one page, which limits the read rate and the wait of a checkpoint. */
  private void scrubMetadata() {
    // A checkpoint may be waiting for the space that this thread's deletions free.
    if (!store.checkpointLock.tryLock()) {
      return;
    }
    try {
      Integer pageNumber = store.indexFiles.pollPendingPage();
      if (pageNumber != null) {
        store.indexFiles.scrubPage(store.index.getPage(pageNumber).getStoredState());
      } else if (manifestScrubPending.getAndSet(false)) {
        MirroredFiles.repairFile(store.disk, store.directory.resolve(Manifest.FILE_NAME));
      }
    } catch (IOException | UncheckedIOException | DamagedRecordException failure) {
      logger.error("Cannot scrub the index or the manifest in {}", store.directory, failure);
    } finally {
      store.checkpointLock.unlock();
    }
  }

  private void repeatStep(Step step) {
    while (!stopping) {
      if (!tryStep(step)) {
        LockSupport.parkNanos(IDLE_NANOS);
      }
    }
  }

  /** A failure stops the store and all of these threads. */
  private boolean tryStep(Step step) {
    try {
      return step.runStep();
    } catch (IOException | RuntimeException | Error e) {
      stopping = true;
      logger.error("Compaction of {} failed", store.directory, e);
      store.recordFailure(e);
      return false;
    }
  }

  /** Runs one step of each thread, and returns whether any found work. */
  boolean runStep() throws IOException {
    boolean maintained = maintainFiles();
    boolean compacted = compactSegments();
    return mergeChains() || maintained || compacted;
  }

  /** A checkpoint and packing go first, since they free the space that a compaction takes. */
  private boolean compactSegments() throws IOException {
    if (checkpointer.hasUnsavedObsoleteSegment()
        && !store.hasSpaceFor(store.segments.getTargetSegmentBytes())) {
      checkpointer.writeCheckpoint();
      return true;
    }
    return packer.packSegment() || compactor.compactSegment();
  }

  private boolean mergeChains() throws IOException {
    boolean mergedRequests = merger.mergeRequestedChains();
    return mergeScheduler.mergeDueChains() || mergedRequests;
  }

  private boolean maintainFiles() throws IOException {
    scrubMetadata();
    store.segments.getSpareFiles().deleteExpiredFile(store.settings.spareLifetime());
    store.exportLinks.removeDeletedExports();
    boolean deleted = checkpointer.deleteObsoleteSegment();
    if (store.index.getUnsavedUpdateCount() > MAX_UNSAVED_UPDATES && store.hasSpaceFor(0)) {
      checkpointer.writeCheckpoint();
      return true;
    }
    return deleted;
  }

  @Override
  public void close() {
    stopping = true;
    threads.forEach(LockSupport::unpark);
    threads.forEach(Threads::joinThread);
    mergePool.close();
  }
}
