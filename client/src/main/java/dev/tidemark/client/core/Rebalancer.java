package dev.tidemark.client.core;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.ConnectionHandler;
import dev.tidemark.protocol.transport.Connector;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Returns a client to a server that it prefers, so that a restarted server gets its share of the
 * clients back. At random intervals it sends that server a hello on a second connection. Only a
 * current server welcomes it, so a failed one costs the client nothing. The session then reconnects
 * at the first moment when it has nothing in flight. Confined to the session's scheduler.
 */
final class Rebalancer {
  /** Covers the hello and the wait for an idle moment; after it the server's answer is too old. */
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Session session;
  private final ServerSelector servers;
  private final ClusterBinding binding;
  private final Connector connector;
  private @Nullable Probe probe;

  Rebalancer(Session session, ServerSelector servers, ClusterBinding binding, Connector connector) {
    this.session = session;
    this.servers = servers;
    this.binding = binding;
    this.connector = connector;
  }

  void start() {
    long intervalNanos = session.options.rebalanceInterval().toNanos();
    if (intervalNanos > 0) {
      session.schedule(
          intervalNanos / 2 + session.random.nextLong(intervalNanos),
          () -> {
            probePreferredServer();
            start();
          });
    }
  }

  /** Returns the server to which the session should move from {@code link} now, or null. */
  @Nullable String findTarget(Link link) {
    return probe != null && probe.welcomed && link.isIdle() ? probe.address : null;
  }

  /** Ends the current attempt, if there is one. */
  void cancelAttempt() {
    if (probe != null) {
      probe.connection.close();
      probe = null;
    }
  }

  private void probePreferredServer() {
    Link link = session.getServingLink();
    String address = link == null || probe != null ? null : servers.findPreferred(link.address);
    if (address == null) {
      return;
    }
    Probe started = new Probe(address);
    probe = started;
    started.connection.send(0, new Hello(session.options.name(), null));
    started.connection.flush();
    session.schedule(
        ATTEMPT_TIMEOUT_NANOS,
        () -> {
          if (probe == started) {
            cancelAttempt();
          }
        });
  }

  private final class Probe implements ConnectionHandler {
    final String address;
    final Connection connection;
    boolean welcomed;

    Probe(String address) {
      this.address = address;
      connection = connector.connect(address, session.scheduler, this);
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (probe != this || message instanceof KeepAlive) {
        return;
      }
      connection.close();
      if (message instanceof Welcome welcome && binding.isBoundTo(welcome.identity().cluster())) {
        welcomed = true;
        session.flush();
      }
    }

    @Override
    public void onReadComplete() {}

    @Override
    public void onClosed(String reason) {}
  }
}
