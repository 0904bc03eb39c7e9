package dev.tidemark.replication;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A consensus log of opaque entries, with its own files, port and membership. Thread-safe. */
public interface ReplicatedLog extends AutoCloseable {
  int MAX_ENTRY_BYTES = 2 << 20;

  /** Starts to deliver the entries after {@code checkpoint}. */
  void start(LogListener listener, LogPosition checkpoint);

  /**
   * Proposes an entry without blocking; the caller bounds the entries in flight. Entries proposed
   * for one term are logged in call order. If one is dropped, this server's leadership of {@code
   * term} ends. An entry may still be logged in a later term, so the state machine compares terms.
   */
  void append(long term, byte[] entry);

  /**
   * Reports that the state up to {@code checkpoint} is durable. The log may purge those entries,
   * apart from what it retains for lagging members and what {@link #retainFrom} holds.
   */
  void onCheckpoint(LogPosition checkpoint);

  /** Keeps the entries from {@code index} until the returned action runs, for a store copy. */
  Runnable retainFrom(long index);

  /**
   * Returns whether this server counts toward quorums, which it does not after a start until it has
   * proved that it lost nothing. An unverified server serves no client.
   */
  boolean isVerified();

  /**
   * Returns the disk space that the log gives back by itself, at the latest when the disk is nearly
   * full: that of surplus files, and of entries that it keeps for other members. Does not block.
   */
  default long getReleasableBytes() {
    return 0;
  }

  /** Returns whether this server's log cannot continue its state, so that it lacks commits. */
  default boolean needsStoreCopy() {
    return false;
  }

  /**
   * Returns whether this server's disk, state machine or link has lately been much slower than
   * those of a majority, so that its clients would be better off elsewhere.
   */
  default boolean isDegraded() {
    return false;
  }

  /** Has {@code nanosConsumer} learn the duration of each synchronous write to the log's files. */
  default void attachSyncHistogram(LongConsumer nanosConsumer) {}

  List<Member> getMembers();

  default List<Integer> listVoterIds() {
    return getMembers().stream().filter(Member::voter).map(Member::id).toList();
  }

  /** Returns the kind of this log's cluster, which never changes. */
  default ClusterKind getClusterKind() {
    return ClusterKind.forFoundingMembers(getMembers());
  }

  /** Returns the cluster ID by which members recognize each other, or null if there is none. */
  default @Nullable UUID findClusterId() {
    return null;
  }

  /**
   * On the leader, changes the membership by at most one added or promoted member and any removed
   * ones. A change of the voters is refused while one that stays is not current, and completes once
   * every voter holds it. Unchanged {@code members} wait for the completion of the last change.
   */
  CompletableFuture<Void> changeMembers(List<Member> members);

  /** On the leader, hands leadership to the voter {@code memberId}. */
  CompletableFuture<Void> transferLeadership(int memberId);

  /**
   * Announces a clean shutdown to the other voters, and deposits this server's disk marker with one
   * if they could not verify it after a reboot. Only {@link #close} may follow the result.
   */
  default CompletableFuture<Void> prepareShutdown() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  void close();
}
