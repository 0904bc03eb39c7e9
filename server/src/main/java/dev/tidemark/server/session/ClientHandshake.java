package dev.tidemark.server.session;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.ReplicatedState;

/**
 * Answers one client's {@link Hello}. It waits for a read barrier, so that only a current server
 * judges a cache. The connection's scheduler owns it.
 */
final class ClientHandshake {
  private final Hello hello;
  private final SessionContext context;
  private final long barrierRound;

  ClientHandshake(Hello hello, SessionContext context) {
    this.hello = hello;
    this.context = context;
    this.barrierRound = context.barriers().request(true);
  }

  String getClientName() {
    return hello.clientName();
  }

  String getSite() {
    return hello.site();
  }

  String getProductVersion() {
    return hello.productVersion();
  }

  /** Returns the round of {@link Barriers} whose confirmation {@link #createWelcome} requires. */
  long getBarrierRound() {
    return barrierRound;
  }

  Welcome createWelcome() {
    long lastTid = context.tail().getLastTid();
    ReplicatedState state = context.state().get();
    HistoryPosition position = hello.position();
    Verdict verdict = position == null ? Verdict.RESET : state.verifyCache(position);
    HistoryPosition required = hello.requiredPosition();
    if (required != null && state.verifyCache(required) == Verdict.DIVERGED) {
      verdict = Verdict.DIVERGED;
    }
    if (position != null
        && verdict == Verdict.RESUME
        && !context.catchUpReader().canResumeFrom(position.tid())) {
      verdict = Verdict.RESET;
    }
    if (position == null || verdict != Verdict.RESUME) {
      position = state.getHistoryPosition(lastTid);
    }
    ServerSettings settings = context.settings();
    return new Welcome(
        verdict,
        position,
        context.createIdentity(),
        settings.historyRetention().plus(settings.maxSnapshotAge()).toMillis());
  }
}
