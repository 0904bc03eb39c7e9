package dev.tidemark.client.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * Measures the round trip to one server, on a connection of its own. It takes the minimum of
 * several samples, because load and the handshake only ever add time. Confined to the session's
 * scheduler.
 */
final class RoundTripProbe implements ConnectionHandler {
  static final int SAMPLE_COUNT = 8;

  /** Spreads the samples, so that one burst of load does not delay them all. */
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Session session;
  private final ObjLongConsumer<Identity> resultHandler;
  private final Connection connection;
  private long sendNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private int sampleCount;
  private boolean ended;

  /** Starts to measure. {@code resultHandler} is not called if a sample fails. */
  RoundTripProbe(
      String address,
      Session session,
      Connector connector,
      ObjLongConsumer<Identity> resultHandler) {
    this.session = session;
    this.resultHandler = resultHandler;
    connection = connector.connect(address, session.scheduler, this);
    sendSample();
    session.schedule(TIMEOUT_NANOS, this::cancel);
  }

  boolean hasEnded() {
    return ended;
  }

  void cancel() {
    ended = true;
    connection.close();
  }

  @Override
  public void onMessage(long requestId, Message message) {
    if (ended || !(message instanceof Identity identity)) {
      cancel();
      return;
    }
    minRoundTripNanos = Math.min(minRoundTripNanos, session.getNanos() - sendNanos);
    if (++sampleCount < SAMPLE_COUNT) {
      session.schedule(SAMPLE_INTERVAL_NANOS, this::sendSample);
    } else {
      cancel();
      resultHandler.accept(identity, minRoundTripNanos);
    }
  }

  @Override
  public void onClosed(String reason) {
    ended = true;
  }

  private void sendSample() {
    sendNanos = session.getNanos();
    connection.send(0, new Identify());
    connection.flush();
  }
}
