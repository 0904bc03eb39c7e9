package dev.tidemark.agent;

import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as a worker names it. The worker keeps it, so it outlives connections and agents.
 *
 * @param clusterId changes with a restore, after which {@code tid} may name another state
 * @param agentId random for each start of an agent
 * @param generation the cache generation in that agent
 */
record SnapshotToken(UUID clusterId, long agentId, long generation, long tid) {
  static final int BYTES = 5 * Long.BYTES;

  private static final SnapshotToken NONE = new SnapshotToken(new UUID(0, 0), 0, 0, 0);

  /** Returns null for the token of zeros. */
  static @Nullable SnapshotToken read(DataInput in) throws IOException {
    SnapshotToken token =
        new SnapshotToken(
            new UUID(in.readLong(), in.readLong()), in.readLong(), in.readLong(), in.readLong());
    return token.equals(NONE) ? null : token;
  }

  void writeTo(ByteBuffer buffer) {
    WorkerChannel.putUuid(buffer, clusterId).putLong(agentId).putLong(generation).putLong(tid);
  }

  /** Returns whether both come from one agent, with no discard of its cache in between. */
  boolean hasSameGeneration(SnapshotToken other) {
    return agentId == other.agentId && generation == other.generation;
  }

  /** Returns whether what was read at this snapshot may be combined with reads at {@code later}. */
  boolean isContinuedBy(SnapshotToken later) {
    return clusterId.equals(later.clusterId)
        && tid <= later.tid
        && (agentId != later.agentId || generation == later.generation);
  }
}
