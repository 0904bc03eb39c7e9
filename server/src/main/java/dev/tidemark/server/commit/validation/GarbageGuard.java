package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps votes from writing garbage, and from adding references to it (G2). It stands for a lock on
 * each of those objects. The commit scheduler owns it.
 */
public final class GarbageGuard {
  private static final Refused UNDECIDED =
      new Refused(
          ErrorCode.UNAVAILABLE, "A garbage collection is deciding about an object of the commit");
  private static final Refused IMPORT_DELAYED =
      new Refused(ErrorCode.UNAVAILABLE, "An import cannot start during a garbage collection");

  /** Null outside a retirement and its sweep. */
  private @Nullable LongPredicate guardedOids;

  /** 0 while the guarded objects may still turn out to be in use. */
  private long retiredTid;

  private @Nullable List<Write> exemptWrites;

  /** Delays the votes that use {@code candidateOids}. */
  public void guardCandidates(LongPredicate candidateOids) {
    guardRetired(candidateOids, 0);
  }

  /** Rejects the votes that use the objects which the commit {@code tid} has retired. */
  public void guardRetired(LongPredicate retiredOids, long tid) {
    guardedOids = retiredOids;
    retiredTid = tid;
  }

  public void releaseObjects() {
    guardedOids = null;
    exemptWrites = null;
  }

  /** Lets the vote with this very list pass all validation: it deletes nodes, among others. */
  public void exemptWrites(List<Write> writes) {
    exemptWrites = writes;
  }

  @SuppressWarnings("ReferenceEquality") // No client can send the same instance.
  boolean isExempt(Vote vote) {
    return vote.writes() == exemptWrites;
  }

  @Nullable PrimaryReply findRejection(Footprint footprint) {
    LongPredicate guarded = guardedOids;
    if (guarded == null) {
      return null;
    }
    for (Write write : footprint.loggedWrites()) {
      // The batches of an import declare no references.
      if (write.oid() == ImportMarker.OID) {
        return IMPORT_DELAYED;
      }
      if (guarded.test(write.oid())) {
        return createRejection(footprint.vote(), write.oid(), ErrorCode.OBJECT_DELETED, "writes");
      }
    }
    // An undo checks this object if it restores a version whose references are unknown.
    for (long oid : footprint.vote().checkedOids()) {
      if (oid == GarbageOptions.FIRST_RETIRED_SET_OID && retiredTid == 0) {
        return UNDECIDED;
      }
    }
    for (long oid : footprint.vote().addedReferences()) {
      if (guarded.test(oid)) {
        return createRejection(
            footprint.vote(), oid, ErrorCode.DANGLING_REFERENCE, "adds a reference to");
      }
    }
    return null;
  }

  private PrimaryReply createRejection(Vote vote, long oid, ErrorCode code, String action) {
    if (retiredTid == 0) {
      return UNDECIDED;
    }
    return vote.snapshotTid() < retiredTid
        ? new Conflict(new long[] {oid}, new long[] {retiredTid}, false, retiredTid)
        : new Refused(
            code,
            "The commit %s object %s, which no root reached and garbage collection retired at TID %s"
                .formatted(action, oid, retiredTid));
  }
}
