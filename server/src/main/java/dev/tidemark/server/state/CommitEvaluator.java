package dev.tidemark.server.state;

import dev.tidemark.storage.ChangeSet;
import java.util.function.LongSupplier;

/**
 * Computes what an accepted commit stores. The {@link StateMachine} calls it on the apply thread,
 * in TID order, and never for a commit that a fence or a term has rejected.
 *
 * <p>The result must be the same on every server and in every replay. After a crash the store may
 * already hold this commit and later ones, so an implementation reads it only at {@code
 * previousTid}.
 */
public interface CommitEvaluator {

  /** Announces the checkpoint after which the commits follow. */
  default void startAt(long lastCommitTid) {}

  /** Announces the cluster's format level for the commits that follow. */
  default void setFormatLevel(int level) {}

  /** {@code oidAllocator} issues the OIDs of the objects that the evaluation itself creates. */
  ChangeSet evaluateCommit(PreparedCommit prepared, long previousTid, LongSupplier oidAllocator);

  /** Frees what the last result holds. It is unreadable afterwards. */
  default void releaseResult() {}
}
