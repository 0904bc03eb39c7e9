package dev.tidemark.client;

import dev.tidemark.protocol.CommitId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The commit may or may not be saved. Do not repeat it; pass {@link #getCommitId} to {@link
 * TidemarkClient#resolveCommit}.
 */
public final class CommitOutcomeUnknownException extends TidemarkException {
  /** Null only in an instance that is allocated ahead and not yet thrown. */
  private @Nullable CommitId commitId;

  public CommitOutcomeUnknownException(CommitId commitId, String reason) {
    this.commitId = commitId;
    super(reason);
  }

  /** Allocates an instance before a commit is sent, without the cost of a stack trace. */
  public CommitOutcomeUnknownException() {
    super("an Error has lost the result");
  }

  /** Completes an instance that was allocated ahead. It needs no heap. */
  public CommitOutcomeUnknownException describeFailure(CommitId sentId, Error cause) {
    commitId = sentId;
    initCause(cause);
    // Without heap the JVM leaves the trace empty, and throws nothing.
    fillInStackTrace();
    return this;
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The overridden method takes the lock.
  public Throwable fillInStackTrace() {
    return commitId == null ? this : super.fillInStackTrace();
  }

  @Override
  public String getMessage() {
    return "The outcome of "
        + commitId
        + " is unknown: "
        + super.getMessage()
        + "; call resolveCommit";
  }

  public CommitId getCommitId() {
    return Objects.requireNonNull(commitId);
  }
}
