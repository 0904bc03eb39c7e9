package dev.tidemark.client.session;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Sends one link's loads and fetches as the server's limit on open reads allows. Those with a
 * waiting caller go first. Prefetches and the further requests of large loads get half of the
 * limit, so they delay no other read. Confined to the session's scheduler.
 */
public final class ReadScheduler {
  private static final int MAX_OPEN_REQUESTS = 768;
  private static final int MAX_BACKGROUND_REQUESTS = 128;

  private record QueuedRead(int oidCount, Runnable sender) {}

  private final Link link;
  private final SequencedMap<ReadOperation<?>, QueuedRead> foregroundQueue = new LinkedHashMap<>();
  private final SequencedMap<ReadOperation<?>, QueuedRead> backgroundQueue = new LinkedHashMap<>();
  private int openOidCount;
  private int openRequestCount;
  private int backgroundOidCount;
  private int backgroundRequestCount;

  ReadScheduler(Link link) {
    this.link = link;
  }

  /** Runs {@code sender} once a request of {@code oidCount} OIDs fits, in arrival order. */
  public void runWhenFree(
      ReadOperation<?> read, boolean background, int oidCount, Runnable sender) {
    var queue = background ? backgroundQueue : foregroundQueue;
    if (queue.isEmpty() && hasCapacity(background, oidCount)) {
      sender.run();
    } else {
      queue.put(read, new QueuedRead(oidCount, sender));
    }
  }

  public void removeQueued(ReadOperation<?> read) {
    foregroundQueue.remove(read);
    backgroundQueue.remove(read);
  }

  boolean isQueued(ReadOperation<?> read) {
    return foregroundQueue.containsKey(read) || backgroundQueue.containsKey(read);
  }

  /** Sends a request, which counts as {@code oidCount} OIDs until its last reply. */
  public void sendRequest(
      Message request, boolean background, int oidCount, Link.ReplyHandler handler) {
    addOpenRequests(background, 1, oidCount);
    link.sendRequest(
        request,
        new Link.ReplyHandler() {
          @Override
          public boolean onReply(Message reply) {
            boolean complete = handler.onReply(reply);
            if (complete) {
              addOpenRequests(background, -1, -oidCount);
            }
            return complete;
          }

          @Override
          public void onLinkLost() {
            handler.onLinkLost();
          }
        });
  }

  void sendQueued() {
    sendQueued(foregroundQueue, false);
    sendQueued(backgroundQueue, true);
  }

  void restartQueued() {
    for (var queue : List.of(foregroundQueue, backgroundQueue)) {
      while (!queue.isEmpty()) {
        queue.pollFirstEntry().getKey().restart();
      }
    }
  }

  private void sendQueued(SequencedMap<ReadOperation<?>, QueuedRead> queue, boolean background) {
    while (!queue.isEmpty() && hasCapacity(background, queue.firstEntry().getValue().oidCount())) {
      var first = queue.pollFirstEntry();
      if (!first.getKey().result.isDone()) {
        first.getKey().onDequeued(link);
        first.getValue().sender().run();
      }
    }
  }

  private boolean hasCapacity(boolean background, int oidCount) {
    return openRequestCount < MAX_OPEN_REQUESTS
        && openOidCount + oidCount <= Limits.MAX_OPEN_READ_OIDS
        && (!background
            || (backgroundRequestCount < MAX_BACKGROUND_REQUESTS
                && backgroundOidCount + oidCount <= Limits.MAX_OPEN_READ_OIDS / 2));
  }

  private void addOpenRequests(boolean background, int requestCount, int oidCount) {
    openRequestCount += requestCount;
    openOidCount += oidCount;
    if (background) {
      backgroundRequestCount += requestCount;
      backgroundOidCount += oidCount;
    }
  }
}
