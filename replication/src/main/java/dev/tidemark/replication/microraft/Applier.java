package dev.tidemark.replication.microraft;

import dev.tidemark.replication.CopyRequiredException;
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
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds committed entries and store copies to the state machine in steps on the apply executor,
 * from memory or, when it has fallen behind, from disk. The other methods are thread-safe.
 */
final class Applier {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final int READ_BYTES = 1 << 20;
  private static final int READ_COUNT = 1024;
  private static final Duration COPY_RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration APPLY_RETRY_DELAY = Duration.ofMillis(100);

  private record CopyRequest(Member source, long minimumIndex) {}

  private final DurableLog log;
  private final LogListener listener;
  private final RaftThread thread;
  private final Executor executor;
  private final AtomicLong stateIndex;

  /** The requests that no finished step has seen. A step or a copy is pending while it is not 0. */
  private final AtomicInteger requestCount = new AtomicInteger();

  /** Held for a whole step, and guards {@link #reader}. */
  private final ReentrantLock stepLock = new ReentrantLock();

  private final LogReader reader;
  private final Lookahead lookahead;

  /** The next entry, while the listener cannot apply it. Guarded by {@link #stepLock}. */
  private @Nullable Entry deferredEntry;

  private volatile boolean stopped;
  private volatile LogPosition initialPosition;
  private volatile long appliedIndex;
  private volatile long applicableIndex;

  /** The log cannot supply the entries through this index, because the disk has damaged one. */
  private volatile long damagedIndex;

  /** The listener has declined this entry. */
  private volatile long declinedIndex;

  private volatile @Nullable CopyRequest copyRequest;

  /** The {@code minimumIndex} of the last request. It stays set between attempts to copy. */
  private volatile long requestedCopyIndex;

  Applier(
      DurableLog log,
      LogListener listener,
      LogPosition checkpoint,
      RaftThread thread,
      Executor executor) {
    this.log = log;
    this.listener = listener;
    this.thread = thread;
    this.executor = executor;
    reader = log.createReader();
    lookahead = new Lookahead(listener);
    initialPosition = checkpoint;
    appliedIndex = Math.max(checkpoint.index(), CommitPoint.FOUNDING_INDEX);
    stateIndex = new AtomicLong(appliedIndex);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the position of the checkpoint or copy from which the state continues. */
  LogPosition getInitialPosition() {
    return initialPosition;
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
      requestStep();
    }
    lookahead.announceTail(log.getTail(), appliedIndex);
  }

  /** Asks for one attempt to copy the state, unless it covers {@code minimumIndex} by then. */
  void requestCopy(Member source, long minimumIndex) {
    requestedCopyIndex = minimumIndex;
    copyRequest = new CopyRequest(source, minimumIndex);
    requestStep();
  }

  /**
   * Returns whether the next entry is purged, damaged or declined, so that only a copy can advance
   * the state.
   */
  boolean needsCopy() {
    return appliedIndex < declinedIndex
        || (appliedIndex < log.getTail().getBaseIndex() && appliedIndex < getMinCopyIndex());
  }

  /** Returns whether this server's log or the leader's cannot continue the state. */
  boolean isAwaitingCopy() {
    return appliedIndex < requestedCopyIndex || needsCopy();
  }

  /** Returns the lowest index from which the log can continue a state. */
  long getMinCopyIndex() {
    return Math.max(log.getBaseIndex(), Math.max(damagedIndex, declinedIndex));
  }

  /** Returns whether a copy must or may still replace the state. */
  boolean isStateOutdated() {
    return copyRequest != null || needsCopy();
  }

  private void requestStep() {
    if (requestCount.getAndIncrement() == 0) {
      executor.execute(this::runStep);
    }
  }

