package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.config.SupersededServers;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retires the servers that {@code member recover} superseded, at their first contact with the
 * recovered cluster. A starting server queries the addresses of its peers, and a recovered server
 * keeps sending requests to the superseded addresses. Only {@link Settings#SUPERSEDED_SERVERS}
 * retires a server: a restore drill descends from its cluster too. Thread-safe.
 */
final class RecoveryFence {
  /** Takes a cluster ID. Answered with a {@link QueryReply}. */
  static final String QUERY_COMMAND = "find-successor";

  /** Takes a {@link RetirementRequest}. */
  static final String RETIRE_COMMAND = "retire-superseded";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(250);

  /** {@code successorId} is the answering server's cluster, if it supersedes the queried one. */
  record QueryReply(@Nullable UUID successorId) {}

  record RetirementRequest(UUID clusterId, UUID successorId) {}

  private final NodeResources node;
  private final Supplier<ReplicatedState> state;
  private final UUID clusterId;
  private final SupersededServers superseded;
  private final Set<String> queriedAddresses = ConcurrentHashMap.newKeySet();

  RecoveryFence(NodeResources node, Supplier<ReplicatedState> state) {
    this.state = state;
    this.node = node;
    clusterId = node.config().getClusterId();
    superseded = node.config().get(Settings.SUPERSEDED_SERVERS);
  }

  void registerCommands() {
    node.adminCommands().register(QUERY_COMMAND, Role.SERVER, this::answerQuery);
    node.adminCommands().register(RETIRE_COMMAND, Role.SERVER, this::answerRetirementRequest);
  }

  /**
   * Asks the addresses of all peers that it has not asked yet for a successor. Call it before the
   * log starts, and again before the client port opens: the log may know members that the
   * configuration lacks.
   *
   * @throws CommandException after retiring the data directory, if a successor answers
   */
  void checkNotSuperseded() {
    AtomicReference<@Nullable UUID> successorId = new AtomicReference<>();
    try (ExecutorService queries = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Member peer : node.listPeers()) {
        if (queriedAddresses.add(peer.clientAddress())) {
          queries.execute(
              () -> successorId.compareAndSet(null, findSuccessor(peer.clientAddress())));
        }
      }
    }
    UUID foundId = successorId.get();
    if (foundId != null) {
      throw retireDirectory(foundId);
    }
  }

  /** Sends requests to each superseded server until the result is closed. */
  AutoCloseable startRequests() {
    ScheduledExecutorService timer =
        Executors.newScheduledThreadPool(
            superseded.servers().size(), Thread.ofVirtual().name("tidemark-fence").factory());
    for (RetiredServer server : superseded.servers()) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> requestRetirement(server), 0, REQUEST_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }
    return () -> {
      timer.shutdownNow();
      timer.close();
    };
  }

  private @Nullable UUID findSuccessor(String address) {
    try (ControlClient client = connectServer(address, null)) {
      byte[] reply = client.runCommand(QUERY_COMMAND, Json.encode(clusterId));
      return Json.decode(reply, QueryReply.class).successorId();
    } catch (ControlException _) {
      // The server is unreachable.
      return null;
    }
  }

  /** A superseded server may hold a member's address. The member itself refuses the cluster ID. */
  private void requestRetirement(RetiredServer server) {
    if (!hasClusterStarted()) {
      return;
    }
    try (ControlClient client = connectServer(server.clientAddress(), server.clusterId())) {
      byte[] request = Json.encode(new RetirementRequest(server.clusterId(), clusterId));
      var _ = client.runCommand(RETIRE_COMMAND, request);
    } catch (ControlException _) {
      // The normal result: no server of the superseded cluster runs at the address.
    }
  }

  /** A recovery in place that only some of the survivors have made must retire nobody. */
  private boolean hasClusterStarted() {
    return !ClusterFork.isPending(node.log(), state.get());
  }

  private ControlClient connectServer(String address, @Nullable UUID expectedClusterId) {
    return ControlClient.connect(
        node.connector(), node.commitScheduler(), address, expectedClusterId, REQUEST_TIMEOUT);
  }

  private byte[] answerQuery(byte[] body) {
    UUID queriedId = Json.decode(body, UUID.class);
    boolean successor =
        hasClusterStarted()
            && !clusterId.equals(queriedId)
            && superseded.containsCluster(queriedId);
    return Json.encode(new QueryReply(successor ? clusterId : null));
  }

  private byte[] answerRetirementRequest(byte[] body) {
    RetirementRequest request = Json.decode(body, RetirementRequest.class);
    // A server without data accepts a control connection for any cluster.
    if (!clusterId.equals(request.clusterId()) || clusterId.equals(request.successorId())) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST, request + " does not apply to cluster " + clusterId);
    }
    node.failureHandler().accept(retireDirectory(request.successorId()));
    return new byte[0];
  }

  /** Returns the failure with which the server stops, also if its disk refuses the write. */
  private synchronized CommandException retireDirectory(UUID successorId) {
    String reason = "'tidemark member recover' replaced its cluster with cluster " + successorId;
    CommandException failure =
        new CommandException(
            ExitCode.USAGE,
            "The data directory %s is retired, because %s"
                .formatted(node.directory().getPath(), reason));
    try {
      node.directory().retire(reason);
    } catch (IOException writeFailure) {
      failure.addSuppressed(writeFailure);
    }
    return failure;
  }
}
