package dev.tidemark.client.core;

import dev.tidemark.client.ConflictException;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a transaction asks the primary to validate and save.
 *
 * @param commitIdObserver learns each commit ID before it is sent
 * @param cacheAdmission whether the written versions enter the cache
 */
record CommitRequest(
    SnapshotPoint point,
    List<Write> writes,
    long[] checkedOids,
    long[] checkedTids,
    Consumer<CommitId> commitIdObserver,
    String label,
    long reservationId,
    boolean cacheAdmission) {

  Vote toVote(CommitId commitId, boolean finish) {
    commitIdObserver.accept(commitId);
    return new Vote(
        commitId, point.tid(), writes, checkedOids, checkedTids, label, reservationId, finish);
  }

  /** Reports {@code conflict} to the session, and returns the application's exception. */
  ConflictException reportConflict(Session session, Conflict conflict) {
    session.counters.conflicts.increment();
    for (int index = 0; conflict.cacheFault() && index < conflict.oids().length; index++) {
      long oid = conflict.oids()[index];
      if (conflict.currentTids()[index] <= point.tid()) {
        session.reportCacheFault(point.generation(), oid);
        break;
      }
    }
    return new ConflictException(point.tid(), conflict.oids(), conflict.currentTids());
  }
}
