package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.ServerCounters;
import dev.tidemark.server.ServerEnvironment;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.server.commit.ClientClocks;
import dev.tidemark.server.commit.PrimaryRouter;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.ReplicatedState;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What all the sessions of a server share. Every part is thread-safe. */
public record SessionContext(
    ServerSettings settings,
    ServerEnvironment environment,
    Executor loadExecutor,
    Executor catchUpExecutor,
    Supplier<ReplicatedState> state,
    ChangeTail tail,
    CatchUpReader catchUpReader,
    Barriers barriers,
    PrimaryRouter router,
    BooleanSupplier draining,
    SessionBudgets budgets,
    LargeRecords largeRecords,
    SuccessorTable successors,
    ClientClocks clientClocks,
    LongSupplier claimedOid,
    AtomicInteger clientCount,
    ServerCounters counters) {
  Identity createIdentity() {
    ReplicatedLog log = environment.log();
    return new Identity(
        state.get().getClusterIdentity(),
        log.getClusterKind() == ClusterKind.STANDALONE,
        log.getMembers().stream().map(Member::clientAddress).toList());
  }

  /** Returns this server's index in {@code identity.serverAddresses()}, or -1 for a non-member. */
  int findOwnAddressIndex(Identity identity) {
    return environment.log().getMembers().stream()
        .filter(member -> member.id() == environment.memberId())
        .mapToInt(member -> identity.serverAddresses().indexOf(member.clientAddress()))
        .findFirst()
        .orElse(-1);
  }
}
