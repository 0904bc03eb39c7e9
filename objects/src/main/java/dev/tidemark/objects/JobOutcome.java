package dev.tidemark.objects;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.protocol.ErrorCode;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * What one call of a job has saved. The client's exceptions describe one transaction, and most say
 * that nothing was saved, so a job throws them only while that holds for all of its members.
 * Thread-safe.
 */
final class JobOutcome {
  private final String methodName;
  private final String itemName;
  private final String remedy;
  private final LongAdder savedCount = new LongAdder();
  private volatile boolean hasUnknownOutcome;

  JobOutcome(String methodName, String remedy) {
    this(methodName, "members", remedy);
  }

  /** {@code itemName} is the plural of what the job writes. */
  JobOutcome(String methodName, String itemName, String remedy) {
    this.methodName = methodName;
    this.itemName = itemName;
    this.remedy = remedy;
  }

  /** Runs the steps of an index build or drop that follow its first commit. */
  static void runRemainingSteps(String methodName, Runnable steps) {
    runRemainingSteps(methodName, "Call it again to resume", steps);
  }

  static void runRemainingSteps(String methodName, String remedy, Runnable steps) {
    try {
      steps.run();
    } catch (TidemarkException failure) {
      boolean namesDamagedMember =
          failure instanceof RefusedException refusal
              && refusal.getCode() == ErrorCode.DAMAGED_RECORD;
      throw isJobFailure(failure) || namesDamagedMember
          ? failure
          : new IncompleteJobException(
              "%s stopped after %s, and its earlier commits stay saved. %s"
                  .formatted(methodName, describeCause(failure), remedy),
              0,
              failure);
    }
  }

  /** Runs the whole call. */
  long runJob(LongSupplier job) {
    try {
      return job.getAsLong();
    } catch (TidemarkException failure) {
      long count = savedCount.sum();
      if (isJobFailure(failure) || (count == 0 && !hasUnknownOutcome)) {
        throw failure;
      }
      throw new IncompleteJobException(
          "%s stopped after %s. It has saved its changes to %s%s %s. %s"
              .formatted(
                  methodName,
                  describeCause(failure),
                  hasUnknownOutcome ? "at least " : "",
                  count,
                  itemName,
                  remedy),
          count,
          failure);
    }
  }

  /** Runs one {@code transaction} that writes members, and adds their number. */
  <R> R commitBatch(Supplier<R> transaction, ToIntFunction<R> memberCounter) {
    try {
      R result = transaction.get();
      savedCount.add(memberCounter.applyAsInt(result));
      return result;
    } catch (CommitOutcomeUnknownException unknown) {
      hasUnknownOutcome = true;
      throw unknown;
    }
  }

  long getSavedCount() {
    return savedCount.sum();
  }

  /** Returns whether it describes a member, a value, an index or a job, and not a transaction. */
  private static boolean isJobFailure(TidemarkException failure) {
    return failure instanceof MemberUpdateException
        || failure instanceof UniqueViolationException
        || failure instanceof IncompleteJobException
        || failure instanceof SchemaException
        || failure instanceof IncompleteIndexException;
  }

  /** It omits the cause's message, which may say that nothing was saved. */
  private static String describeCause(TidemarkException failure) {
    return failure.getCause() instanceof InterruptedException
        ? "an interrupt"
        : "a step failed with " + failure.getClass().getSimpleName();
  }
}
