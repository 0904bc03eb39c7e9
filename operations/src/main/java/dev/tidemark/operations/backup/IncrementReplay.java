package dev.tidemark.operations.backup;

import dev.tidemark.operations.Progress;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Applies increments to a store. Other threads read, decrypt, expand and decode the following ones
 * meanwhile, so the caller's thread only appends records.
 */
final class IncrementReplay {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Each reader holds a file and its decoded commits. */
  private static final int READER_COUNT = Math.clamp(HEAP_BYTES / (256 << 20), 1, 12);

  private static final int MAX_QUEUED_BYTES = (int) Math.min(64 << 20, HEAP_BYTES / 16);
  private static final int BATCH_BYTES = 256 << 10;

  /** The store deletes replaced segments only after a checkpoint. */
  private static final long BYTES_PER_CHECKPOINT = 2L << 30;

  private final Repository repository;
  private final SegmentObjectStore store;
  private final long afterTid;
  private final long targetTid;

  /** Replays the commits that {@code store} lacks, up to {@code targetTid}. */
  IncrementReplay(Repository repository, SegmentObjectStore store, long targetTid) {
    this.repository = repository;
    this.store = store;
    this.afterTid = store.getLastTid();
    this.targetTid = targetTid;
  }

  /** Returns the size of the applied commits, as a server stores them. */
  long replayIncrements(List<Increment> increments) throws IOException {
    Progress progress =
        new Progress(
            "Replaying",
            increments.stream().mapToLong(increment -> increment.file().sizeBytes()).sum());
    ExecutorService executor =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("tidemark-restore-reader").daemon().factory());
    try {
      Queue<Reader> readers = new ArrayDeque<>();
      Iterator<Increment> unread = increments.iterator();
      long appliedBytes = 0;
      long syncedBytes = 0;
      for (Increment increment : increments) {
        while (readers.size() < READER_COUNT && unread.hasNext()) {
          readers.add(new Reader(unread.next(), executor));
        }
        long sizeBytes = readers.remove().applyCommits();
        store.setHorizon(store.getLastTid());
        progress.advance(increment.file().sizeBytes(), sizeBytes);
        appliedBytes += sizeBytes;
        if (appliedBytes - syncedBytes >= BYTES_PER_CHECKPOINT) {
          store.sync();
          syncedBytes = appliedBytes;
        }
      }
      return appliedBytes;
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    } finally {
      Workers.stopExecutor(executor);
    }
  }

  private record Batch(List<ChangeSet> commits, long sizeBytes) {
    int getPermitCount() {
      return (int) Math.min(MAX_QUEUED_BYTES, sizeBytes);
    }
  }

  /** Decodes one increment on a thread of its own. An empty batch ends its queue. */
  private final class Reader {
    private final BlockingQueue<Batch> batches = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final Future<Increment> task;
    private List<ChangeSet> pendingCommits = new ArrayList<>();
    private long pendingBytes;

    Reader(Increment increment, ExecutorService executor) {
      task = executor.submit(() -> readCommits(increment));
    }

    /** Returns the size of the commits. */
    long applyCommits() throws IOException, InterruptedException {
      long sizeBytes = 0;
      for (Batch batch = batches.take(); !batch.commits().isEmpty(); batch = batches.take()) {
        batch.commits().forEach(store::applyWithoutDeltas);
        freeBytes.release(batch.getPermitCount());
        sizeBytes += batch.sizeBytes();
      }
      var _ = Workers.awaitResult(task);
      return sizeBytes;
    }

    private Increment readCommits(Increment increment) throws IOException {
      try {
        increment.forEachCommit(repository, this::addCommit);
        queueBatch();
        return increment;
      } finally {
        batches.add(new Batch(List.of(), 0));
      }
    }

    private void addCommit(StoredCommit commit) {
      if (commit.tid() > afterTid && commit.tid() <= targetTid) {
        pendingCommits.add(commit.createChangeSet());
        pendingBytes += commit.estimateBytes();
        if (pendingBytes >= BATCH_BYTES) {
          queueBatch();
        }
      }
    }

    private void queueBatch() {
      if (pendingCommits.isEmpty()) {
        return;
      }
      Batch batch = new Batch(pendingCommits, pendingBytes);
      pendingCommits = new ArrayList<>();
      pendingBytes = 0;
      try {
        freeBytes.acquire(batch.getPermitCount());
      } catch (InterruptedException _) {
        throw new CancellationException();
      }
      batches.add(batch);
    }
  }
}
