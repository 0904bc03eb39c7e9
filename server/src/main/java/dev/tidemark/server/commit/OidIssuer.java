package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.server.commit.budget.IndexPageBudget;
import dev.tidemark.server.commit.budget.OidBudget;
import dev.tidemark.server.commit.validation.RequestChecks;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.OidHistory;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides the allocations and claims of one term. The commit scheduler owns it. */
final class OidIssuer {
  private final CommitContext context;
  private final Proposer proposer;
  private final OidBudget budget;
  private final IndexPageBudget indexPageBudget;
  private PooledOids pooledOids;

  /** The next OID once every proposed allocation is applied, apart from new nodes. */
  private long proposedNextOid;

  /** The history of a {@link Command.StartOidHistory} that is proposed but not applied. */
  private @Nullable OidHistory proposedHistory;

  OidIssuer(
      CommitContext context, Proposer proposer, OidBudget budget, IndexPageBudget indexPageBudget) {
    this.context = context;
    this.proposer = proposer;
    this.budget = budget;
    this.indexPageBudget = indexPageBudget;
    this.pooledOids = new PooledOids(Limits.END_CLIENT_OID, context.scheduler().getNanos());
  }

  /** Call it once the term's epoch is applied, and so every allocation of earlier terms. */
  void startAt(long nextOid) {
    pooledOids = new PooledOids(nextOid, context.scheduler().getNanos());
  }

  void allocateOids(AllocateOids allocation, Consumer<PrimaryReply> reply) {
    String error = RequestChecks.findError(allocation, List.of(), _ -> ObjectKind.PLAIN);
    if (error != null) {
      reply.accept(new Refused(ErrorCode.INVALID_REQUEST, error));
      return;
    }
    ReplicatedState state = context.state().get();
    ObjectStore store = context.environment().store();
    long nextOid = Math.max(proposedNextOid, state.getNextOid());
    long endOid = Math.max(nextOid, allocation.minimumOid()) + allocation.count();
    long limitOid = endOid > nextOid ? computeLimitOid(state) : endOid;
    // No earlier backup has an object, so these OIDs begin a new database.
    boolean importing =
        allocation.minimumOid() > 0
            && (state.getLastCommitTid() == 0 || ImportGuard.isImportUnfinished(store, state));
    Refused refusal = ImportGuard.findRefusal(allocation, store, state);
    if (refusal == null) {
      refusal = indexPageBudget.findClaimRefusal(allocation.minimumOid());
    }
    if (refusal == null && endOid > limitOid && !importing) {
      refusal = createMarginRefusal(allocation, nextOid, limitOid);
    }
    if (refusal == null) {
      refusal = budget.acquireOids(allocation.count());
    }
    if (refusal != null) {
      reply.accept(refusal);
      return;
    }
    if (endOid > limitOid) {
      startHistory(Math.max(nextOid, allocation.minimumOid()));
    }
    proposedNextOid = endOid;
    proposer.propose(
        new Command.AllocateOids(allocation.count(), allocation.minimumOid()),
        CommitCoordinator.whenApplied(
            firstOid -> reply.accept(completeAllocation(allocation, firstOid)), reply));
  }

  private long computeLimitOid(ReplicatedState state) {
    if (proposedHistory == null && !state.getOidHistory().isStarted()) {
      startHistory(state.getNextOid());
    }
    return (proposedHistory != null ? proposedHistory : state.getOidHistory())
        .computeClientEndOid();
  }

  private void startHistory(long nextOid) {
    OidHistory history = OidHistory.createAt(nextOid);
    proposedHistory = history;
    Runnable onApplied =
        () -> proposedHistory = history.equals(proposedHistory) ? null : proposedHistory;
    proposer.propose(
        new Command.StartOidHistory(nextOid), CommitCoordinator.whenApplied(onApplied, _ -> {}));
  }

  private PrimaryReply completeAllocation(AllocateOids allocation, long firstOid) {
    if (firstOid == 0) {
      return new Refused(ErrorCode.INVALID_REQUEST, "OIDs end at " + (Limits.END_CLIENT_OID - 1));
    }
    long waitNanos = 0;
    if (allocation.minimumOid() > 0) {
      waitNanos =
          pooledOids.recordClaim(
              allocation.clientId(), allocation.minimumOid(), context.scheduler().getNanos());
    } else if (allocation.clientId() != AllocateOids.NO_CLIENT_ID) {
      pooledOids.recordBlock(allocation.clientId(), firstOid, allocation.count());
    }
    return new OidBlock(firstOid, allocation.count(), Math.ceilDiv(waitNanos, 1_000_000));
  }

  /** The limit rises with time, so an allocation is repeated. */
  private static Refused createMarginRefusal(AllocateOids allocation, long nextOid, long limitOid) {
    String reason =
        "a restore of an earlier backup would issue the OIDs from %s on again. That limit rises by up to 200,000 per second"
            .formatted(limitOid);
    return allocation.minimumOid() > nextOid
        ? new Refused(
            ErrorCode.INVALID_REQUEST,
            "Cannot claim OID %s: %s. To claim more at once, do so before a new database's first commit, or use 'tidemark import'"
                .formatted(allocation.minimumOid(), reason))
        : new Refused(
            ErrorCode.OVERLOADED,
            "Cannot allocate %s OIDs now: %s".formatted(allocation.count(), reason));
  }
}
