package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * A server of another cluster at an address that clients list: a restored copy, or a standalone
 * server of another database. It is always available and grants every lease, and the run fails if a
 * client sends it a request.
 */
final class StrayServer {
  static final String ADDRESS = "stray";
  private static final long START_TID = 1;

  private final Simulator simulator;
  private final Identity identity;

  StrayServer(Simulator simulator, SimulatedNetwork network, UUID databaseId, UUID clusterId) {
    this.simulator = simulator;
    ClusterIdentity.Ancestor original =
        new ClusterIdentity.Ancestor(databaseId, 0, START_TID, new OidRange(0, 0));
    identity =
        simulator.random.isHit(0.5)
            ? new Identity(
                new ClusterIdentity(databaseId, clusterId, List.of(original)),
                false,
                List.of(ADDRESS, "stray1", "stray2"))
            : new Identity(ClusterIdentity.createInitial(clusterId), true, List.of(ADDRESS));
    SimulatedThread thread = new SimulatedProcess(simulator, ADDRESS).createThread();
    network.listen(
        ADDRESS,
        new SimulatedNetwork.Listener(() -> thread, WindowPool.createUnlimited(), Handler::new));
  }

  private final class Handler implements ConnectionHandler {
    private final Connection connection;

    Handler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      switch (message) {
        case Identify _ -> connection.send(0, identity);
        case Hello hello -> {
          simulator.count(Coverage.STRAY_SERVER);
          ClusterIdentity cluster = identity.cluster();
          connection.send(
              0,
              new Welcome(
                  hello.position() == null ? Verdict.RESET : Verdict.DIVERGED,
                  new HistoryPosition(cluster.databaseId(), cluster.clusterId(), START_TID),
                  identity,
                  Duration.ofHours(6).toMillis()));
        }
        case Ping ping -> connection.send(0, new Pong(ping.sendNanos()));
        default ->
            simulator.check(
                false,
                () -> "A server of another cluster received " + Traces.describeValue(message));
      }
    }

    @Override
    public void onReadComplete() {
      connection.flush();
    }

    @Override
    public void onClosed(String reason) {}
  }
}
