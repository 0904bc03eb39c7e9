package dev.tidemark.server.site;

import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.Member;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other members for their status once a second, in a cluster with sites or read replicas.
 * The primary exports their lag, and hands over by {@link PrimaryPlacement}. Standbys ask too, so
 * that they know a member which is down when they take over. Thread-safe.
 */
public final class SiteMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeResources node;
  private final Supplier<ServerCore> core;
  private final LagTracker lags = new LagTracker();
  private final PrimaryPlacement placement;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("tidemark-sites").factory());

  public SiteMonitor(NodeResources node, Supplier<ServerCore> core) {
    this.node = node;
    this.core = core;
    placement = new PrimaryPlacement(2 * node.config().get(Settings.MIN_FREE_SPACE));
  }

  public void startChecks(Supplier<ServerStatus> ownStatus) {
    long intervalNanos = INTERVAL.toNanos();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> checkMembers(ownStatus), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns the lag of each other member, or nothing if this server does not export it. */
  public List<MemberLag> listLags() {
    return isActive() && core.get().isPrimary()
        ? node.listPeers().stream().map(peer -> lags.getLag(peer.id())).toList()
        : List.of();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    timer.close();
  }

  private boolean isActive() {
    return node.log().listVoterIds().contains(node.config().getSelf().id())
        && !(node.config().get(Settings.SITE).isEmpty()
            && node.listPeers().stream().allMatch(Member::voter));
  }

  private void checkMembers(Supplier<ServerStatus> ownStatus) {
    try {
      if (isActive()) {
        Collection<ServerStatus> peers = fetchStatuses(ownStatus.get());
        placement.findSuccessor(ownStatus.get(), peers).ifPresent(this::transferPrimary);
      }
    } catch (RuntimeException failure) {
      LOGGER.warn("A check of the other members failed", failure);
    }
  }

  /** Each answer is compared at once, so that a silent member does not add to another's lag. */
  private Collection<ServerStatus> fetchStatuses(ServerStatus self) {
    Collection<ServerStatus> statuses = new ConcurrentLinkedQueue<>();
    try (ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Member peer : node.listPeers()) {
        requests.execute(
            () -> {
              Collection<ServerStatus> answer = node.fetchStatuses(List.of(peer), INTERVAL);
              ReplicatedState state = core.get().getState();
              lags.recordStatus(
                  peer.id(),
                  answer.stream().findAny().orElse(null),
                  state.getCommitCount(),
                  Math.max(state.getLastTid(), Tids.fromInstant(node.clock().instant())),
                  self.primary() && self.term() == state.getPosition().term()
                      ? self.term()
                      : LagTracker.NO_TERM);
              statuses.addAll(answer);
            });
      }
    }
    return statuses;
  }

  private void transferPrimary(int memberId) {
    LOGGER.info("Handing over to server {}, because its site has more clients", memberId);
    try {
      node.log().transferLeadership(memberId).get(TRANSFER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      LOGGER.warn("The handover to server {} failed: {}", memberId, failure.toString());
      placement.recordFailedTransfer(memberId);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
