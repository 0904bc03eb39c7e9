package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerMessage.Health;
import dev.tidemark.replication.microraft.peer.PeerNetwork;
import dev.tidemark.replication.microraft.store.DurableLog;
import java.util.random.RandomGenerator;

/**
 * What the parts of a {@link RaftDriver} share. Only the methods that defer a task are thread-safe.
 */
interface RaftContext {
  Consensus getConsensus();

  DurableLog getLog();

  PeerNetwork getNetwork();

  RejoinGate getGate();

  /** Returns this server's health as of the last check. */
  Health getHealth();

  /**
   * Returns whether the newest membership that this server knows is one of its cluster's kind. A
   * cluster of release 0.1 may have grown from fewer voters, and a server that replays that part of
   * its log must not be elected by them.
   */
  boolean hasValidMembership();

  /** Returns the monotonic time. */
  long getNanos();

  RandomGenerator getRandom();

  long getElectionTimeoutNanos();

  /** Returns the shortest interval between heartbeats. */
  long getHeartbeatNanos();

  /**
   * Runs {@code task} at once, within a call of the library, which logs and survives exceptions. A
   * failure therefore also stops the log.
   */
  void runOrFail(IoTask task);

  /** Runs {@code task} later and then sends what it has produced. An exception fails the log. */
  void runOnRaftThread(IoTask task);

  /** Like {@link #runOnRaftThread}, after {@code delayNanos}. */
  void schedule(IoTask task, long delayNanos);

  /** Runs a blocking task on another thread. An exception fails the log. */
  void runInBackground(IoTask task);
}
