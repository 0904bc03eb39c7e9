package dev.tidemark.storage.run;

import dev.tidemark.tree.MalformedTreeException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes a flush or a merge ahead of the commit that installs it. Thread-safe. */
final class MergeTask implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergeTask.class);

  /** Whether this task or a vote has found its inputs intact. It does not retain the result. */
  final AtomicBoolean inputsRead = new AtomicBoolean();

  /** Held during the computation. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Null once it has started or is cancelled, which releases the commit that it refers to. */
  private volatile @Nullable Supplier<RunMerger.Result> computation;

  private final Runnable malformedInputListener;
  private RunMerger.@Nullable Result result;

  /** {@code malformedInputListener} runs if an input does not decode. */
  MergeTask(Supplier<RunMerger.Result> computation, Runnable malformedInputListener) {
    this.malformedInputListener = malformedInputListener;
    this.computation = computation;
  }

  @Override
  public void run() {
    lock.lock();
    try {
      Supplier<RunMerger.Result> started = computation;
      computation = null;
      if (started != null) {
        result = started.get();
        inputsRead.set(true);
      }
    } catch (MalformedTreeException _) {
      malformedInputListener.run();
    } catch (RuntimeException failure) {
      // The map may be gone. Otherwise apply repeats the merge, and reports a failure that remains.
      LOGGER.debug("A merge of runs has failed", failure);
    } finally {
      lock.unlock();
    }
  }

  /** Waits only if another thread is computing. Returns null if the caller must compute it. */
  RunMerger.@Nullable Result awaitResult() {
    cancel();
    lock.lock();
    try {
      return result;
    } finally {
      lock.unlock();
    }
  }

  void cancel() {
    computation = null;
  }
}
