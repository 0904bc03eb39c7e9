package dev.tidemark.client.core;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Refused;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Bounds the unanswered reads of one link. A server stops reading a connection that has more than
 * 16,384 queued OIDs or 1,024 open requests, and pings and votes would then wait behind the reads.
 * A link's two windows together stay within both limits. Confined to the session's scheduler.
 */
final class ReadWindow {
  private static final int MAX_OID_COUNT = 2 * Limits.MAX_REQUEST_OIDS;

  private record QueuedRead(int oidCount, Runnable sender) {}

  private static final class OpenRead {
    long requestId;
    long sendNanos;

    /** The counted time since the request was sent or last answered. */
    long waitNanos;
  }

  private final Link link;
  private final int maxRequestCount;
  private final SequencedMap<Operation<?>, QueuedRead> queue = new LinkedHashMap<>();
  private final Set<OpenRead> openReads = new LinkedHashSet<>();

  /** The lowest ID among the link's reads that were answered since {@link #countWait}. */
  private long minAnsweredRequestId = Long.MAX_VALUE;

  private int openOidCount;
  private boolean answeredSinceTick;

  ReadWindow(Link link, int maxRequestCount) {
    this.link = link;
    this.maxRequestCount = maxRequestCount;
  }

  /** Runs {@code sender} once a request of {@code oidCount} OIDs fits, in arrival order. */
  void runWhenFree(Operation<?> operation, int oidCount, Runnable sender) {
    if (queue.isEmpty() && hasCapacity(oidCount)) {
      sender.run();
    } else {
      queue.put(operation, new QueuedRead(oidCount, sender));
    }
  }

  void removeQueued(Operation<?> operation) {
    queue.remove(operation);
  }

  /** Sends a request, which counts as {@code oidCount} OIDs until its last reply. */
  void sendRequest(Message request, int oidCount, Link.ReplyHandler handler) {
    openOidCount += oidCount;
    OpenRead read = new OpenRead();
    read.sendNanos = link.getNanos();
    openReads.add(read);
    Link.ReplyHandler countingHandler =
        new Link.ReplyHandler() {
          @Override
          public boolean onReply(Message reply) {
            answeredSinceTick |= !(reply instanceof Refused);
            read.waitNanos = 0;
            link.foregroundReads.recordReply(read.requestId);
            link.bulkReads.recordReply(read.requestId);
            boolean complete = handler.onReply(reply);
            if (complete) {
              openOidCount -= oidCount;
              openReads.remove(read);
            }
            return complete;
          }

          @Override
          public void onLinkLost() {
            handler.onLinkLost();
          }
        };
    read.requestId = link.sendRequest(request, countingHandler);
  }

  private void recordReply(long requestId) {
    minAnsweredRequestId = Math.min(minAnsweredRequestId, requestId);
  }

  /**
   * Adds {@code nanos} to the wait of each open request, unless an earlier read was answered since
   * the last call, or an upload may precede it: the request is then queued behind the client's own
   * backlog.
   */
  void countWait(long nanos) {
    for (OpenRead read : openReads) {
      if (read.requestId <= minAnsweredRequestId && !link.mayBeQueuedBehindUpload(read.sendNanos)) {
        read.waitNanos += nanos;
      }
    }
    minAnsweredRequestId = Long.MAX_VALUE;
  }

  /** Returns the longest time that an open request has waited for its next reply. */
  long getMaxWaitNanos() {
    return openReads.stream().mapToLong(read -> read.waitNanos).max().orElse(0);
  }

  void sendQueued() {
    while (!queue.isEmpty() && hasCapacity(queue.firstEntry().getValue().oidCount())) {
      var first = queue.pollFirstEntry();
      if (!first.getKey().result.isDone()) {
        if (answeredSinceTick) {
          renewDeadline(first.getKey());
        }
        first.getValue().sender().run();
      }
    }
  }

  /**
   * Called on each tick, so that a queued read does not time out while earlier ones are answered.
   */
  void extendDeadlines() {
    if (answeredSinceTick) {
      answeredSinceTick = false;
      queue.keySet().forEach(ReadWindow::renewDeadline);
    }
  }

  void restartQueued() {
    while (!queue.isEmpty()) {
      queue.pollFirstEntry().getKey().restart();
    }
  }

  private boolean hasCapacity(int oidCount) {
    return openOidCount + oidCount <= MAX_OID_COUNT && openReads.size() < maxRequestCount;
  }

  /** Gives a read that has made progress another {@code unavailableTimeout}. */
  static void renewDeadline(Operation<?> read) {
    read.transferWait.restartWait();
    read.deadlineNanos =
        read.session.getNanos() + read.session.options.unavailableTimeout().toNanos();
  }
}
