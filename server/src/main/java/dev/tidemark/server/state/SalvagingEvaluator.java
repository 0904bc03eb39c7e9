package dev.tidemark.server.state;

import dev.tidemark.protocol.Limits;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.storage.run.RunEvaluator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Evaluates a log that changes damaged nodes, for the first state of a new cluster.
 *
 * <p>Nothing tells how many nodes a write into a damaged leaf created, so the replay's next OID may
 * be lower than the original's, and belong to an object of a later commit. New nodes therefore get
 * OIDs from a separate range, which no cache of the old cluster would survive.
 */
public final class SalvagingEvaluator implements CommitEvaluator {
  /** Far more nodes than the log after one checkpoint can create. */
  private static final long NODE_OID_MARGIN = 1L << 28;

  private final MapEvaluator evaluator;
  private final long storedTid;
  private long nextNodeOid;

  /** Evaluates only the commits that {@code store} lacks. */
  public SalvagingEvaluator(
      ObjectStore store, long firstNodeOid, EnvelopeBuffer.Overflow overflow) {
    storedTid = store.getLastTid();
    nextNodeOid = firstNodeOid;
    NodeCachingStore nodes = new NodeCachingStore(store);
    evaluator =
        new MapEvaluator(
            nodes,
            SalvagingNodeStore.UPDATER,
            new RunEvaluator(nodes.getRuns(), /* skipsDamage= */ true),
            overflow);
    evaluator.startAt(storedTid);
  }

  /**
   * Returns an OID above all that the log issued.
   *
   * @param stateWithoutNodes the result of a replay that created no nodes
   */
  public static long computeFirstNodeOid(ReplicatedState stateWithoutNodes) {
    return Math.min(
        stateWithoutNodes.getNextOid() + NODE_OID_MARGIN, Limits.MAX_OID - NODE_OID_MARGIN);
  }

  @Override
  public void setFormatLevel(int level) {
    evaluator.setFormatLevel(level);
  }

  @Override
  public void releaseResult() {
    evaluator.releaseResult();
  }

  @Override
  public ChangeSet evaluateCommit(
      PreparedCommit prepared, long previousTid, LongSupplier oidAllocator) {
    Command.Commit commit = prepared.commit();

    // The new cluster keeps no invalidations, but each must name an object.
    long[] invalidatedOids = {commit.mutations().getFirst().oid()};
    if (commit.tid() <= storedTid) {
      return new ChangeSet(
          commit.tid(), List.of(), List.of(), List.of(), invalidatedOids, commit.record());
    }
    ChangeSet result = evaluator.evaluateCommit(prepared, previousTid, () -> nextNodeOid++);
    return new ChangeSet(
        commit.tid(),
        result.versions(),
        result.patches(),
        result.deltas(),
        invalidatedOids,
        commit.record());
  }
}