  private void runStep() {
    stepLock.lock();
    try {
      int seenCount = requestCount.get();
      CopyRequest request = copyRequest;
      long maxIndex = applicableIndex;
      if (stopped) {
        return;
      }
      // Entries precede a copy, so that it is compared with every commit that this server has.
      if (appliedIndex < maxIndex && applyBatch(maxIndex) && appliedIndex < maxIndex) {
        if (deferredEntry != null) {
          thread.schedule(() -> executor.execute(this::runStep), APPLY_RETRY_DELAY.toNanos());
        } else {
          executor.execute(this::runStep);
        }
      } else if (request != null && !stopped) {
        startCopy(request);
      } else if (requestCount.addAndGet(-seenCount) != 0) {
        executor.execute(this::runStep);
      }
    } catch (IOException | RuntimeException | Error e) {
      thread.fail(e);
    } finally {
      stepLock.unlock();
    }
  }

  /** Returns false if the next entry is purged, damaged or declined. */
  private boolean applyBatch(long maxIndex) throws IOException {
    if (appliedIndex < declinedIndex) {
      return false;
    }
    if (deferredEntry != null) {
      // A read of it from the disk would scan its segment.
      if (!listener.canApply(deferredEntry.payload())) {
        return true;
      }
      setDeferredEntry(null);
    }
    long nextIndex = appliedIndex + 1;
    Batch batch = log.getTail().getEntries(nextIndex, maxIndex, READ_BYTES);
    if (batch != null) {
      reader.close();
    } else if (!needsCopy()) {
      long lastIndex = Math.min(maxIndex, log.getTail().getBaseIndex());
      batch = reader.readEntries(nextIndex, lastIndex, READ_BYTES, READ_COUNT);
    }
    if (batch == null) {
      if (!needsCopy()) {
        LOG.warn("Log entry {} is damaged, so only a copy of the store can continue", nextIndex);
        damagedIndex = log.getTail().getBaseIndex();
      }
      return false;
    }
    lookahead.announceEntries(batch.entries());
    for (Entry entry : batch.entries()) {
      if (stopped) {
        break;
      }
      if (entry.kind() == Entry.Kind.COMMAND && !listener.canApply(entry.payload())) {
        setDeferredEntry(entry);
        break;
      }
      if (entry.kind() == Entry.Kind.COMMAND && !tryApplyEntry(entry)) {
        return false;
      }
      appliedIndex = entry.index();
    }
    return true;
  }

  private boolean tryApplyEntry(Entry entry) {
    try {
      listener.apply(new LogPosition(entry.term(), entry.index()), entry.payload());
      return true;
    } catch (CopyRequiredException e) {
      LOG.warn(
          "Copying the store instead of applying log entry {}: {}", entry.index(), e.getMessage());
      declinedIndex = entry.index();
      return false;
    }
  }

  private void setDeferredEntry(@Nullable Entry entry) {
    deferredEntry = entry;
    log.setAllocationPaused(entry != null);
  }

  private void startCopy(CopyRequest request) {
    if (appliedIndex >= request.minimumIndex()) {
      finishCopy();
      return;
    }
    var _ =
        listener
            .installSnapshot(request.source(), request.minimumIndex())
            .whenComplete(
                (position, failure) -> {
                  if (failure == null) {
                    initialPosition = position;
                    appliedIndex = position.index();
                    onCheckpoint(position.index());
                    thread.execute(this::finishCopy);
                  } else if (!stopped) {
                    LOG.warn(
                        "Copying the store from member {} failed and will be retried: {}",
                        request.source().id(),
                        String.valueOf(
                            failure instanceof CompletionException ? failure.getCause() : failure));
                    thread.schedule(this::finishCopy, COPY_RETRY_DELAY.toNanos());
                  }
                });
  }

  private void finishCopy() {
    copyRequest = null;
    executor.execute(this::runStep);
  }

  /** Waits for the entry that is being applied, but not for a copy. */
  void stop() throws IOException {
    stopped = true;
    stepLock.lock();
    try {
      reader.close();
    } finally {
      stepLock.unlock();
    }
  }
}
