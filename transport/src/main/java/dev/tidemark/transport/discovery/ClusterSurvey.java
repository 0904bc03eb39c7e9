package dev.tidemark.transport.discovery;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks several addresses at once which cluster they lead to. It ends as soon as one cluster has a
 * majority, so it usually takes one round trip. Confined to its scheduler.
 */
public final class ClusterSurvey {
  /** How long after the first answer the other addresses may take. */
  private static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Scheduler scheduler;
  private final ClusterTally tally;
  private final Consumer<ClusterTally> resultHandler;
  private final List<Connection> connections = new ArrayList<>();
  private boolean ended;

  /**
   * Creates a survey that fills {@code tally} and passes it to {@code resultHandler} once, unless
   * cancelled.
   */
  public ClusterSurvey(
      ClusterTally tally, Scheduler scheduler, Consumer<ClusterTally> resultHandler) {
    this.scheduler = scheduler;
    this.tally = tally;
    this.resultHandler = resultHandler;
  }

  /** Starts the survey, which takes 4 s or {@code timeout} at most. */
  public void start(Connector connector, Duration timeout) {
    for (String address : tally.getAddresses()) {
      Connection connection = connector.connect(address, scheduler, new AnswerHandler(address));
      connections.add(connection);
      connection.send(0, new Identify());
      connection.flush();
    }
    scheduler.schedule(Math.min(timeout.toNanos(), MAX_DURATION_NANOS), this::reportResult);
  }

  public boolean hasEnded() {
    return ended;
  }

  public void cancel() {
    ended = true;
    connections.forEach(Connection::close);
  }

  private void reportResult() {
    if (!ended) {
      cancel();
      resultHandler.accept(tally);
    }
  }

  private final class AnswerHandler implements ConnectionHandler {
    private final String address;

    AnswerHandler(String address) {
      this.address = address;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof Identity identity) {
        tally.recordAnswer(address, identity);
        if (identity.senderIndex() >= 0
            && identity.senderIndex() < identity.serverAddresses().size()) {
          tally.recordMemberAddress(
              address, identity.serverAddresses().get(identity.senderIndex()));
        }
        scheduler.schedule(STRAGGLER_TIMEOUT_NANOS, ClusterSurvey.this::reportResult);
        reportResultIfDecided();
      } else {
        onClosed(message instanceof Goodbye goodbye ? goodbye.reason() : "unexpected reply");
      }
    }

    @Override
    public void onReadComplete() {}

    @Override
    public void onClosed(String reason) {
      if (!ended) {
        tally.recordFailure(address, reason);
        reportResultIfDecided();
      }
    }

    private void reportResultIfDecided() {
      if (tally.isDecided()) {
        reportResult();
      }
    }
  }
}
