package dev.tidemark.client.session;

import dev.tidemark.protocol.Message.Refused;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's unfinished operations. Each has a waiting caller or a bound of its own. Confined to
 * the session's scheduler; iteration is in insertion order, so that simulated runs repeat.
 */
public final class Operations {
  private final Supplier<@Nullable Link> servingLink;
  private final Set<Operation<?>> unfinished = new LinkedHashSet<>();
  private final Set<Operation<?>> waiting = new LinkedHashSet<>();

  private final Map<LockRequests.Kind, LockRequests> lockRequestsByKind =
      new EnumMap<>(LockRequests.Kind.class);

  /**
   * Spares every flush a scan of {@link #lockRequestsByKind}, whose queues are nearly always empty.
   */
  private boolean mayHaveQueuedRequests;

  Operations(Supplier<@Nullable Link> servingLink) {
    this.servingLink = servingLink;
  }

  /** Subjects {@code operation} to its deadline and to the end of the session. */
  public void track(Operation<?> operation) {
    unfinished.add(operation);
  }

  public void remove(Operation<?> operation) {
    unfinished.remove(operation);
    waiting.remove(operation);
    LockRequests lockRequests = findLockRequests(operation);
    if (lockRequests != null) {
      lockRequests.remove(operation);
    }
  }

  void startWhenServing(Operation<?> operation) {
    if (operation.result.isDone()) {
      return;
    }
    LockRequests lockRequests = findLockRequests(operation);
    if (lockRequests != null && !lockRequests.tryStart(operation)) {
      mayHaveQueuedRequests = true;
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
  public void deferToNextPong(Operation<?> operation) {
    waiting.add(operation);
  }

  /** Starts queued lock requests, in arrival order, while there is room. */
  void startQueuedLockRequests() {
    if (mayHaveQueuedRequests) {
      lockRequestsByKind.values().forEach(this::startQueued);
      mayHaveQueuedRequests =
          lockRequestsByKind.values().stream().anyMatch(LockRequests::hasQueued);
    }
  }

  /** After the primary has shed a request, those behind it would wait even longer. */
  void shedQueuedLockRequests(Operation<?> shed, Refused refusal) {
    LockRequests lockRequests = findLockRequests(shed);
    if (lockRequests != null) {
      lockRequests.listQueued().forEach(queued -> queued.fail(Refusals.toException(refusal)));
    }
  }

  List<Operation<?>> listQueued(LockRequests.Kind kind) {
    LockRequests lockRequests = lockRequestsByKind.get(kind);
    return lockRequests == null ? List.of() : lockRequests.listQueued();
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

  /** Lets no unfinished operation time out before {@code minDeadlineNanos}. */
  void postponeDeadlines(long minDeadlineNanos) {
    unfinished.forEach(operation -> operation.postponeDeadline(minDeadlineNanos));
  }

  void expire(long nowNanos) {
    if (unfinished.isEmpty()) {
      return;
    }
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

  private @Nullable LockRequests findLockRequests(Operation<?> operation) {
    LockRequests.Kind kind = operation.getLockRequestKind();
    return kind == null ? null : lockRequestsByKind.computeIfAbsent(kind, LockRequests::new);
  }
}
