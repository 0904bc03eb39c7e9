package dev.tidemark.client.session;

import dev.tidemark.base.Escapes;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles the unexpected errors of a session's tasks. An {@link OutOfMemoryError} restarts the
 * session. Any other leaves the cache suspect, so it stops the session. Confined to the session's
 * scheduler.
 */
final class ErrorRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorRecovery.class);

  private final Session session;
  private final HeapErrors heapErrors;
  private @Nullable Throwable fatalError;

  ErrorRecovery(Session session) {
    this.session = session;
    this.heapErrors = session.heapErrors;
  }

  boolean hasFailed() {
    return fatalError != null || heapErrors.isRestartNeeded();
  }

  void handleError(Throwable error) {
    session.lease.revoke();
    if (!heapErrors.tryRecord(error)) {
      stopAfterError(error);
    }
  }

  /** Repeats a stop that has failed for lack of heap. */
  void stopIfNeeded() {
    if (fatalError != null && !session.isStopped()) {
      stopAfterError(fatalError);
    }
  }

  void restartIfNeeded() {
    try {
      if (heapErrors.isRestartNeeded() && fatalError == null && !session.isStopped()) {
        restartSession();
      }
    } catch (RuntimeException | Error e) {
      // After another OutOfMemoryError, the next call or the watchdog repeats the restart.
      handleError(e);
    }
  }

  /**
   * Discards all that an {@link OutOfMemoryError} may have left half updated: the connection, the
   * timers, the cache and the operations. It can be repeated after a failure at any step.
   */
  private void restartSession() {
    int errorCount = heapErrors.getErrorCount();
    session.cancelTimers();
    session.lease.revoke();
    session.links.discardConnections("an OutOfMemoryError in the client");
    session.oidPool.clear();
    var _ = session.oidPool.endRefill();
    String message = "The client discarded its cache after an OutOfMemoryError; nothing was saved";
    Watermark watermark = session.watermark;
    watermark.reset(
        watermark.getGeneration().findCluster(),
        watermark.getPosition(),
        () -> new UnavailableException(message));
    session.operations.notifyRestart(() -> new UnavailableException(message));
    session.prefetchedOidCount = 0;
    session.links.scheduleConnect();
    session.startTimers();
    heapErrors.recordRestart(errorCount);
    try {
      LOG.error(
          "Client {} discards its cache, and reconnects",
          Escapes.escapeText(session.options.name()),
          heapErrors.getLastError());
    } catch (OutOfMemoryError | LinkageError _) {
      // The restart is complete, and needs no repetition.
    }
  }

  private void stopAfterError(Throwable error) {
    // These allocate nothing. If the rest fails for lack of heap, the next flush repeats it.
    session.lease.revoke();
    fatalError = error;
    if (!session.isStopped()) {
      session.stop(
          () -> new TidemarkException("The client stopped after an internal error", error));
    }
    LOG.error(
        "Client {} stops after an internal error",
        Escapes.escapeText(session.options.name()),
        error);
  }
}
