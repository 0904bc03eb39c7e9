package dev.tidemark.server.state;

import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The start of a new cluster that continues the stores and logs of its parent's survivors. Each
 * survivor's log is first rewritten under the new ID. The first primary then logs a {@link
 * Command.StartCluster}, at which every state takes that ID (journal/recovery-in-place.md).
 */
public final class ClusterFork {
  /** The version of {@link UUID#nameUUIDFromBytes}. Every other cluster has a random ID. */
  private static final int NAME_BASED_VERSION = 3;

  private ClusterFork() {}

  /**
   * Returns the new cluster's ID, on which the survivors thus agree without a message. It depends
   * only on the listed addresses, since a survivor that lags may not know another's member ID.
   */
  public static UUID deriveClusterId(UUID parentId, List<Member> members) {
    String name =
        members.stream()
            .map(Member::clientAddress)
            .sorted()
            .collect(Collectors.joining("\n", parentId + "\n", ""));
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
  }

  public static boolean isForkId(UUID clusterId) {
    return clusterId.version() == NAME_BASED_VERSION;
  }

  /**
   * Returns whether {@code log} belongs to a fork that {@code state} has not reached. A cluster
   * that release 0.1 restored also has two different IDs, for good.
   */
  public static boolean isPending(ReplicatedLog log, ReplicatedState state) {
    UUID clusterId = log.findClusterId();
    return clusterId != null && isPending(clusterId, state);
  }

  public static boolean isPending(UUID clusterId, ReplicatedState state) {
    return isForkId(clusterId) && !clusterId.equals(state.identity.clusterId());
  }

  /** Returns the command that follows {@code state}, which must cover every earlier entry. */
  public static Command.StartCluster createCommand(
      ReplicatedState state, UUID clusterId, UUID epochId, Instant now) {
    DataEnd end =
        DataEnd.createFromState(
            state, Collections.min(List.of(now, Tids.toInstant(state.lastTid))));
    return new Command.StartCluster(
        clusterId, epochId, end.computeStartTid(state.identity, now), end.computeFirstOid(now));
  }
}
