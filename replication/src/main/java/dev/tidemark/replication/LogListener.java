package dev.tidemark.replication;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state machine that a {@link ReplicatedLog} drives. */
public interface LogListener {
  /**
   * Applies an entry that is durable on a quorum. Calls come in log order, one at a time, and may
   * block. Indexes have gaps where the log has entries of its own.
   *
   * @throws CopyRequiredException to get {@link #installSnapshot} instead of further entries
   */
  void apply(LogPosition position, byte[] entry);

  /**
   * Precedes each {@link #apply}. While it returns false, because the disk is nearly full, the log
   * repeats the call and allocates no more files. It stops acknowledging once it has used its own.
   */
  default boolean canApply(byte[] entry) {
    return true;
  }

  /**
   * Announces an entry that will probably be applied at {@code index}, so that the state machine
   * can start its reads. An entry may be applied without it, or be replaced after it. Must not
   * block.
   *
   * @return false to get this entry again later
   */
  default boolean prefetchEntry(long index, byte[] entry) {
    return true;
  }

  /**
   * Reports the leader, or null while none is known. Calls come in order and must not block. When
   * {@code leader} is this server, the log accepts appends for {@code term}, and the state is one
   * that the log continues: no copy will replace it in that term.
   */
  void onLeaderChanged(long term, @Nullable Member leader);

  /**
   * Replaces the state with a copy from {@code source}, because the entries that this server needs
   * are purged. No entry is applied meanwhile. Completes with the position, at or above {@code
   * minimumIndex}, of the durably installed state.
   */
  CompletableFuture<LogPosition> installSnapshot(Member source, long minimumIndex);

  /**
   * Returns whether this server has recently had a request completed by the leader, on the port
   * that clients use. A leader that a majority cannot use hands over. Must not block.
   */
  default boolean canUseLeader() {
    return true;
  }

  /**
   * Returns whether this server has room for commits. A leader without hands over. Must not block.
   */
  default boolean hasDiskSpace() {
    return true;
  }

  /** Returns the free disk space that the entries for a lagging member must leave untouched. */
  default long getProtectedFreeBytes() {
    return 0;
  }

  /** Reports an error, such as a failed fsync, after which the server must stop. */
  void onFailure(Throwable cause);
}
