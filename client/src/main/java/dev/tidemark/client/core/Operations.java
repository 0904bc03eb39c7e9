package dev.tidemark.client.core;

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
  private final Supplier<@Nullable Link> servingLink;
  private final Set<Operation<?>> unfinished = new LinkedHashSet<>();
  private final Set<Operation<?>> waiting = new LinkedHashSet<>();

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
  }

  void startWhenServing(Operation<?> operation) {
    if (operation.result.isDone()) {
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

  void startWaiting() {
    if (!waiting.isEmpty()) {
      List.copyOf(waiting).forEach(this::startWhenServing);
    }
  }

  void expire(long nowNanos) {
    unfinished.stream()
        .filter(operation -> nowNanos - operation.deadlineNanos >= 0)
        .toList()
        .forEach(Operation::onDeadline);
  }

  void stopAll(Supplier<RuntimeException> cause) {
    List.copyOf(unfinished).forEach(operation -> operation.onSessionStopped(cause.get()));
  }
}
