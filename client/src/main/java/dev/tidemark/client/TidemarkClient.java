package dev.tidemark.client;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.OidGaps;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Tidemark cluster, with a local cache of objects. It is thread-safe, and its
 * blocking calls are fit for virtual threads. An application needs one per process.
 *
 * <p>The client reconnects by itself. While it cannot prove that its cache is current, calls wait
 * up to {@code unavailableTimeout} and then throw {@link UnavailableException}.
 */
public interface TidemarkClient extends AutoCloseable {
  /** The OID of the root object. It does not exist until a transaction stores it. */
  long ROOT_OID = 0;

  static TidemarkClientBuilder builder() {
    return new TidemarkClientBuilder();
  }

  /**
   * Begins a transaction at the watermark, without a round trip. Its snapshot includes this
   * client's saved commits and every commit saved more than one lease ago.
   *
   * <p>In a retry loop whose transaction has conflicted twice, it first waits for a {@link
   * Reservation}, which the transaction's vote consumes and its end releases.
   */
  Transaction begin();

  /** Begins a transaction with the given isolation instead of the client's default. */
  default Transaction begin(Isolation isolation) {
    return begin().setIsolation(isolation);
  }

  /** Begins a transaction whose snapshot includes every commit saved before this call. */
  Transaction beginLatest();

  /**
   * Begins a transaction whose snapshot includes the commit {@code tid}.
   *
   * @throws IllegalArgumentException if {@code tid} is above the database's last TID
   * @throws HistoryDivergedException if {@code tid} belongs to a history that a restore abandoned
   */
  Transaction beginAtLeast(long tid);

  /** Begins a read-only transaction at the watermark. It keeps no record of what it reads. */
  ReadTransaction beginRead();

  /**
   * Begins a read-only transaction at exactly {@code tid}. Its loads throw {@link
   * SnapshotTooOldException} if that snapshot is no longer retained. Otherwise its versions are
   * pinned on return, which for an old {@code tid} takes a round trip to the primary.
   *
   * @throws IllegalArgumentException if {@code tid} is above the database's last TID
   * @throws HistoryDivergedException if {@code tid} belongs to a history that a restore abandoned
   */
  ReadTransaction beginAt(long tid);

  /** Begins a read-only transaction at {@link CommitHistory#findTidAt}. */
  default ReadTransaction beginAt(Instant time) {
    return beginAt(getHistory().findTidAt(time));
  }

  /**
   * Runs {@code body} in a transaction, commits it and returns the body's result. An attempt that
   * was definitely not saved for a transient reason (a conflict, an unavailable cluster, a
   * reclaimed snapshot) is repeated until {@code retryTimeout}, so <b>the body may run more than
   * once</b>; put side effects in {@link Transaction#afterCommit}. A refusal by an overloaded
   * cluster is retried at most twice, and an unknown outcome never. The body may commit or abort by
   * itself.
   *
   * @throws IllegalStateException if this thread is inside another {@code run} of this client whose
   *     commit is not saved yet
   */
  <R extends @Nullable Object> R run(TransactionFunction<Transaction, R> body);

  /**
   * Like {@link #run(TransactionFunction)}, but allowed inside another {@code run}. Its commit
   * stays saved if the outer transaction aborts, and is repeated whenever the outer body is.
   */
  <R extends @Nullable Object> R runIndependently(TransactionFunction<Transaction, R> body);

  /** Like {@link #run(TransactionFunction)}, for a block lambda without a result. */
  default void run(TransactionAction<Transaction> body) {
    run(
        transaction -> {
          body.accept(transaction);
          return true;
        });
  }

  /**
   * Runs {@code body} in a read-only transaction, with the retries of {@code run}. Inside a {@code
   * run} of this client and thread that has not ended, it passes that transaction, with its writes.
   * {@link #beginRead} gives a separate snapshot there.
   *
   * @throws TidemarkException instead of a retry, if the body fails after a {@code run} of this
   *     client and thread that may have committed
   */
  <R extends @Nullable Object> R read(TransactionFunction<ReadTransaction, R> body);

  /** Like {@link #read(TransactionFunction)}, for a block lambda without a result. */
  default void read(TransactionAction<ReadTransaction> body) {
    read(
        transaction -> {
          body.accept(transaction);
          return true;
        });
  }

  /**
   * Reserves what {@code conflicted} wrote and checked, for a retry loop that does not use {@link
   * #run}. Returns nothing if it did not vote, only created objects, or reservations are off.
   */
  Optional<Reservation> reserve(Transaction conflicted);

  /** Starts the upload of a blob, for {@link Transaction#createBlob}. Close it after the commit. */
  BlobUpload startBlobUpload();

  /** Uploads the rest of {@code content}, without closing it; see {@link #startBlobUpload}. */
  default BlobUpload uploadBlob(InputStream content) throws IOException {
    BlobUpload upload = startBlobUpload();
    try {
      content.transferTo(upload.getOutputStream());
      upload.getOutputStream().close();
      return upload;
    } catch (Throwable e) {
      upload.close();
      throw e;
    }
  }

