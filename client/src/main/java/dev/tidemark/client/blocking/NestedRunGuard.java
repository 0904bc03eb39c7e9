package dev.tidemark.client.blocking;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps {@code read} from repeating a body whose nested {@code run} may have committed. */
final class NestedRunGuard {
  /** The runs that may have committed since the outermost {@code read} of this thread began. */
  private final ScopedValue<AtomicLong> runCount = ScopedValue.newInstance();

  /** Calls one attempt of a {@code read}, and makes its failure permanent after a nested run. */
  <R extends @Nullable Object> R callReadBody(Supplier<R> body) {
    AtomicLong count = runCount.isBound() ? runCount.get() : new AtomicLong();
    long initialCount = count.get();
    try {
      return ScopedValue.where(runCount, count).call(body::get);
    } catch (UnavailableException | SnapshotTooOldException failure) {
      if (count.get() == initialCount) {
        throw failure;
      }
      throw new TidemarkException(
          "The body of read failed after it had called run, whose commits stay saved. It was not"
              + " repeated, since that would commit them again",
          failure);
    }
  }

  <R extends @Nullable Object> R callRun(Supplier<R> run) {
    boolean mayHaveCommitted = true;
    try {
      return run.get();
    } catch (ConflictException | UnavailableException | SnapshotTooOldException notSaved) {
      mayHaveCommitted = false;
      throw notSaved;
    } finally {
      if (mayHaveCommitted && runCount.isBound()) {
        runCount.get().incrementAndGet();
      }
    }
  }
}
