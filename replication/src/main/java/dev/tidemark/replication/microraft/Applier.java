package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.CommitPoint;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.LogReader;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds committed entries and store copies to the state machine on a thread of its own, from memory
 * or, when it has fallen behind, from disk. The other methods are thread-safe.
 */
final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final int READ_BYTES = 1 << 20;
  private static final int READ_COUNT = 1024;
  private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(250);

  private record CopyRequest(Member source, long minimumIndex) {}

  private final DurableLog log;
  private final LogListener listener;
  private final Consumer<Throwable> failureHandler;
  private final Thread thread;
  private final AtomicLong stateIndex;
  private final CompletableFuture<LogPosition> stopSignal = new CompletableFuture<>();
  private volatile long appliedIndex;
  private volatile long applicableIndex;
  private volatile @Nullable CopyRequest copyRequest;

  Applier(
      DurableLog log,
      LogListener listener,
      LogPosition checkpoint,
      Consumer<Throwable> failureHandler,
      String threadName) {
    this.log = log;
    this.listener = listener;
    this.failureHandler = failureHandler;
    appliedIndex = Math.max(checkpoint.index(), CommitPoint.FOUNDING_INDEX);
    stateIndex = new AtomicLong(appliedIndex);
    thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::applyEntries);
  }

  void start() {
    thread.start();
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the index that the state machine's durable state covers. */
  long getStateIndex() {
    return stateIndex.get();
  }

  void onCheckpoint(long index) {
    stateIndex.accumulateAndGet(index, Math::max);
  }

  /** Only the Raft thread calls this. */
  void applyThrough(long index) {
    if (index > applicableIndex) {
      applicableIndex = index;
      LockSupport.unpark(thread);
    }
  }

  /** Asks for one attempt to copy the state, unless it covers {@code minimumIndex} by then. */
  void requestCopy(Member source, long minimumIndex) {
    copyRequest = new CopyRequest(source, minimumIndex);
    LockSupport.unpark(thread);
  }

  /** Returns whether the state is older than the log, so that only a copy can advance it. */
  boolean needsCopy() {
    return appliedIndex < log.getTail().getBaseIndex() && appliedIndex < log.getBaseIndex();
  }

  private void applyEntries() {
    try (LogReader reader = log.createReader()) {
      while (!stopSignal.isDone()) {
        CopyRequest request = copyRequest;
        long maxIndex = applicableIndex;
        if (request != null) {
          copyState(request);
          copyRequest = null;
        } else if (appliedIndex >= maxIndex || !applyBatch(reader, maxIndex)) {
          LockSupport.park(this);
        }
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      failureHandler.accept(e);
    }
  }

  /** Returns false if the next entry is purged. */
  private boolean applyBatch(LogReader reader, long maxIndex) throws IOException {
    long nextIndex = appliedIndex + 1;
    Batch batch = log.getTail().getEntries(nextIndex, maxIndex, READ_BYTES);
    if (batch != null) {
      reader.close();
    } else {
      long lastIndex = Math.min(maxIndex, log.getTail().getBaseIndex());
      batch = reader.readEntries(nextIndex, lastIndex, READ_BYTES, READ_COUNT);
    }
    if (batch == null) {
      if (needsCopy()) {
        return false;
      }
      throw new IOException("Log entry " + nextIndex + " is damaged; a restart repairs the log");
    }
    for (Entry entry : batch.entries()) {
      if (stopSignal.isDone()) {
        break;
      }
      if (entry.kind() == Entry.Kind.COMMAND) {
        listener.apply(new LogPosition(entry.term(), entry.index()), entry.payload());
      }
      appliedIndex = entry.index();
    }
    return true;
  }

  private void copyState(CopyRequest request) throws InterruptedException {
    if (getStateIndex() >= request.minimumIndex()) {
      return;
    }
    try {
      CompletableFuture<LogPosition> copy =
          listener.installSnapshot(request.source(), request.minimumIndex());
      CompletableFuture.anyOf(copy, stopSignal).get();
      if (copy.isDone()) {
        appliedIndex = copy.get().index();
        onCheckpoint(appliedIndex);
      }
    } catch (ExecutionException e) {
      LOG.warn(
          "Copying the store from member {} failed and will be retried: {}",
          request.source().id(),
          String.valueOf(e.getCause()));
      Thread.sleep(COPY_RETRY_DELAY);
    }
  }

  /** Waits for the entry that is being applied, but not for a copy. */
  void stop() throws InterruptedException {
    stopSignal.complete(LogPosition.START);
    LockSupport.unpark(thread);
    if (!Thread.currentThread().equals(thread)) {
      thread.join();
    }
  }
}
