package dev.tidemark.server.session.read;

import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends one connection's versions that exceed a frame, in order and a few at a time, so that the
 * client reassembles only that many. The connection's scheduler owns it.
 */
public final class LargeVersionQueue {
  public static final int MAX_TRANSFERS = 4;

  private record Entry(
      long requestId, VersionParts parts, BooleanSupplier needed, Consumer<Boolean> onEnded) {}

  private final Connection connection;
  private final ReadQueue.Client reads;
  private final Runnable onProgress;
  private final Queue<Entry> waitingEntries = new ArrayDeque<>(0);
  private final Map<Entry, PartSender> senders = new LinkedHashMap<>(0);

  /** {@code onProgress} must call {@link #sendParts} in a later task. */
  public LargeVersionQueue(Connection connection, ReadQueue.Client reads, Runnable onProgress) {
    this.connection = connection;
    this.reads = reads;
    this.onProgress = onProgress;
  }

  /**
   * Queues a reply.
   *
   * @param needed is asked just before the transfer starts
   * @param onEnded receives whether the version was sent
   */
  public void addVersion(
      long requestId, VersionParts parts, BooleanSupplier needed, Consumer<Boolean> onEnded) {
    waitingEntries.add(new Entry(requestId, parts, needed, onEnded));
  }

  public int getWaitingCount() {
    return waitingEntries.size();
  }

  /** Starts the transfers for which there is room, and the reads that they need. */
  public void sendParts() {
    while (senders.size() < MAX_TRANSFERS && !waitingEntries.isEmpty()) {
      Entry entry = waitingEntries.remove();
      if (entry.needed().getAsBoolean()) {
        senders.put(entry, createSender(entry));
      } else {
        entry.onEnded().accept(false);
      }
    }
    if (!senders.isEmpty()) {
      senders.values().forEach(PartSender::sendNextPart);
    }
  }

  private PartSender createSender(Entry entry) {
    return new PartSender(
        connection,
        entry.requestId(),
        entry.parts().createHeader(),
        entry.parts().getTotalBytes(),
        reads,
        entry.parts(),
        complete -> {
          senders.remove(entry);
          entry.onEnded().accept(complete);
        },
        onProgress);
  }
}
