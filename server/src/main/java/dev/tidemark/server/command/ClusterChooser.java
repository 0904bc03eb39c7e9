package dev.tidemark.server.command;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.discovery.ClusterSurvey;
import dev.tidemark.transport.discovery.ClusterTally;
import dev.tidemark.transport.socket.SocketTransport;
import dev.tidemark.transport.tls.TlsCredentials;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Binds a command's control connections to one cluster, by a new client's rule. Thread-safe. */
final class ClusterChooser {
  private @Nullable Identity chosen;
  private volatile long surveyCount;

  /** Returns the cluster ID for a control connection, or null if any server will do. */
  @Nullable UUID chooseClusterId(ConnectionOptions options) {
    Identity server = chooseCluster(options);
    if (server != null) {
      return server.cluster().clusterId();
    }
    return options.getServers().size() == 1 ? null : ClusterIdentity.NO_CLUSTER_ID;
  }

  /** Returns the answer of one server of the chosen cluster, or null if no server answers. */
  @Nullable Identity chooseCluster(ConnectionOptions options) {
    long earlierSurveyCount = surveyCount;
    synchronized (this) {
      // Callers that waited for a survey share its result, also if no server answered.
      if (chosen == null && surveyCount == earlierSurveyCount) {
        ClusterTally tally = runSurvey(options);
        switch (tally.chooseCluster()) {
          case ClusterTally.Chosen(ClusterIdentity cluster) ->
              chosen =
                  tally.getAnswers().values().stream()
                      .filter(answer -> answer.cluster().equals(cluster))
                      .findFirst()
                      .orElseThrow();
          case ClusterTally.Rejected(String reason) ->
              throw new CommandException(ExitCode.UNAVAILABLE, "--servers: " + reason);
          case ClusterTally.Unanswered _ -> surveyCount = earlierSurveyCount + 1;
        }
      }
      return chosen;
    }
  }

  private static ClusterTally runSurvey(ConnectionOptions options) {
    List<String> addresses = options.getServers();
    TlsCredentials credentials = ConnectionOptions.loadCredentials(options.getCertificates());
    try (SocketTransport transport = new SocketTransport("tidemark-survey", 1)) {
      Scheduler scheduler = transport.createScheduler();
      Connector connector =
          transport.createConnector(credentials, options.getServerList().databaseId());
      CompletableFuture<ClusterTally> result = new CompletableFuture<>();
      ClusterSurvey survey =
          new ClusterSurvey(new ClusterTally(addresses, null), scheduler, result::complete);
      scheduler.execute(() -> survey.start(connector, options.getTimeout()));
      return result.join();
    }
  }
}
