package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.LogTail;
import java.util.List;

/** Passes each index to {@link LogListener#prefetchEntry} once, in order. Thread-safe. */
final class Lookahead {
  /** Bounds the entries that one call collects in vain while the listener declines. */
  private static final int MAX_ENTRY_COUNT = 64;

  private final LogListener listener;
  private volatile long announcedIndex;

  Lookahead(LogListener listener) {
    this.listener = listener;
  }

  /** Announces the next appended entries, unless apply must first read older ones from the disk. */
  void announceTail(LogTail tail, long appliedIndex) {
    long firstIndex = Math.max(announcedIndex, appliedIndex) + 1;
    Batch batch =
        firstIndex > tail.getLastIndex()
            ? null
            : tail.getEntries(firstIndex, firstIndex + MAX_ENTRY_COUNT - 1, Integer.MAX_VALUE);
    if (batch != null) {
      announceEntries(batch.entries());
    }
  }

  synchronized void announceEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.index() > announcedIndex) {
        if (entry.kind() == Entry.Kind.COMMAND
            && !listener.prefetchEntry(entry.index(), entry.payload())) {
          return;
        }
        announcedIndex = entry.index();
      }
    }
  }
}
