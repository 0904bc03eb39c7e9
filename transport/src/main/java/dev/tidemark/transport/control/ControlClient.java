package dev.tidemark.transport.control;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import dev.tidemark.transport.Connector;
import dev.tidemark.transport.socket.SocketTransport;
import dev.tidemark.transport.tls.TlsCredentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests on one control connection, for operator commands and store copy. It does not
 * reconnect. Thread-safe; never call it on an event loop.
 *
 * <p>A request times out once no part of its own or an earlier request's reply has arrived for the
 * timeout. A later request may overtake it or take turns with it, so that request's chunks and
 * {@link Loaded} parts also count, unless it was sent after a whole timeout without a part of this
 * request's own reply. All those are finite, so a request that is never answered times out.
 */
public final class ControlClient implements AutoCloseable {
  private static final String NAME = "control";

  private final Scheduler scheduler;
  private final String address;
  private final Duration timeout;
  private final Runnable closeAction;
  private final Exchange exchange;

  /** Connects at the first request, on a thread of its own. */
  public static ControlClient connect(String address, Duration timeout) {
    return connect(address, null, timeout);
  }

  /** Like {@link #connect(String, Duration)}, with TLS unless {@code credentials} is null. */
  public static ControlClient connect(
      String address, @Nullable TlsCredentials credentials, Duration timeout) {
    return connect(address, null, null, credentials, timeout);
  }

  /** A server of another database or cluster than the given ones refuses every request. */
  public static ControlClient connect(
      String address,
      @Nullable UUID databaseId,
      @Nullable UUID clusterId,
      @Nullable TlsCredentials credentials,
      Duration timeout) {
    SocketTransport transport = new SocketTransport("tidemark-control", 1);
    return new ControlClient(
        transport.createConnector(credentials, databaseId),
        transport.createScheduler(),
        address,
        clusterId,
        timeout,
        transport::close);
  }

  /** Connects at the first request, through an existing transport. */
  public static ControlClient connect(
      Connector connector,
      Scheduler scheduler,
      String address,
      @Nullable UUID clusterId,
      Duration timeout) {
    return new ControlClient(connector, scheduler, address, clusterId, timeout, () -> {});
  }

  private ControlClient(
      Connector connector,
      Scheduler scheduler,
      String address,
      @Nullable UUID clusterId,
      Duration timeout,
      Runnable closeAction) {
    this.scheduler = scheduler;
    this.address = address;
    this.timeout = timeout;
    this.closeAction = closeAction;
    this.exchange = new Exchange(connector, clusterId);
  }

  public String getAddress() {
    return address;
  }

  /** Runs an administration command and returns the reply's body. */
  public byte[] runCommand(String command, byte[] body) {
    return call(new AdminRequest(command, body), AdminReply.class).body();
  }

  /**
   * Sends a request and waits for its reply. The parts of the answer to a {@link Load} are joined.
   *
   * @throws ControlException if the server refuses, the connection closes or the timeout passes
   */
  public <R extends Message> R call(Message request, Class<R> replyType) {
    PendingRequest pending = new PendingRequest(request, scheduler.getNanos());
    scheduler.execute(() -> exchange.send(pending));
    Message reply = awaitReply(pending);
    if (replyType.isInstance(reply)) {
      return replyType.cast(reply);
    }
    throw reply instanceof Refused refused
        ? new ControlException(refused.code(), address + ": " + refused.reason())
        : new ControlException(
            ErrorCode.UNAVAILABLE,
            address + ": unexpected reply " + reply.getClass().getSimpleName());
  }

  @Override
  public void close() {
    scheduler.execute(exchange::close);
    closeAction.run();
  }

  private Message awaitReply(PendingRequest pending) {
    long remainingNanos = timeout.toNanos();
    while (remainingNanos > 0) {
      try {
        return pending.reply.get(remainingNanos, TimeUnit.NANOSECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return new Refused(ErrorCode.UNAVAILABLE, "interrupted");
      } catch (TimeoutException | ExecutionException _) {
        remainingNanos = timeout.toNanos() - (scheduler.getNanos() - pending.progressNanos);
      }
    }
    return new Refused(ErrorCode.UNAVAILABLE, "no reply within " + timeout.toMillis() + " ms");
  }

  private static final class PendingRequest {
    final Message request;
    final CompletableFuture<Message> reply = new CompletableFuture<>();
    final List<Version> versions = new ArrayList<>();
    final long startNanos;

    /** When the last chunk or part of its own reply arrived; initially {@link #startNanos}. */
    long ownProgressNanos;

    volatile long progressNanos;

    PendingRequest(Message request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
      this.ownProgressNanos = startNanos;
      this.progressNanos = startNanos;
    }
  }

  /** The state that the scheduler owns. */
  private final class Exchange implements ConnectionHandler {
    private final NavigableMap<Long, PendingRequest> pendingRequests = new TreeMap<>();
    private final Connector connector;
    private final @Nullable UUID clusterId;
    private @Nullable Connection connection;
    private @Nullable Refused closure;
    private long lastRequestId;

    Exchange(Connector connector, @Nullable UUID clusterId) {
      this.connector = connector;
      this.clusterId = clusterId;
    }

    void send(PendingRequest pending) {
      if (closure != null) {
        pending.reply.complete(closure);
        return;
      }
      // The hello and the first request share one write. A second write to a server that has
      // refused
      // the hello would fail with a broken pipe before the reason is read.
      if (connection == null) {
        connection = connector.connect(address, scheduler, this);
        connection.send(0, new ControlHello(NAME, clusterId));
      }
      pendingRequests.put(++lastRequestId, pending);
      connection.send(lastRequestId, pending.request);
      connection.flush();
    }

    void close() {
      failRequests(new Refused(ErrorCode.UNAVAILABLE, "Closed locally"));
      if (connection != null) {
        connection.close();
      }
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (message instanceof Goodbye goodbye) {
        failRequests(new Refused(goodbye.code(), goodbye.reason()));
        return;
      }
      PendingRequest pending = pendingRequests.get(requestId);
      if (pending == null) {
        return;
      }
      long nowNanos = scheduler.getNanos();
      pendingRequests.tailMap(requestId).values().forEach(later -> later.progressNanos = nowNanos);
      Message reply = message;
      if (message instanceof Loaded part && pending.request instanceof Load load) {
        recordPart(pending);
        pending.versions.addAll(part.versions());
        if (pending.versions.size() < load.oids().length) {
          return;
        }
        reply = new Loaded(pending.versions);
      }
      pendingRequests.remove(requestId);
      pending.reply.complete(reply);
    }

    @Override
    public void onChunk(long requestId) {
      PendingRequest answered = pendingRequests.get(requestId);
      if (answered != null) {
        recordPart(answered);
      }
    }

    private void recordPart(PendingRequest answered) {
      long nowNanos = scheduler.getNanos();
      answered.ownProgressNanos = nowNanos;
      for (PendingRequest pending : pendingRequests.values()) {
        if (answered.startNanos - pending.ownProgressNanos < timeout.toNanos()) {
          pending.progressNanos = nowNanos;
        }
      }
    }

    @Override
    public void onClosed(String reason) {
      boolean refusedByTls = reason.startsWith(TLS_FAILURE_PREFIX);
      failRequests(
          new Refused(refusedByTls ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE, reason));
    }

    private void failRequests(Refused refusal) {
      closure = Objects.requireNonNullElse(closure, refusal);
      pendingRequests.values().forEach(pending -> pending.reply.complete(refusal));
      pendingRequests.clear();
    }
  }
}
