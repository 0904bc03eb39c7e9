package dev.tidemark.benchmark.scenario;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.socket.ServerTransport;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Relays messages between clients and one server, and holds each load reply for a random time while
 * invalidations pass it. The protocol allows that order; on an idle network it is merely rare.
 */
final class ReplyDelayProxy {
  private final ServerTransport transport;
  private final String serverAddress;
  private final long maxDelayNanos;

  private ReplyDelayProxy(ServerTransport transport, String serverAddress, Duration maxDelay) {
    this.transport = transport;
    this.serverAddress = serverAddress;
    this.maxDelayNanos = maxDelay.toNanos();
  }

  /**
   * Starts a proxy on a free loopback port, which ends with {@code transport}, and returns its
   * address.
   */
  static String start(ServerTransport transport, String serverAddress, Duration maxDelay) {
    ReplyDelayProxy proxy = new ReplyDelayProxy(transport, serverAddress, maxDelay);
    return "127.0.0.1:" + transport.listen("127.0.0.1:0", proxy::accept).getPort();
  }

  private ConnectionHandler accept(Connection client) {
    return new Relay(transport.connect(serverAddress, client.getScheduler(), new Relay(client)));
  }

  private final class Relay implements ConnectionHandler {
    private final Connection target;

    Relay(Connection target) {
      this.target = target;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof Loaded) {
        target
            .getScheduler()
            .schedule(
                ThreadLocalRandom.current().nextLong(maxDelayNanos),
                () -> {
                  target.send(requestId, message);
                  target.flush();
                });
      } else {
        target.send(requestId, message);
      }
    }

    @Override
    public void onReadComplete() {
      target.flush();
    }

    @Override
    public void onClosed(String reason) {
      target.close();
    }
  }
}
