package dev.tidemark.client;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Limits;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A snapshot plus buffered writes, which its own reads see. Nothing reaches a server before {@link
 * #commit} or {@link #vote}. A failed commit ends the transaction.
 *
 * <p>A write past a limit in {@link Limits} throws {@link IllegalArgumentException} at once. Writes
 * copy their arguments. {@code referencedOids} lists every object that {@code data} points to; if
 * it is empty, the references are {@linkplain References#UNKNOWN unknown}.
 */
public interface Transaction extends ReadTransaction {
  /** Creates an object and returns its new OID. */
  long create(byte[] data, References references);

  default long create(byte[] data, long... referencedOids) {
    return create(data, References.fromArguments(referencedOids));
  }

  /** Creates an object under an allocated or claimed {@code oid}, which must never have existed. */
  Transaction create(long oid, byte[] data, References references);

  default Transaction create(long oid, byte[] data, long... referencedOids) {
    return create(oid, data, References.fromArguments(referencedOids));
  }

  /**
   * Creates an immutable blob from {@code upload}, whose stream it closes, and returns its OID. If
   * the commit fails, another transaction can pass the same upload. If the upload has expired, the
   * commit throws a {@link StaleVersionException}. {@link #delete} deletes a blob, and leaves its
   * chunks to garbage collection.
   */
  long createBlob(BlobUpload upload);

  /** Same as {@link TidemarkClient#allocateOids}. */
  long allocateOids(int count);

  /** Writes an object. The commit conflicts if the object changed after the snapshot. */
  Transaction store(long oid, byte[] data, References references);

  default Transaction store(long oid, byte[] data, long... referencedOids) {
    return store(oid, data, References.fromArguments(referencedOids));
  }

  /**
   * Writes an object that the caller read outside this transaction. The commit conflicts unless the
   * object's current version starts at {@code readTid}; 0 means that it has never existed.
   */
  Transaction storeIfCurrent(long oid, long readTid, byte[] data, References references);

  default Transaction storeIfCurrent(long oid, long readTid, byte[] data, long... referencedOids) {
    return storeIfCurrent(oid, readTid, data, References.fromArguments(referencedOids));
  }

  /**
   * Deletes an object. The commit conflicts if the object changed or gained a reference after the
   * snapshot. Earlier references to it are not checked. A later commit that writes {@code oid}
   * fails with a {@link RefusedException}, unless it is an {@linkplain #markAsUndo undo}.
   */
  Transaction delete(long oid);

  /**
   * Corrects the reference list of the version {@code readTid}, whose meaning {@code data} must
   * keep. Garbage collection then uses the new list for that version too, and does not count the
   * write as a use of the object. It sets the label and allows dangling references, so the
   * transaction should do nothing else.
   */
  default Transaction replaceReferences(
      long oid, long readTid, byte[] data, References references) {
    return storeIfCurrent(oid, readTid, data, references)
        .setLabel(GarbageOptions.REFERENCES_LABEL)
        .allowDanglingReferences();
  }

  /** Deletes an object under the condition of {@link #storeIfCurrent}. */
  Transaction deleteIfCurrent(long oid, long readTid);

  /**
   * Creates an empty map of byte keys, whose nodes hold at most {@code maxNodeBytes} of entries.
   */
  MapHandle createMap(int maxNodeBytes);

  /**
   * Like {@link #createMap}, for a map that is written far more often than one client reads it.
   * Every read takes a round trip, and its commits cost the other clients nothing per key.
   */
  MapHandle createUncachedMap(int maxNodeBytes);

  @Override
  MapWriter openMap(MapHandle handle, NodeCache cache);

  /**
   * Makes the commit or vote conflict if the object changed after the snapshot. A {@link #commit}
   * without writes takes effect at its snapshot, where this check always holds.
   *
   * <p>A check of a map's root covers all its keys. {@link MapWriter#checkCurrent} checks some.
   */
  Transaction checkCurrent(long oid);

  /**
   * Makes the commit conflict unless the object's current version starts at {@code readTid}. If it
   * did not even at the snapshot, that is a {@link StaleVersionException}. No TID identifies the
   * state of a map with several nodes, so the commit is refused for the root of one.
   */
  Transaction checkCurrent(long oid, long readTid);

  /**
   * Lets this transaction add references to objects that do not exist, as one batch of an import
   * must. The caller checks the references itself after its last batch.
   */
  Transaction allowDanglingReferences();

  /**
   * Buffers the writes that undo the commits {@code tids}, which this snapshot must include.
   * Objects and entries get their previous state, deleted ones exist again, and counter additions
   * are negated. Call it before any other write. After an exception, the commit fails.
   *
   * @throws UndoRefusedException if another commit has since written their objects or keys, or has
   *     added a reference to an object that they created; or if history no longer has them
   */
  UndoSummary undoCommits(long... tids);

  /**
   * For an undo whose writes the caller computes. Records that this transaction undoes the commits
   * {@code tids}, and lets it store deleted objects. The start of a deleted object's version is the
   * TID of its deletion.
   */
  Transaction markAsUndo(long... tids);

  /** Sets the isolation; it also covers the reads already made. */
  Transaction setIsolation(Isolation isolation);

  /** Sets how the commit competes with others. The default is the client's. */
  Transaction setPriority(Priority priority);

  /** Sets a short description that the servers record with the commit and show in diagnostics. */
  Transaction setLabel(String label);

  /**
   * Sets up to 256 KiB of the application's own bytes, which the servers record with the commit.
   */
  Transaction setMetadata(byte[] metadata);

  /** Runs {@code hook} at the start of {@link #commit} or {@link #vote}. It may read and write. */
  Transaction beforeCommit(Runnable hook);

  /**
   * Passes the ID of each commit attempt to {@code observer} before it is sent, so that another
   * process can call {@link TidemarkClient#resolveCommit} if this one dies. A new ID means that the
   * earlier ones were not saved. It runs with the session's lock, on any thread that uses the
   * client, and must not block. If it throws, the commit fails unsaved.
   */
  Transaction observeCommitIds(Consumer<CommitId> observer);

  /**
   * Runs {@code hook} with the commit's TID, on the committing thread, once the commit is saved.
   * Any exception or error from it is logged and does not fail the commit.
   */
  Transaction afterCommit(LongConsumer hook);

  /**
   * Saves the writes atomically in one round trip, and returns the commit's TID. Without writes it
   * returns the snapshot's TID.
   *
   * @throws ConflictException if another commit changed a written or checked object
   * @throws StaleVersionException a conflict that no retry avoids: a {@code readTid} is stale
   * @throws RefusedException if it adds a reference to an object that does not exist
   * @throws UnavailableException if the commit was definitely not saved
   * @throws CommitOutcomeUnknownException if no server told the outcome within {@code
   *     commitTimeout}
   */
  long commit();

  /**
   * Validates the writes and locks their objects until {@link #finish} or {@link #abort}. The
   * client renews the vote for up to {@link Limits#MAX_VOTE_DURATION}, and repeats it under the
   * same commit ID if it is lost. The locks of a dead or paused client expire after 2 s by default.
   *
   * @throws ConflictException if another commit changed a written or checked object
   */
  void vote();

  /**
   * Saves a voted transaction, under the commit ID of its vote, and returns its TID.
   *
   * @throws UnavailableException if another commit conflicted with it while its vote was lost, or
   *     if a failover interrupted the finish; nothing was saved
   * @throws CommitOutcomeUnknownException as for {@link #commit}
   */
  long finish();

  /**
   * Like {@link #finish}, but votes and finishes again if a failover interrupted the finish and it
   * was not saved. That attempt has a new ID, which {@link #observeCommitIds} reports first.
   */
  long finishWithRetry();

  /**
   * Like {@link #finish}, but never waits for locks. Use it while holding a later vote in another
   * database: a repeated vote would take locks out of order, and could deadlock.
   *
   * @throws UnavailableException also if the vote is lost; nothing was saved
   */
  long finishIfHeld();

  /** Discards the writes, releases a vote's locks and ends the transaction. */
  void abort();
}
