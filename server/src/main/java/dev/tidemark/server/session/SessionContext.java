package dev.tidemark.server.session;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.commit.PrimaryRouter;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.popularity.PopularityTracker;
import dev.tidemark.server.session.read.ReadQueues;
import dev.tidemark.server.session.read.RecentVersions;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What all the sessions of a server share. Every part is thread-safe. */
public record SessionContext(
    ServerSettings settings,
    ServerEnvironment environment,
    ReadQueues reads,
    Supplier<ReplicatedState> state,
    ChangeTail tail,
    CatchUpReader catchUpReader,
    Barriers barriers,
    PrimaryRouter router,
    AccessPolicyCache accessPolicies,
    BooleanSupplier draining,
    RecentVersions recentVersions,
    PopularityTracker popularity,
    LongSupplier claimedOid,
    AtomicInteger clientCount,
    ServerCounters counters) {
  Identity createIdentity() {
    List<Member> members = environment.log().getMembers();
    ClusterIdentity cluster = state.get().getClusterIdentity();
    return new Identity(
        cluster,
        environment.log().getClusterKind() == ClusterKind.STANDALONE,
        members.stream().map(Member::clientAddress).toList(),
        listRetiredServers(cluster),
        settings.site(),
        members.stream().map(Member::id).toList().indexOf(environment.memberId()));
  }

  List<String> listServerAddresses() {
    return environment.log().getMembers().stream().map(Member::clientAddress).toList();
  }

  /**
   * A copy of a recovered cluster inherits its list, but has retired nothing, and attracts no
   * client.
   */
  private List<RetiredServer> listRetiredServers(ClusterIdentity cluster) {
    List<RetiredServer> servers = environment.retiredServers();
    List<Ancestor> ancestors = cluster.ancestors();
    boolean parentRetired =
        !ancestors.isEmpty()
            && servers.stream()
                .map(RetiredServer::clusterId)
                .anyMatch(ancestors.getLast().clusterId()::equals);
    return parentRetired ? servers : List.of();
  }
}