  /**
   * Deletes the objects that neither the root nor an upload reaches, beside other commits, and
   * returns once they are gone. It continues after a failover, and passes its state to {@code
   * progress} several times a second. If the call ends early, the next one with equal options
   * resumes the run.
   *
   * @throws RefusedException if the root is absent, or a reached object does not state its
   *     references; nothing was deleted
   */
  GarbageReport collectGarbage(GarbageOptions options, Consumer<GarbageReport> progress);

  /** Has a server sum its index, in a time that follows the number of objects. */
  DatabaseSize measureSize();

  /** Returns the watermark: the TID up to which this client has applied every invalidation. */
  long getLastTid();

  /** Returns the identity of the database that the client is attached to. */
  UUID getDatabaseId();

  /**
   * Returns the cluster that the client is attached to. It changes, together with the {@link
   * #getCacheGeneration() cache generation}, when the client follows a restore.
   */
  ClusterIdentity getClusterIdentity();

  /** Returns the OIDs that restores have skipped. A loop over all OIDs must skip them too. */
  default OidGaps getOidGaps() {
    return getClusterIdentity().listOidGaps();
  }

  /**
   * Returns a TID that selects the same snapshot as {@code tid} and that {@link #beginAt} and
   * {@link #changesSince} accept. Use it for a value that was computed from a time: a restored
   * cluster refuses the TIDs that it did not issue.
   *
   * @throws IllegalArgumentException if {@code tid} is above the database's last TID
   */
  long findEquivalentTid(long tid);

  /**
   * Returns whether the TID of an earlier commit or snapshot belongs to this history. It does not
   * if a restore or the rollback of a standalone server's disk has discarded it. A TID from before
   * the retained change log counts as contained, unless this cluster cannot have issued its value.
   */
  boolean containsTid(long tid);

  /**
   * Issues {@code count} consecutive OIDs that were never issued before, and returns the first.
   * {@link Transaction#create(long, byte[], long...)} gives them objects.
   */
  long allocateOids(int count);

  /**
   * Ensures that no later allocation returns an OID at or below {@code highestOid}, for an import
   * that keeps its OIDs. {@code claimOids(0)} changes nothing and tells where a scan ends. The call
   * takes 3.3 s if another client may still hold a block with such an OID.
   *
   * @return the lowest OID that had not been issued before this call
   * @throws RefusedException for the last quarter of the 2^40 OIDs; and, after the database's first
   *     commit, for an OID that a restore would not skip: over about 2^29 above the next one
   */
  long claimOids(long highestOid);

  /**
   * Returns, lazily and in ascending order, the OIDs in {@code [firstOid, endOid)} of all objects
   * that exist at {@code snapshotTid}. It may include objects that were created later. The time
   * follows the number of objects ever created in the range, not its length.
   */
  LongStream listOids(long snapshotTid, long firstOid, long endOid);

  /**
   * Finds the outcome of a commit, and returns its TID, or empty if it was not saved and never will
   * be. After a TID is returned, new snapshots include that commit.
   *
   * @throws CommitOutcomeUnknownException if no server answers within {@code commitTimeout}, or the
   *     commit is older than the retained outcomes
   */
  java.util.OptionalLong resolveCommit(CommitId commitId);

  /**
   * Returns the commits after {@code tid}, up to the current watermark, in TID order. The stream is
   * lazy, and throws {@link SnapshotTooOldException} if the change log no longer reaches back.
   *
   * @throws HistoryDivergedException if {@code tid} belongs to a history that a restore abandoned
   */
  Stream<Change> changesSince(long tid);

  /**
   * Returns what was recorded with the commit {@code tid}. It is empty if no commit has that TID,
   * or if no server's change log has it any longer.
   */
  Optional<CommitDetails> findCommit(long tid);

  /** Gives access to past commits and versions. */
  CommitHistory getHistory();

  /**
   * Reports every commit above the returned TID to {@code listener}, on a thread of its own, until
   * it is removed.
   */
  long addListener(InvalidationListener listener);

  void removeListener(InvalidationListener listener);

  /**
   * Returns a number that changes whenever the cache is discarded. Anything derived from an {@code
   * (oid, startTid)} pair is valid only for transactions of the same {@link
   * ReadTransaction#getCacheGeneration() generation}.
   */
  long getCacheGeneration();

  /** Returns the value of {@link TidemarkClientBuilder#cacheSizeBytes}. */
  long getCacheSizeBytes();

  ClientStatistics getStatistics();

  /** Reports every later wait of a transaction to {@code listener}, until the client is closed. */
  void addWaitListener(WaitListener listener);

  /** Checkpoints the cache and disconnects. Open transactions fail. */
  @Override
  void close();
}
