package dev.tidemark.client;

import dev.tidemark.protocol.CommitId;

/**
 * The commit may or may not be saved. Do not repeat it; pass {@link #getCommitId} to {@link
 * TidemarkClient#resolveCommit}.
 */
public final class CommitOutcomeUnknownException extends TidemarkException {
  private final CommitId commitId;

  public CommitOutcomeUnknownException(CommitId commitId, String reason) {
    super("The outcome of " + commitId + " is unknown: " + reason + "; call resolveCommit");
    this.commitId = commitId;
  }

  public CommitId getCommitId() {
    return commitId;
  }
}
