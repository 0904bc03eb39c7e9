package dev.tidemark.client.blocking;

import dev.tidemark.base.concurrent.SpinLock;
import dev.tidemark.client.core.ClientCore;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the retries of an application that calls {@code begin} and {@code commit} itself, so
 * that they get reservations as those of {@code run} do (journal/plain-retries.md). Thread-safe.
 *
 * <p>It keeps a {@link RetrySequence} for each recent conflict. A transaction that continues one
 * removes it, owns it during its vote, and adds it again if it conflicts too.
 */
final class RetryDetector {
  /** The longest backoff after which a transaction counts as a retry. */
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Bounds the searches of {@code begin} and of a vote. Small sequences are evicted first. */
  private static final int MAX_SEQUENCE_COUNT = 64;

  final ClientCore core;

  private final SpinLock lock = new SpinLock();

  /** In the order of their last conflicts. Guarded by {@link #lock}. */
  private final List<RetrySequence> sequences = new ArrayList<>();

  /** Lets a client without recent conflicts skip the lock. */
  private volatile boolean hasSequences;

  private boolean isCleanupScheduled;

  RetryDetector(ClientCore core) {
    this.core = core;
  }

  /** Returns the sequence whose last attempt began on {@code threadId}, without removing it. */
  @Nullable RetrySequence findByThread(long threadId) {
    if (!hasSequences) {
      return null;
    }
    lock.lock();
    try {
      removeExpired();
      for (RetrySequence sequence : sequences.reversed()) {
        if (sequence.threadId == threadId) {
          return sequence;
        }
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  boolean hasSequences() {
    return hasSequences;
  }

  /** Removes and returns the latest large sequence whose targets match {@code targetOids}. */
  @Nullable RetrySequence takeByTargets(LongSet targetOids) {
    // A comparison may take milliseconds, so it holds no lock.
    for (RetrySequence sequence : listSequences().reversed()) {
      if (sequence.isLarge() && sequence.matchesTargets(targetOids) && tryTake(sequence)) {
        return sequence;
      }
    }
    return null;
  }

  private List<RetrySequence> listSequences() {
    lock.lock();
    try {
      removeExpired();
      return List.copyOf(sequences);
    } finally {
      lock.unlock();
    }
  }

  /** Removes {@code sequence}, and returns whether no other transaction has taken it before. */
  boolean tryTake(RetrySequence sequence) {
    lock.lock();
    try {
      sequences.remove(sequence);
      hasSequences = !sequences.isEmpty();
      boolean wasTaken = sequence.isTaken;
      sequence.isTaken = true;
      return !wasTaken;
    } finally {
      lock.unlock();
    }
  }

  void addSequence(RetrySequence sequence) {
    if (insertSequence(sequence)) {
      core.scheduleTask(MAX_BACKOFF_NANOS, this::cleanUpSequences);
    }
  }

  /** Returns whether the caller must schedule the cleanup, which may run the session's tasks. */
  private boolean insertSequence(RetrySequence sequence) {
    lock.lock();
    try {
      removeExpired();
      // A thread's earlier sequence is found only by its targets from now on.
      sequences.removeIf(other -> other.threadId == sequence.threadId && !other.isLarge());
      if (sequences.size() == MAX_SEQUENCE_COUNT) {
        sequences.remove(
            sequences.stream()
                .filter(other -> !other.isLarge())
                .findFirst()
                .orElse(sequences.getFirst()));
      }
      sequences.add(sequence);
      hasSequences = true;
      boolean wasCleanupScheduled = isCleanupScheduled;
      isCleanupScheduled = true;
      return !wasCleanupScheduled;
    } finally {
      lock.unlock();
    }
  }

  /** Frees the plans of a client that begins no further transaction. */
  private void cleanUpSequences() {
    boolean isRepeated;
    lock.lock();
    try {
      removeExpired();
      isCleanupScheduled = hasSequences;
      isRepeated = isCleanupScheduled;
    } finally {
      lock.unlock();
    }
    if (isRepeated) {
      core.scheduleTask(MAX_BACKOFF_NANOS, this::cleanUpSequences);
    }
  }

  private void removeExpired() {
    long nowNanos = core.getNanos();
    while (!sequences.isEmpty()
        && nowNanos - sequences.getFirst().conflictNanos > MAX_BACKOFF_NANOS) {
      sequences.removeFirst();
    }
    hasSequences = !sequences.isEmpty();
  }
}
