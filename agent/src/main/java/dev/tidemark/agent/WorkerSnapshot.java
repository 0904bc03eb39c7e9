package dev.tidemark.agent;

import dev.tidemark.client.Change;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.UnavailableException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The snapshot that one connection pins. The connection's thread owns it. */
final class WorkerSnapshot implements AutoCloseable {
  private record Pin(SnapshotToken token, ReadTransaction transaction) {}

  private record Continuation(SnapshotToken token, long generation) {}

  private final TidemarkClient client;
  private final RecentChanges recentChanges;
  private final long agentId;
  private @Nullable Pin pin;

  /** The last token of an earlier agent that this history is known to contain. */
  private @Nullable Continuation continuation;

  WorkerSnapshot(TidemarkClient client, RecentChanges recentChanges, long agentId) {
    this.client = client;
    this.recentChanges = recentChanges;
    this.agentId = agentId;
  }

  long getAgentId() {
    return agentId;
  }

  /** Takes and pins a new snapshot, and waits until no shared record is older than it. */
  SnapshotToken advance(boolean latest) throws InterruptedException {
    close();
    ReadTransaction transaction = latest ? client.beginLatest() : client.beginRead();
    SnapshotToken token = createToken(transaction);
    pin = new Pin(token, transaction);
    recentChanges.awaitTid(token.generation(), token.tid());
    return token;
  }

  /**
   * Returns the OIDs that commits other than {@code ownCommitTid} changed between two snapshots, or
   * null if they are not all known.
   */
  long @Nullable [] findChangedOids(
      @Nullable SnapshotToken from, SnapshotToken to, long ownCommitTid) {
    if (from == null || !from.hasSameGeneration(to)) {
      return null;
    }
    List<Change> changes = recentChanges.findChanges(to.generation(), from.tid(), to.tid());
    return changes == null
        ? null
        : changes.stream()
            .filter(change -> change.tid() != ownCommitTid)
            .flatMapToLong(change -> Arrays.stream(change.oids()))
            .toArray();
  }

  /**
   * Pins {@code token}, which another connection or an earlier agent may have issued. The worker
   * may lower the TID of a token that it has used on this connection.
   */
  ReadTransaction resume(SnapshotToken token) {
    if (pin == null || !pin.token().equals(token)) {
      close();
      try (ReadTransaction current = beginAfter(token)) {
        checkContinuation(token, current);
      }
      ReadTransaction transaction = client.beginAt(client.findEquivalentTid(token.tid()));
      try {
        checkContinuation(token, transaction);
      } catch (UnavailableException e) {
        transaction.close();
        throw e;
      }
      pin = new Pin(token, transaction);
    }
    return pin.transaction();
  }

  /** Begins a transaction at or after {@code token}, if that belongs to the current history. */
  Transaction beginAfter(@Nullable SnapshotToken token) {
    // An agent that has just started may be behind the one that issued the token.
    return token != null && token.tid() > client.getLastTid()
        ? client.beginLatest()
        : client.begin();
  }

  /** Refuses to combine {@code token} with another history's reads or commits. */
  void checkContinuation(SnapshotToken token, ReadTransaction transaction) {
    // No generation tells whether a standalone server was rolled back between two agents.
    if (!token.isContinuedBy(createToken(transaction))
        || (token.agentId() != agentId
            && !containsToken(token, transaction.getCacheGeneration()))) {
      throw createEndedHistoryError(token.tid());
    }
  }

  private boolean containsToken(SnapshotToken token, long generation) {
    if (continuation != null
        && continuation.generation() == generation
        && continuation.token().hasSameGeneration(token)
        && continuation.token().tid() >= token.tid()) {
      return true;
    }
    continuation = client.containsTid(token.tid()) ? new Continuation(token, generation) : null;
    return continuation != null;
  }

  static UnavailableException createEndedHistoryError(long snapshotTid) {
    return new UnavailableException(
        "The database was restored or rolled back, or the cache was discarded after snapshot "
            + snapshotTid
            + "; begin again");
  }

  SnapshotToken createToken(ReadTransaction transaction) {
    return new SnapshotToken(
        transaction.getClusterId(),
        agentId,
        transaction.getCacheGeneration(),
        transaction.getSnapshotTid());
  }

  /** Releases the pin. */
  @Override
  public void close() {
    if (pin != null) {
      pin.transaction().close();
      pin = null;
    }
  }
}
