package dev.tidemark.replication.microraft;

import dev.tidemark.replication.microraft.peer.PeerNetwork;
import dev.tidemark.replication.microraft.store.DurableLog;
import io.microraft.impl.RaftNodeImpl;

/** What the parts of a {@link RaftDriver} share. Only the two run methods are thread-safe. */
interface RaftContext {
  RaftNodeImpl getNode();

  DurableLog getLog();

  PeerNetwork getNetwork();

  RejoinGate getGate();

  /** Returns whether this server is the only voter of the newest membership that it knows. */
  boolean isSoleVoter();

  /** Returns the shortest interval between heartbeats. */
  long getHeartbeatNanos();

  /** Runs {@code task} later and then sends what it has produced. An exception fails the log. */
  void runOnRaftThread(IoTask task);

  /** Runs a blocking task on another thread. An exception fails the log. */
  void runInBackground(IoTask task);
}
