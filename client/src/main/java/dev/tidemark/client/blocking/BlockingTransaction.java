package dev.tidemark.client.blocking;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.ConflictException;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.Priority;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoSummary;
import dev.tidemark.client.WaitListener;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.core.WritableSnapshot;
import dev.tidemark.client.internal.CallScope;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.client.internal.LaggingSnapshotException;
import dev.tidemark.client.internal.ProtectedRestorer;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.tree.NodeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds waiting, argument checks and hooks to a {@link WritableSnapshot}. */
public final class BlockingTransaction extends BlockingReadTransaction
    implements InternalTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingTransaction.class);

  final WritableSnapshot snapshot;

  /** Null for an attempt of {@code run}, and if reservations are off. */
  @Nullable PlainAttempt plainAttempt;

  private final List<Runnable> beforeCommitHooks = new ArrayList<>();
  private final List<LongConsumer> afterCommitHooks = new ArrayList<>();
  private final NamedVersions namedVersions = new NamedVersions();
  private volatile @Nullable Throwable doomCause;
  private @Nullable RuntimeException commitFailure;
  private @Nullable Object attachment;
  private ConflictException.@Nullable SubjectNamer conflictNamer;
  private boolean voted;
  private boolean saved;
  private boolean aborted;
  private boolean isAttemptEnded;

  BlockingTransaction(ClientCore core, WritableSnapshot snapshot, TransactionMonitor monitor) {
    super(core, snapshot, monitor);
    this.snapshot = snapshot;
  }

  @Override
  public long create(byte[] data, References references) {
    try (var _ = enterCall()) {
      snapshot.checkWritable();
      byte[] envelope = encode(data, references);
      long oid = allocateOids(1);
      snapshot.write(oid, Write.CREATE, envelope);
      return oid;
    }
  }

  @Override
  public Transaction create(long oid, byte[] data, References references) {
    try (var _ = enterCall()) {
      snapshot.write(oid, Write.CREATE, encode(data, references));
      return this;
    }
  }

  @Override
  public long createBlob(BlobUpload upload) {
    try (var _ = enterCall()) {
      snapshot.checkWritable();
      long oid = allocateOids(1);
      snapshot.write(oid, Write.CREATE, ((BlockingBlobUpload) upload).transferChunks(this));
      return oid;
    }
  }

  @Override
  public long allocateOids(int count) {
    try (var _ = enterCall()) {
      return Futures.await(core.allocateOids(count));
    }
  }

  @Override
  public Transaction store(long oid, byte[] data, References references) {
    try (var _ = enterCall()) {
      snapshot.write(oid, WritableSnapshot.AS_READ, encode(data, references));
      return this;
    }
  }

  @Override
  public Transaction storeIfCurrent(long oid, long readTid, byte[] data, References references) {
    try (var _ = enterCall()) {
      snapshot.write(
          oid, readTid == 0 ? Write.CREATE : checkReadTid(readTid), encode(data, references));
      namedVersions.addVersion(oid, readTid);
      return this;
    }
  }

  @Override
  public Transaction delete(long oid) {
    try (var _ = enterCall()) {
      snapshot.write(oid, WritableSnapshot.AS_READ, null);
      return this;
    }
  }

  @Override
  public Transaction deleteIfCurrent(long oid, long readTid) {
    try (var _ = enterCall()) {
      snapshot.write(oid, checkReadTid(readTid), null);
      namedVersions.addVersion(oid, readTid);
      return this;
    }
  }

  @Override
  public MapHandle createMap(int maxNodeBytes) {
    return createMap(maxNodeBytes, false);
  }

  @Override
  public MapHandle createUncachedMap(int maxNodeBytes) {
    return createMap(maxNodeBytes, true);
  }

  private MapHandle createMap(int maxNodeBytes, boolean uncached) {
    try (var _ = enterCall()) {
      snapshot.checkWritable();
      NodeLimits.checkNodeBytes(maxNodeBytes);
      MapHandle handle = new MapHandle(allocateOids(1), maxNodeBytes, uncached);
      snapshot.createMap(handle, Write.CREATE);
      return handle;
    }
  }

  @Override
  public <T> T getOrCreateAttachment(Class<T> type, Supplier<T> factory) {
    try (var _ = enterCall()) {
      if (attachment == null) {
        attachment = factory.get();
      }
      return type.cast(attachment);
    }
  }

  @Override
  public void setConflictNamer(ConflictException.SubjectNamer namer) {
    try (var _ = enterCall()) {
      conflictNamer = namer;
    }
  }

  @Override
  public void runProtectedWrites(ObjectKind kind, Runnable writes) {
    try (var _ = enterCall()) {
      snapshot.getProtectedWrites().runWrites(kind, writes);
    }
  }

  @Override
  public Transaction replaceWithMap(MapHandle handle) {
    try (var _ = enterCall()) {
      snapshot.createMap(handle, WritableSnapshot.AS_READ);
      return this;
    }
  }

  @Override
  public MapWriter openMap(MapHandle handle, NodeCache cache) {
    try (var _ = enterCall()) {
      return new BufferedMapWriter(handle, createNodes(handle, cache), this);
    }
  }

  @Override
  public Transaction checkCurrent(long oid) {
    try (var _ = enterCall()) {
      snapshot.checkCurrent(oid, WritableSnapshot.AS_READ);
      return this;
    }
  }

  @Override
  public Transaction checkCurrent(long oid, long readTid) {
    try (var _ = enterCall()) {
      snapshot.checkCurrent(oid, checkReadTid(readTid));
      namedVersions.addVersion(oid, readTid);
      return this;
    }
  }

  @Override
  public Transaction allowDanglingReferences() {
    try (var _ = enterCall()) {
      snapshot.allowDanglingReferences();
      return this;
    }
  }

  @Override
  public UndoSummary undoCommits(long[] tids, ProtectedRestorer restorer) {
    try (var _ = enterCall()) {
      markAsUndo(tids);
      return new UndoWriter(core, this, restorer).writeUndo(tids);
    } catch (RuntimeException | Error e) {
      doom(e);
      throw e;
    }
  }

  @Override
  public Transaction markAsUndo(long... tids) {
    try (var _ = enterCall()) {
      snapshot.addUndoneTids(tids);
      return this;
    }
  }

  @Override
  public Transaction setIsolation(Isolation isolation) {
    try (var _ = enterCall()) {
      snapshot.setSerializable(isolation == Isolation.SERIALIZABLE);
      return this;
    }
  }

  @Override
  public Transaction setPriority(Priority priority) {
    try (var _ = enterCall()) {
      snapshot.setBatch(priority == Priority.BATCH);
      return this;
    }
  }

  @Override
  public Transaction setLabel(String label) {
    try (var _ = enterCall()) {
      snapshot.setLabel(label);
      return this;
    }
  }

  @Override
  public Transaction setMetadata(byte[] metadata) {
    try (var _ = enterCall()) {
      snapshot.setMetadata(metadata);
      return this;
    }
  }

  @Override
  public Transaction beforeCommit(Runnable hook) {
    try (var _ = enterCall()) {
      snapshot.checkWritable();
      beforeCommitHooks.add(Objects.requireNonNull(hook));
      return this;
    }
  }

  @Override
  public Transaction afterCommit(LongConsumer hook) {
    try (var _ = enterCall()) {
      snapshot.checkWritable();
      afterCommitHooks.add(Objects.requireNonNull(hook));
      return this;
    }
  }

  @Override
  public Transaction observeCommitIds(Consumer<CommitId> observer) {
    try (var _ = enterCall()) {
      snapshot.setCommitIdObserver(Objects.requireNonNull(observer));
      return this;
    }
  }

  @Override
  public void markAsRemoteAttempt(long snapshotTid, long ageNanos) {
    try (var _ = enterCall()) {
      if (plainAttempt != null) {
        plainAttempt.markAsRemote(snapshotTid, ageNanos);
      }
    }
  }

  @Override
  public long @Nullable [] findRetryChangedOids() {
    try (var _ = enterCall()) {
      BlockingReservation reservation =
          plainAttempt == null ? null : plainAttempt.findRetryReservation();
      return reservation == null ? null : reservation.getChangedOids();
    }
  }

  @Override
  public void doom(Throwable cause) {
    if (doomCause == null) {
      doomCause = Objects.requireNonNull(cause);
    }
  }

  @Override
  public long commit() {
    try (var _ = enterCommitCall()) {
      if (voted) {
        return finish();
      }
      snapshot.checkWritable();
      return runFinalPhase(true, snapshot::commit);
    }
  }

  @Override
  public void vote() {
    try (var _ = enterCommitCall()) {
      snapshot.checkWritable();
      runPhase(true, () -> snapshot.vote().thenApply(_ -> 0L));
      voted = true;
    }
  }

  @Override
  public long finish() {
    return finishVote(snapshot::finish);
  }

  @Override
  public long finishWithRetry() {
    return finishVote(snapshot::finishWithRetry);
  }

  @Override
  public long finishIfHeld() {
    return finishVote(snapshot::finishIfHeld);
  }

  @Override
  public void abort() {
    aborted = true;
    IllegalStateException overlap = callGuard.closeSnapshot(snapshot);
    endImplicitReservation(false);
    logIfSlow(null);
    if (overlap != null) {
      throw overlap; // The other call may be a commit.
    }
  }

  @Override
  public void close() {
    super.close();
    endImplicitReservation(false);
  }

  private void endImplicitReservation(boolean consumed) {
    if (plainAttempt != null) {
      plainAttempt.endReservation(consumed);
    }
  }

  @Override
  public void endAttempt() {
    isAttemptEnded = true;
    if (isUndecided()) {
      abort();
    }
  }

  /**
   * Throws if the body that ended with {@code failure} must not run again, because it has committed
   * by itself. The type of {@code failure} would wrongly claim that nothing was saved.
   */
  void checkRepeatable(RuntimeException failure) {
    if (saved) {
      throw new TidemarkException("The body failed after its commit was saved", failure);
    }
    if (commitFailure instanceof CommitOutcomeUnknownException unknown) {
      throw unknown;
    }
  }

  /** Returns whether it has neither committed, failed to, nor been aborted. */
  boolean isUndecided() {
    return !saved && !aborted && commitFailure == null;
  }

  boolean isSaved() {
    return saved;
  }

  boolean permitsNestedRun() {
    return saved || isAttemptEnded;
  }

  /** Commits for {@code run}, unless the body has committed or aborted by itself. */
  void commitIfUndecided() {
    if (commitFailure != null) {
      throw commitFailure;
    }
    if (saved) {
      return;
    }
    callGuard.checkNoOverlap();
    if (!aborted) {
      commit();
    }
  }

  /** A refused phase ends the transaction, like any other that fails. */
  private CallScope enterCommitCall() {
    try {
      return enterCall();
    } catch (IllegalStateException overlap) {
      close();
      throw overlap;
    }
  }

  private long finishVote(Supplier<CompletableFuture<Long>> phase) {
    try (var _ = enterCommitCall()) {
      if (!voted || snapshot.isClosed()) {
        throw new IllegalStateException("finish() needs an open transaction that has voted");
      }
      return runFinalPhase(false, phase);
    }
  }

  /** Runs the phase that saves the commit, and then the hooks. */
  private long runFinalPhase(boolean first, Supplier<CompletableFuture<Long>> phase) {
    // A commit that was sent must not throw an OutOfMemoryError, which means that nothing was
    // saved.
    CommitOutcomeUnknownException unknown = new CommitOutcomeUnknownException();
    long tid;
    try {
      tid = runPhase(first, phase);
    } catch (Error e) {
      CommitId commitId = mayFollowSubmission(e) ? snapshot.abandonCommit() : null;
      if (commitId == null) {
        throw e;
      }
      commitFailure = unknown.describeFailure(commitId, e);
      throw commitFailure;
    }
    return runAfterCommitHooks(tid);
  }

  /** Any allocation may fail, but the stack is checked before the submission. */
  private static boolean mayFollowSubmission(Error error) {
    return !(error instanceof StackOverflowError);
  }

  /**
   * Runs the error path of {@link #runFinalPhase} once. Resolving its classes and call sites takes
   * heap, and the JVM does not repeat a linkage that failed.
   */
  public static void linkUnknownOutcome() {
    Error error = new OutOfMemoryError();
    var _ = mayFollowSubmission(error);
    var _ = new CommitOutcomeUnknownException().describeFailure(new CommitId(0, 0, 0), error);
  }

  /** Runs one phase to its end. Any failure ends the transaction. */
  private long runPhase(boolean first, Supplier<CompletableFuture<Long>> phase) {
    try {
      // A hook may add further hooks.
      for (int index = 0; first && doomCause == null && index < beforeCommitHooks.size(); index++) {
        beforeCommitHooks.get(index).run();
      }
      callGuard.checkNoOverlap();
      if (doomCause instanceof LaggingSnapshotException lag) {
        throw lag;
      }
      if (doomCause != null) {
        throw new TidemarkException("The transaction is doomed; nothing was saved", doomCause);
      }
      if (first && plainAttempt != null) {
        plainAttempt.prepareVote(snapshot);
      }
      long tid = awaitPhase(phase);
      endImplicitReservation(snapshot.hasSubmittedVote());
      return tid;
    } catch (Throwable e) {
      commitFailure =
          e instanceof RuntimeException failure
              ? failure
              : new TidemarkException("The commit failed with an Error", e);
      logIfSlow(commitFailure);
      close();
      throw e;
    }
  }

  private long awaitPhase(Supplier<CompletableFuture<Long>> phase) {
    boolean isSent = false;
    long startNanos = 0;
    try {
      CompletableFuture<Long> reply = phase.get();
      // A commit with nothing to validate completes at once.
      isSent = !reply.isDone() || snapshot.hasSubmittedVote();
      startNanos = isSent ? snapshot.getNanos() : 0;
      return Futures.awaitUninterruptibly(reply);
    } catch (ConflictException conflict) {
      ConflictException classified =
          namedVersions.classifyConflict(
              conflictNamer == null ? conflict : conflict.withNames(conflictNamer), core);
      if (plainAttempt != null) {
        plainAttempt.recordConflict(snapshot, classified);
      }
      throw classified;
    } finally {
      if (isSent) {
        snapshot.counters.roundTripCount++;
        recordWait(WaitListener.Cause.COMMIT, snapshot.getNanos() - startNanos);
      }
    }
  }

  private long runAfterCommitHooks(long tid) {
    saved = true;
    // The allocation of an iterator could fail a saved commit.
    for (int index = 0; index < afterCommitHooks.size(); index++) {
      try {
        afterCommitHooks.get(index).accept(tid);
      } catch (Throwable e) {
        logHookFailure(tid, e);
      }
    }
    logIfSlow(null);
    return tid;
  }

  private static void logHookFailure(long tid, Throwable failure) {
    try {
      LOG.error("An afterCommit hook of TID {} failed; the commit is saved", tid, failure);
    } catch (OutOfMemoryError _) {
      // The caller must still learn that the commit is saved.
    }
  }

  private byte[] encode(byte[] data, References references) {
    if (data.length > Limits.MAX_OBJECT_BYTES) {
      throw new IllegalArgumentException(
          "The object has "
              + data.length
              + " bytes; the limit is "
              + Limits.MAX_OBJECT_BYTES
              + " (64 MiB)");
    }
    byte[] envelope =
        Envelope.encode(
            snapshot.getProtectedWrites().getObjectKind(),
            data,
            references.listOids(),
            references.isComplete());
    if (envelope.length > Limits.MAX_ENVELOPE_BYTES) {
      throw new IllegalArgumentException(
          "The object has %s bytes with its list of %s references; the limit is %s (80 MiB). Split it"
              .formatted(envelope.length, references.listOids().length, Limits.MAX_ENVELOPE_BYTES));
    }
    return envelope;
  }

  private static long checkReadTid(long readTid) {
    if (readTid <= 0) {
      throw new IllegalArgumentException("readTid is " + readTid + "; it must be positive");
    }
    return readTid;
  }
}
