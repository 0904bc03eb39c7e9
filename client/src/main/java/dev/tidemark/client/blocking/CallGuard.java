package dev.tidemark.client.blocking;

import dev.tidemark.client.core.Snapshot;
import dev.tidemark.client.internal.CallScope;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Admits one thread at a time to a transaction, and dooms the transaction if a second one tries.
 * Thread-safe.
 *
 * <p>It is a reentrant lock for which nobody waits. An outermost call costs one compare-and-set,
 * which also publishes the previous owner's writes, and a nested call costs a comparison. Only the
 * outermost scope releases it, so there is no count that an {@link Error} could leave wrong.
 */
final class CallGuard {
  private static final long NO_THREAD = 0;
  private static final long CLOSE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final VarHandle OWNER_ID = findOwnerIdHandle();

  /** A call inside another call of the same thread, which keeps the transaction. */
  private static final Scope NESTED_SCOPE = new Scope(null);

  /** One class for both kinds of scope keeps each {@code close()} monomorphic. */
  private record Scope(@Nullable CallGuard guard) implements CallScope {
    @Override
    public void close() {
      if (guard != null) {
        guard.releaseOwnership();
      }
    }
  }

  private final Scope outermostScope = new Scope(this);

  /** The ID of the thread that is in a call. Only that thread can find its own ID here. */
  private long ownerId;

  /** Has the stack trace of a refused call. */
  private volatile @Nullable IllegalStateException overlap;

  /** Starts a call, or throws if it overlaps another thread's, or an earlier call did. */
  CallScope enterCall() {
    Scope scope = tryEnter();
    if (scope == null) {
      throw recordOverlap();
    }
    if (scope.guard() != null && overlap != null) {
      releaseOwnership();
      checkNoOverlap();
    }
    return scope;
  }

  /**
   * Closes {@code snapshot} as a call, also in a doomed transaction, and without allocating. If
   * another thread is in a call, it dooms the transaction and closes it after that call, without
   * waiting: the call may be a commit, or may itself wait for this thread.
   *
   * @return the exception that describes such an overlap, or null
   */
  @Nullable IllegalStateException closeSnapshot(Snapshot snapshot) {
    if (tryClose(snapshot)) {
      return null;
    }
    IllegalStateException refusal = recordOverlap();
    Thread.startVirtualThread(
        () -> {
          while (!tryClose(snapshot)) {
            LockSupport.parkNanos(CLOSE_RETRY_NANOS);
          }
        });
    return refusal;
  }

  void checkNoOverlap() {
    if (overlap != null) {
      throw new IllegalStateException(
          "The transaction is unusable, because two threads called it at the same time", overlap);
    }
  }

  private void releaseOwnership() {
    OWNER_ID.setRelease(this, NO_THREAD);
  }

  private @Nullable Scope tryEnter() {
    long threadId = Thread.currentThread().threadId();
    if (ownerId == threadId) {
      return NESTED_SCOPE;
    }
    return OWNER_ID.compareAndSet(this, NO_THREAD, threadId) ? outermostScope : null;
  }

  private boolean tryClose(Snapshot snapshot) {
    try (CallScope scope = tryEnter()) {
      if (scope != null) {
        snapshot.close();
      }
      return scope != null;
    }
  }

  private IllegalStateException recordOverlap() {
    String message =
        Thread.currentThread()
            + " called a transaction during another thread's call, so the transaction is unusable."
            + " Use a sequential stream, or one transaction for each thread; beginAt(tid) lets"
            + " several threads read one snapshot";
    if (overlap == null) {
      // A separate instance, because the caller may add a later refusal to its own as suppressed.
      overlap = new IllegalStateException(message);
    }
    return new IllegalStateException(message);
  }

  private static VarHandle findOwnerIdHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(CallGuard.class, "ownerId", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
