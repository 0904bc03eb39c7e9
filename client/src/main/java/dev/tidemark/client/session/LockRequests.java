package dev.tidemark.client.session;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits a session's votes and reservations that queue at the primary, and keeps further ones in
 * arrival order. Confined to the session's scheduler.
 */
public final class LockRequests {
  /**
   * Each kind has its own limit, so that neither a batch job nor the queue for one contended object
   * delays the client's other commits. A server takes 1,024 open requests from a client. If all of
   * them waited for locks, the votes of the lock holders could not arrive.
   */
  public enum Kind {
    VOTE(128),
    RESERVATION(96),
    BATCH(16);

    public final int maxStartedCount;

    Kind(int maxStartedCount) {
      this.maxStartedCount = maxStartedCount;
    }
  }

  private final int maxStartedCount;
  private final Set<Operation<?>> started = new HashSet<>();
  private final SequencedSet<Operation<?>> queued = new LinkedHashSet<>();

  LockRequests(Kind kind) {
    this.maxStartedCount = kind.maxStartedCount;
  }

  /** Returns whether {@code operation} may be sent, and otherwise queues it. */
  boolean tryStart(Operation<?> operation) {
    if (started.contains(operation)) {
      return true;
    }
    boolean hasRoom = started.size() < maxStartedCount && queued.isEmpty();
    (hasRoom ? started : queued).add(operation);
    return hasRoom;
  }

  /** Returns the next queued operation if it may now be sent. */
  @Nullable Operation<?> pollStartable() {
    if (queued.isEmpty() || started.size() == maxStartedCount) {
      return null;
    }
    Operation<?> operation = queued.removeFirst();
    started.add(operation);
    return operation;
  }

  void remove(Operation<?> operation) {
    started.remove(operation);
    queued.remove(operation);
  }

  boolean hasQueued() {
    return !queued.isEmpty();
  }

  List<Operation<?>> listQueued() {
    return List.copyOf(queued);
  }
}
