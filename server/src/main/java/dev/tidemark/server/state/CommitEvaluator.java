package dev.tidemark.server.state;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.Patch;
import java.util.List;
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

  /**
   * The input of the store and the change log.
   *
   * @param versions the whole versions, in ascending OID order
   * @param patches the other versions
   * @param invalidatedOids one or more, in ascending order
   */
  record Result(
      List<Write> versions, List<Patch> patches, long[] invalidatedOids, CommitRecord record) {}

  /** Announces the checkpoint after which the commits follow. */
  default void startAt(long lastCommitTid) {}

  /** {@code oidAllocator} issues the OIDs of the objects that the evaluation itself creates. */
  Result evaluateCommit(Command.Commit commit, long previousTid, LongSupplier oidAllocator);
}
