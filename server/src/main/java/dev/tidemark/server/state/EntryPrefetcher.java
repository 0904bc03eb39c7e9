package dev.tidemark.server.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the nodes of log entries ahead of apply (M10), for as long as apply or this class finds
 * nodes missing from memory. One task at a time reads a {@link NodeBatch} of consecutive entries.
 * Thread-safe.
 */
public final class EntryPrefetcher {
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private record QueuedEntry(long index, byte[] bytes) {}

  /** The nodes that a batch has loaded, until the entry {@code lastIndex} is applied. */
  private record Charge(long lastIndex, long byteCount) {}

  private final NodeCachingStore store;
  private final Executor executor;

  // Guarded by this.
  private final Deque<QueuedEntry> queue = new ArrayDeque<>();
  private final Deque<Charge> charges = new ArrayDeque<>();
  private long queuedBytes;
  private long chargedBytes;
  private long appliedIndex;
  private boolean running;

  // Only the running task uses these.
  private @Nullable UnreadWrites writes;
  private long writesIndex;

  public EntryPrefetcher(NodeCachingStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Does not block. Returns false if the queue is full, so that the entry may be offered again. */
  public boolean offerEntry(long index, byte[] bytes) {
    if (!store.hasRecentMisses()) {
      return true;
    }
    synchronized (this) {
      if (queuedBytes >= MAX_QUEUED_BYTES) {
        return false;
      }
      queue.add(new QueuedEntry(index, bytes));
      queuedBytes += bytes.length;
    }
    startTask();
    return true;
  }

  /** Releases what is held for the entries through {@code index}. */
  public void onEntryApplied(long index) {
    synchronized (this) {
      appliedIndex = index;
      while (!queue.isEmpty() && queue.getFirst().index() <= index) {
        queuedBytes -= queue.removeFirst().bytes().length;
      }
      while (!charges.isEmpty() && charges.getFirst().lastIndex() <= index) {
        chargedBytes -= charges.removeFirst().byteCount();
      }
    }
    startTask();
  }

  private void startTask() {
    synchronized (this) {
      if (running || !hasWork()) {
        return;
      }
      running = true;
    }
    try {
      executor.execute(this::readBatches);
    } catch (RejectedExecutionException _) {
      // The log still announces entries to a replica that is closed for a store copy.
    }
  }

  /** Half of the capacity is left for the batch being read, and for votes. */
  private boolean hasWork() {
    return (writes != null || !queue.isEmpty())
        && chargedBytes <= store.getPrefetchCapacityBytes() / 2;
  }

  private void readBatches() {
    for (boolean continues = true; continues; ) {
      NodeBatch batch = new NodeBatch();
      for (UnreadWrites next; (next = findNextWrites()) != null && next.fillBatch(batch, store); ) {
        writes = null;
      }
      long loadedBytes = store.prefetchBatch(batch, store.getStoredTid());
      synchronized (this) {
        if (loadedBytes > 0 && writesIndex > appliedIndex) {
          charges.add(new Charge(writesIndex, loadedBytes));
          chargedBytes += loadedBytes;
        }
        running = continues = hasWork();
      }
    }
  }

  private @Nullable UnreadWrites findNextWrites() {
    QueuedEntry entry;
    synchronized (this) {
      if (writes != null && writesIndex > appliedIndex) {
        return writes;
      }
      writes = null;
      entry = queue.poll();
      if (entry == null) {
        return null;
      }
      queuedBytes -= entry.bytes().length;
    }
    writesIndex = entry.index();
    // Apply reads the nodes of a staged commit itself, also in parallel.
    writes =
        new UnreadWrites(
            decodeCommands(entry.bytes()).stream()
                .filter(Command.Commit.class::isInstance)
                .flatMap(command -> ((Command.Commit) command).mutations().stream())
                .toList()
                .iterator());
    return writes;
  }

  /**
   * Returns no command for an entry that this release cannot decode. Apply then stops at the {@link
   * Command.RaiseFormatLevel} before it, or reports the entry itself.
   */
  private static List<Command> decodeCommands(byte[] entry) {
    try {
      return EntryCodec.decode(entry).commands();
    } catch (RuntimeException _) {
      return List.of();
    }
  }
}
