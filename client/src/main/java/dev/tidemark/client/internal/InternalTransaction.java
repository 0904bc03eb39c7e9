package dev.tidemark.client.internal;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UndoSummary;
import dev.tidemark.protocol.ObjectKind;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every {@link Transaction} that a client returns implements this. */
public interface InternalTransaction extends Transaction, InternalReadTransaction {
  static InternalTransaction fromTransaction(Transaction transaction) {
    return (InternalTransaction) transaction;
  }

  @Override
  default UndoSummary undoCommits(long... tids) {
    return undoCommits(tids, ProtectedRestorer.NONE);
  }

  /** Replaces the plain object that {@code handle} names with an empty map. */
  Transaction replaceWithMap(MapHandle handle);

  /** Like {@link #undoCommits(long...)}, and passes the protected objects to {@code restorer}. */
  UndoSummary undoCommits(long[] tids, ProtectedRestorer restorer);

  /**
   * Returns the state that all typed views of this transaction share, after creating it with {@code
   * factory} if there is none.
   */
  <T> T getOrCreateAttachment(Class<T> type, Supplier<T> factory);

  /** Sets what names objects and keys in the message of a conflict. The typed layer sets one. */
  void setConflictNamer(ConflictException.SubjectNamer namer);

  /**
   * Runs {@code writes}, which may change the parts of indexed collections, and must keep their
   * indexes exact. The objects that they store get {@code kind}.
   */
  void runProtectedWrites(ObjectKind kind, Runnable writes);

  /**
   * States that it only votes for a transaction of another process, which read {@code snapshotTid}
   * and began {@code ageNanos} before this one. The retries of that one are then recognized by
   * their writes, not by their thread.
   */
  void markAsRemoteAttempt(long snapshotTid, long ageNanos);

  /**
   * Returns null unless its conflict has left a reservation for the next vote with the same writes.
   * Otherwise returns the reserved objects that changed before the grant.
   */
  long @Nullable [] findRetryChangedOids();

  /** Makes a later commit or vote fail with a {@link TidemarkException} that has this cause. */
  void doom(Throwable cause);

  /**
   * Aborts the transaction unless it is saved, and permits {@code run} in the rest of its attempt,
   * where a framework calls its completion listeners.
   */
  void endAttempt();
}
