package dev.tidemark.server.commit.collection;

import dev.tidemark.server.commit.validation.GarbageGuard;
import dev.tidemark.server.commit.validation.ValidationContext;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.StoreReader;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What garbage collection uses of one term's primary.
 *
 * @param voteBarrier returns a test of whether all votes that were open at its call have ended
 * @param isOpen whether the term still lasts, for any thread
 */
public record CollectionContext(
    ValidationContext validation,
    Committer committer,
    GarbageGuard guard,
    Supplier<BooleanSupplier> voteBarrier,
    BooleanSupplier isOpen,
    long heapBytes) {
  private static final int HEAP_BYTES_PER_TRACED_OID = 16 << 10;
  private static final int HEAP_BYTES_PER_SWEPT_OID = 128 << 10;

  /** A timer cannot be cancelled, and retains the primary of an ended term until it is due. */
  private static final long MAX_TIMER_NANOS = TimeUnit.SECONDS.toNanos(10);

  StoreReader getStore() {
    return validation.store();
  }

  ReplicatedState getState() {
    return validation.state().get();
  }

  /** Returns how many objects one step reads. More of them lie closer together on the disk. */
  int getTraceStepOids() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_TRACED_OID, 2, 1 << 18);
  }

  /** Returns how many objects one commit deletes. Its locks delay the commit scheduler. */
  int getSweepStepOids() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_SWEPT_OID, 2, 2048);
  }

  /** Runs {@code work} on a load thread, and then its result on the commit scheduler. */
  void runInBackground(Supplier<Runnable> work) {
    if (isOpen.getAsBoolean()) {
      validation.loadExecutor().execute(() -> runAfter(0, work.get()));
    }
  }

  /** Runs {@code task} on the commit scheduler, unless the term ends before. */
  void runAfter(long delayNanos, Runnable task) {
    if (delayNanos > MAX_TIMER_NANOS) {
      runAfter(MAX_TIMER_NANOS, () -> runAfter(delayNanos - MAX_TIMER_NANOS, task));
      return;
    }
    Runnable guarded =
        () -> {
          if (isOpen.getAsBoolean()) {
            task.run();
          }
        };
    if (delayNanos == 0) {
      validation.scheduler().execute(guarded);
    } else {
      validation.scheduler().schedule(delayNanos, guarded);
    }
  }
}
