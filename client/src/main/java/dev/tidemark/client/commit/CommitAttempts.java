package dev.tidemark.client.commit;

import dev.tidemark.protocol.CommitId;
import org.jspecify.annotations.Nullable;

/** The latest commit ID of one transaction, for a caller that has lost the result. Thread-safe. */
public final class CommitAttempts {
  private @Nullable CommitId lastCommitId;
  private boolean abandoned;

  /** Runs before {@code commitId} is sent, and throws if it must not be. */
  public synchronized void recordAttempt(CommitId commitId) {
    if (abandoned) {
      throw new IllegalStateException("The caller has abandoned the commit");
    }
    lastCommitId = commitId;
  }

  /**
   * Prevents attempts under new IDs, and returns the only ID that may be saved, or null if there is
   * none. It allocates nothing.
   */
  public synchronized @Nullable CommitId abandonCommit() {
    abandoned = true;
    return lastCommitId;
  }
}
