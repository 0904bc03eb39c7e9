package dev.tidemark.client.commit;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.client.session.UnnamedVersions;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction asks the primary to validate and save.
 *
 * @param writes of objects, as they enter the cache
 * @param compressedWrites of objects and maps, as they are sent
 * @param commitIdObserver learns each commit ID before it is sent
 * @param contentionObserver learns that its conflict is on an object that another reserves
 * @param cacheAdmission whether the written versions enter the cache
 */
public record CommitRequest(
    SnapshotPoint point,
    List<Write> writes,
    List<Write> compressedWrites,
    long[] checkedOids,
    long[] checkedTids,
    long[] addedReferences,
    boolean danglingAllowed,
    long[] protectedOids,
    Consumer<CommitId> commitIdObserver,
    Runnable contentionObserver,
    String clientName,
    String label,
    byte[] metadata,
    long[] undoneTids,
    long reservationId,
    long loggedLocksId,
    boolean batch,
    boolean cacheAdmission) {

  /** A smaller vote costs about as much to send as to check. */
  private static final int MIN_PRECHECKED_BYTES = 8 << 10;

  /**
   * Returns the conflict that the invalidations since the snapshot already prove, or null. It saves
   * the upload of a large vote that would lose. A vote with a reservation is always sent, because
   * it releases the reservation.
   */
  @Nullable ConflictException findKnownConflict(Session session) {
    if (reservationId != 0 || session.watermark.getTid() == point.tid() || !isLarge()) {
      return null;
    }
    LongOpenHashSet writtenOids = new LongOpenHashSet(writes.size());
    for (Write write : writes) {
      // An explicit read TID, which is below CREATE, may name a version after the snapshot.
      if (write.readTid() >= Write.CREATE) {
        writtenOids.add(write.oid());
      }
    }
    Long2LongSortedMap changes =
        session.watermark.recent.findChanges(point.tid(), writtenOids::contains);
    if (changes.isEmpty()) {
      return null;
    }
    session.counters.conflicts.increment();
    return new ConflictException(
        point.tid(), changes.keySet().toLongArray(), changes.values().toLongArray());
  }

  /** Returns null for a vote with a reservation, for which others may be waiting. */
  public LockRequests.@Nullable Kind getLockRequestKind() {
    if (reservationId != 0) {
      return null;
    }
    return batch ? LockRequests.Kind.BATCH : LockRequests.Kind.VOTE;
  }

  /** Returns whether the primary would have nothing to validate. */
  public boolean isEmpty() {
    return compressedWrites.isEmpty() && checkedOids.length == 0;
  }

  private boolean isLarge() {
    long sizeBytes = 0;
    for (int index = 0; index < writes.size() && sizeBytes < MIN_PRECHECKED_BYTES; index++) {
      byte[] envelope = writes.get(index).envelope();
      sizeBytes += Long.BYTES + (envelope == null ? 0 : envelope.length);
    }
    return sizeBytes >= MIN_PRECHECKED_BYTES;
  }

  /** Returns a new ID that the observer has seen. If that throws, fails the operation instead. */
  @Nullable CommitId createCommitId(Operation<?> operation) {
    CommitId commitId = operation.session.createCommitId();
    try {
      commitIdObserver.accept(commitId);
      return commitId;
    } catch (Throwable e) {
      operation.fail(new TidemarkException("The commit ID observer failed; nothing was saved", e));
      return null;
    }
  }

  Vote toVote(CommitId commitId, boolean finish, long clientMicros) {
    return new Vote(
        commitId,
        point.tid(),
        compressedWrites,
        checkedOids,
        checkedTids,
        addedReferences,
        danglingAllowed,
        protectedOids,
        clientName,
        label,
        metadata,
        reservationId,
        batch,
        finish,
        undoneTids,
        clientMicros,
        /* writer= */ "",
        /* writerKeyId= */ "",
        loggedLocksId);
  }

  /** Caches the current versions that precede a conflict (I7). */
  void installVersions(Session session, Link link, Fetched current) {
    if (cacheAdmission) {
      UnnamedVersions.install(session, link, current.publishedTid(), current.versions());
    }
  }

  /** Reports {@code conflict} to the session, and returns the application's exception. */
  ConflictException reportConflict(Session session, Conflict conflict) {
    session.counters.conflicts.increment();
    if (conflict.contended()) {
      contentionObserver.run();
    }
    for (int index = 0; conflict.cacheFault() && index < conflict.oids().length; index++) {
      long oid = conflict.oids()[index];
      if (conflict.currentTids()[index] <= point.tid()) {
        session.reportCacheFault(point.generation(), oid);
        break;
      }
    }
    return new ConflictException(
        point.tid(), conflict.oids(), conflict.currentTids(), conflict.keys(), (_, _) -> null);
  }
}
