package dev.tidemark.client.session;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.AuditResult;

/** Checkpoints the cache and has a server audit samples of it. Runs on the session's scheduler. */
final class CacheMaintenance {
  private static final int AUDIT_SAMPLE_COUNT = 16;

  private final Session session;

  CacheMaintenance(Session session) {
    this.session = session;
  }

  void start() {
    if (session.options.checkpointInterval().isPositive()) {
      // The first checkpoint comes early, so that a short-lived process leaves a warm cache.
      scheduleCheckpoint(session.options.checkpointInterval().toNanos() / 8);
    }
    scheduleAudit();
  }

  void checkpoint() {
    HistoryPosition position = session.watermark.getPosition();
    if (position != null && session.options.checkpointInterval().isPositive()) {
      var _ = session.cache.checkpoint(position);
    }
  }

  private void scheduleCheckpoint(long delayNanos) {
    session.schedule(
        addJitter(delayNanos),
        () -> {
          checkpoint();
          scheduleCheckpoint(session.options.checkpointInterval().toNanos());
        });
  }

  private void scheduleAudit() {
    session.schedule(
        addJitter(session.options.auditInterval().toNanos()),
        () -> {
          audit();
          scheduleAudit();
        });
  }

  /** A failed audit request needs no handling, because the next one follows. */
  private void audit() {
    SnapshotPoint point = session.tryChooseSnapshot();
    if (point == null) {
      return;
    }
    var _ =
        session
            .cache
            .takeSample(point.tid(), AUDIT_SAMPLE_COUNT)
            .thenAccept(
                sample -> {
                  if (sample.oids().length > 0) {
                    sendAudit(
                        new Audit(
                            point.tid(), sample.oids(), sample.startTids(), sample.checksums()),
                        point.generation());
                  }
                });
  }

  private void sendAudit(Audit audit, Generation generation) {
    Call<AuditResult> call = new Call<>(session, audit, AuditResult.class, generation);
    session.runWhenComplete(
        call.result,
        (result, _) -> {
          if (result != null && result.mismatchedOids().length > 0) {
            session.reportCacheFault(generation, result.mismatchedOids()[0]);
          }
        });
    var _ = session.submit(call);
  }

  private long addJitter(long nanos) {
    return nanos * 3 / 4 + session.random.nextLong(nanos / 2 + 1);
  }
}
