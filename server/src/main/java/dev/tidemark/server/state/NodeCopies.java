package dev.tidemark.server.state;

import dev.tidemark.protocol.Version;

/** Keeps a second copy of the stored nodes that a replay of the log would read. Thread-safe. */
public interface NodeCopies {
  /**
   * Adds a version that the store has synced. May block, but does not wait until the copy is
   * durable.
   */
  void addCopy(Version version);

  /**
   * Called by each checkpoint, one at a time. Deletes the copies that were added before the
   * previous one.
   */
  void startInterval();
}
