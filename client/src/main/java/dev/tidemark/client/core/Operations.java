package dev.tidemark.client.core;

import dev.tidemark.protocol.Message.Refused;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's unfinished operations. Each has a waiting caller or a bound of its own. Confined to
 * the session's scheduler; iteration is in insertion order, so that simulated runs repeat.
 */
final class Operations {
  /**
   * A server takes 1,024 open requests from a client. If all of them waited for locks, the votes of
   * the lock holders could not arrive, and each lock would last until its expiry. So further lock
   * requests queue here, those of batch jobs apart from the others.
   */
  static final int MAX_LOCK_REQUESTS = 128;

  private final Supplier<@Nullable Link> servingLink;
  private final Set<Operation<?>> unfinished = new LinkedHashSet<>();
  private final Set<Operation<?>> waiting = new LinkedHashSet<>();

  private final LockRequests lockRequests = new LockRequests(MAX_LOCK_REQUESTS);
  private final LockRequests batchLockRequests = new LockRequests(MAX_LOCK_REQUESTS / 8);

  Operations(Supplier<@Nullable Link> servingLink) {
    this.servingLink = servingLink;
  }

  /** Subjects {@code operation} to its deadline and to the end of the session. */
  void track(Operation<?> operation) {
    unfinished.add(operation);
  }

  void remove(Operation<?> operation) {
    unfinished.remove(operation);
    waiting.remove(operation);
    if (operation.queuesForLocks()) {
      getLockRequests(operation).remove(operation);
    }
  }

  void startWhenServing(Operation<?> operation) {
    if (operation.result.isDone()) {
      return;
    }
    if (operation.queuesForLocks() && !getLockRequests(operation).tryStart(operation)) {
      return;
    }
    Link link = servingLink.get();
    if (link == null) {
      waiting.add(operation);
    } else {
      waiting.remove(operation);
      operation.start(link);
    }
  }

  /** Starts {@code operation} again at the next pong that leaves the lease valid. */
  void deferToNextPong(Operation<?> operation) {
    waiting.add(operation);
  }

  /** Starts queued lock requests, in arrival order, while there is room. */
  void startQueuedLockRequests() {
    startQueued(lockRequests);
    startQueued(batchLockRequests);
  }

  /** After the primary has shed a request, those behind it would wait even longer. */
  void shedQueuedLockRequests(Refused refusal) {
    lockRequests.listQueued().forEach(operation -> operation.fail(Refusals.toException(refusal)));
  }

  void startWaiting() {
    if (!waiting.isEmpty()) {
      List.copyOf(waiting).forEach(this::startWhenServing);
    }
  }

  List<ReadOperation<?>> listReads() {
    List<ReadOperation<?>> reads = new ArrayList<>();
    for (Operation<?> operation : unfinished) {
      if (operation instanceof ReadOperation<?> read) {
        reads.add(read);
      }
    }
    return reads;
  }

  void expire(long nowNanos) {
    unfinished.stream()
        .filter(operation -> nowNanos - operation.deadlineNanos >= 0)
        .toList()
        .forEach(Operation::onDeadline);
  }

  void notifyRestart(Supplier<RuntimeException> cause) {
    List.copyOf(unfinished).forEach(operation -> operation.onSessionRestarted(cause.get()));
  }

  void stopAll(Supplier<RuntimeException> cause) {
    List.copyOf(unfinished).forEach(operation -> operation.onSessionStopped(cause.get()));
  }

  private void startQueued(LockRequests requests) {
    for (Operation<?> operation; (operation = requests.pollStartable()) != null; ) {
      startWhenServing(operation);
    }
  }

  private LockRequests getLockRequests(Operation<?> operation) {
    return operation.isBatch() ? batchLockRequests : lockRequests;
  }
}
