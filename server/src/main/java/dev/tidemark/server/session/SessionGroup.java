package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.access.AccessLevel;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one event loop, which owns it. A publication wakes the loop only if a reply waits
 * for a commit, or if the {@link FanOut} is idle.
 */
public final class SessionGroup {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final JobQueue jobs;
  final FanOut fanOut;
  final ConfirmedRequests confirmedRequests;
  private final Scheduler scheduler;
  private final SessionContext context;
  private final Set<Handler> handlers = new LinkedHashSet<>();
  private final Set<ClientSession> clients = new LinkedHashSet<>();
  private final Set<ClientSession> awaitingBarrier = new LinkedHashSet<>();
  private final Set<ClientSession> awaitingPublication = new LinkedHashSet<>();

  /** Whether the next publication must wake this loop. */
  private final AtomicBoolean listening = new AtomicBoolean(true);

  private boolean closed;
  private volatile boolean replyWaiting;
  private volatile long pinnedTid = Long.MAX_VALUE;
  private volatile Map<String, Long> clientCountsBySite = Map.of();
  private volatile long neededTid = Long.MAX_VALUE;

  public SessionGroup(Scheduler scheduler, SessionContext context) {
    this.scheduler = scheduler;
    this.context = context;
    this.jobs = new JobQueue(scheduler);
    this.confirmedRequests = new ConfirmedRequests(context);
    this.fanOut = new FanOut(scheduler, context, jobs, this::listenAfter);
    scheduler.schedule(TICK_NANOS, this::tick);
  }

  /** Call it on the group's scheduler. */
  public ConnectionHandler accept(Connection connection) {
    Handler handler = new Handler(connection);
    handlers.add(handler);
    return handler;
  }

  // The remaining public methods are for any thread.

  public void onPublished() {
    if (listening.get() && listening.compareAndSet(true, false)) {
      if (replyWaiting) {
        scheduler.executeInline(this::servePublication);
      } else {
        scheduler.execute(this::servePublication);
      }
    }
  }

  public void onConfirmed() {
    scheduler.execute(this::serveConfirmation);
  }

  /** Returns the oldest snapshot that these clients pin, or {@code Long.MAX_VALUE}. */
  public long getPinnedTid() {
    return pinnedTid;
  }

  /** Returns the TID after which these clients need exact invalidations. */
  public long getNeededTid() {
    return neededTid;
  }

  /** Returns the numbers of these clients that have a site label, as of the last tick. */
  public Map<String, Long> getClientCountsBySite() {
    return clientCountsBySite;
  }

  public CompletableFuture<List<ClientStatus>> getClients() {
    return CompletableFuture.supplyAsync(
        () -> clients.stream().map(ClientSession::getStatus).toList(), scheduler);
  }

  /** Disconnects the clients with that name or address, and returns their last statuses. */
  public CompletableFuture<List<ClientStatus>> disconnectClients(String nameOrAddress) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<ClientSession> selected =
              clients.stream().filter(client -> client.hasNameOrAddress(nameOrAddress)).toList();
          selected.forEach(ClientSession::disconnectForOperator);
          return selected.stream().map(ClientSession::getStatus).toList();
        },
        scheduler);
  }

  public void close() {
    scheduler.execute(
        () -> {
          closed = true;
          List.copyOf(handlers).forEach(handler -> handler.refuse("The server is stopping"));
        });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this group's scheduler writes it.
  void addPin(long tid) {
    pinnedTid = Math.min(pinnedTid, tid);
  }

  void awaitBarrier(ClientSession client) {
    awaitingBarrier.add(client);
  }

  /** Flushes {@code client} again once a commit after {@code sentTid} is published. */
  void awaitPublication(ClientSession client, long sentTid) {
    awaitingPublication.add(client);
    replyWaiting = true;
    listenAfter(sentTid);
  }

  private void listenAfter(long seenTid) {
    listening.set(true);
    if (context.tail().getLastTid() > seenTid) {
      onPublished();
    }
  }

  private void servePublication() {
    List<ClientSession> waiting = List.copyOf(awaitingPublication);
    awaitingPublication.clear();
    replyWaiting = false;
    waiting.forEach(ClientSession::flush);
    fanOut.start();
  }

  private void serveConfirmation() {
    Barriers.Confirmation confirmation = context.barriers().getConfirmation();
    awaitingBarrier.removeIf(client -> !client.onConfirmed(confirmation));
    confirmedRequests.onConfirmed(confirmation);
  }

  private void tick() {
    if (closed) {
      return;
    }
    if (context.barriers().isStalled()) {
      confirmedRequests.refuseRequests("The server cannot confirm that it is current");
    }
    String waitingUnavailability = findUnavailability(/* mayAwaitStart= */ true);
    String otherUnavailability = findUnavailability(/* mayAwaitStart= */ false);
    for (Handler handler : List.copyOf(handlers)) {
      if (handler.session instanceof ClientSession client) {
        String unavailability = handler.mayAwaitStart ? waitingUnavailability : otherUnavailability;
        if (unavailability != null) {
          handler.refuse(unavailability);
        } else if (client.isIdleTooLong()) {
          handler.refuse("The client sent no ping for an hour");
        } else {
          adviseIfDegraded(handler.connection);
        }
      } else if (handler.session == null
          && scheduler.getNanos() - handler.acceptNanos > HELLO_TIMEOUT_NANOS) {
        handler.refuse("The connection sent no hello");
      }
    }
    awaitingBarrier.forEach(client -> client.sendKeepAliveIfWaiting(TICK_NANOS / 2));
    clients.forEach(ClientSession::sendProgressIfReading);
    long nowNanos = scheduler.getNanos();
    clients.forEach(client -> client.activity.sampleIfDue(nowNanos));
    pinnedTid =
        clients.stream().mapToLong(ClientSession::getPinnedTid).min().orElse(Long.MAX_VALUE);
    neededTid =
        clients.stream().mapToLong(ClientSession::getNeededTid).min().orElse(Long.MAX_VALUE);
    clientCountsBySite =
        clients.stream()
            .filter(client -> !client.getSite().isEmpty())
            .collect(Collectors.groupingBy(ClientSession::getSite, Collectors.counting()));
    scheduler.schedule(TICK_NANOS, this::tick);
  }

  /** A client that has no other server stays, and is served as well as this server can. */
  private void adviseIfDegraded(Connection connection) {
    if ((context.environment().log().isDegraded() || context.router().isSpoolDiskFull())
        && connection.isWritable(Lane.ORDERED)) {
      connection.send(0, new Message.Degraded());
      connection.flush();
    }
  }

  private @Nullable String findUnavailability(boolean mayAwaitStart) {
    if (closed || context.draining().getAsBoolean()) {
      return "The server is draining";
    }
    // After an outage no other server is current either. A client that waits here is served when
    // the election ends, and a refused one repeats its handshake (journal/restart-storm.md).
    return context.barriers().isStalled() && !(mayAwaitStart && context.barriers().isStarting())
        ? "The server cannot confirm that it is current"
        : null;
  }

  /** Waits for a connection's first message, which selects the kind of session. */
  private final class Handler implements ConnectionHandler {
    final Connection connection;
    final long acceptNanos = scheduler.getNanos();
    boolean mayAwaitStart;
    @Nullable Session session;

    Handler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (!checkAccess(getAccessLevel(message))) {
        return;
      }
      if (session != null) {
        session.onMessage(requestId, message);
      } else if (message instanceof Hello hello) {
        startClientSession(hello);
      } else if (message instanceof ControlHello && closed) {
        Session.close(connection, ErrorCode.UNAVAILABLE, "The server is stopping");
      } else if (message instanceof ControlHello hello) {
        startControlSession(hello.clusterId());
      } else if (message instanceof Identify) {
        sendIdentity(requestId);
      } else {
        Session.close(connection, ErrorCode.MALFORMED_FRAME, "The first message must be a hello");
      }
    }

    /** A client session is checked again when its barrier completes, before its welcome. */
    private AccessLevel getAccessLevel(Message message) {
      if (session == null || (session instanceof ClientSession client && !client.isWelcomed())) {
        return AccessLevel.HANDSHAKE;
      }
      // 'status' also asks for the clients, and expects a refusal of its role, not a closed link.
      return message instanceof Message.AdminRequest request
              && (request.command().equals(ServerStatus.COMMAND)
                  || request.command().equals(ServerStatus.CLIENTS_COMMAND))
          ? AccessLevel.STATUS
          : AccessLevel.DATA;
    }

    /** Returns whether the remote end is admitted, and closes the connection if it is not. */
    private boolean checkAccess(AccessLevel level) {
      String refusal = level.findRefusal(context.accessPolicies(), connection);
      if (refusal != null) {
        refuse(refusal);
      }
      return refusal == null;
    }

    private void startClientSession(Hello hello) {
      // Waiting clients gather on the first server that listens. Only the cost of repeating a TLS
      // handshake outweighs that.
      mayAwaitStart = hello.preferredServer() || !connection.getRemoteKeyId().isEmpty();
      String unavailability = findUnavailability(mayAwaitStart);
      if (unavailability != null) {
        refuse(unavailability);
        return;
      }
      adviseIfDegraded(connection);
      ClientSession client = new ClientSession(connection, context, SessionGroup.this, hello);
      session = client;
      clients.add(client);
      context.clientCount().incrementAndGet();
      awaitingBarrier.add(client);
    }

    private void startControlSession(@Nullable UUID expectedClusterId) {
      ReplicatedState state = context.state().get();
      ClusterIdentity cluster = state.getClusterIdentity();
      ReplicatedLog log = context.environment().log();
      // Members name the configured ID, which a version 1 checkpoint does not record.
      if (expectedClusterId == null
          || expectedClusterId.equals(log.findClusterId())
          || state.findClusterId() == null) {
        session = new ControlSession(connection, context, SessionGroup.this);
      } else if (ClusterFork.isPending(log, state)) {
        refuse("A recovery has moved the server to cluster " + log.findClusterId());
      } else if (expectedClusterId.equals(ClusterIdentity.NO_CLUSTER_ID)) {
        refuse("No server reported its cluster in time; repeat the command");
      } else if (!expectedClusterId.equals(cluster.clusterId())) {
        refuse(
            "The server belongs to %s, not to cluster %s"
                .formatted(cluster.formatName(), expectedClusterId));
      } else {
        session = new ControlSession(connection, context, SessionGroup.this);
      }
    }

    /** A client may ask again to measure the round trip, until {@link #HELLO_TIMEOUT_NANOS}. */
    private void sendIdentity(long requestId) {
      ReplicatedState state = context.state().get();
      if (ClusterFork.isPending(context.environment().log(), state)) {
        refuse("The server waits for the first primary after a recovery");
      } else if (state.findClusterId() != null) {
        connection.send(requestId, context.createIdentity());
        if (connection.isWritable(Lane.ORDERED)) {
          connection.flush();
        } else {
          connection.close();
        }
      } else {
        refuse("The server has no data yet");
      }
    }

    void refuse(String reason) {
      Session.close(connection, ErrorCode.UNAVAILABLE, reason);
    }

    @Override
    public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
      if (session == null) {
        return ConnectionHandler.super.openSink(requestId, type, totalBytes);
      }
      return checkAccess(AccessLevel.DATA)
          ? session.openSink(requestId, type, totalBytes)
          : TransferSink.DISCARD;
    }

    @Override
    public void onReadComplete() {
      if (session != null) {
        session.onReadComplete();
      }
    }

    @Override
    public void onWritable() {
      if (session != null) {
        session.onWritable();
      }
    }

    @Override
    public void onClosed(String reason) {
      handlers.remove(this);
      if (session != null) {
        session.onClosed(reason);
      }
      if (session instanceof ClientSession client) {
        clients.remove(client);
        context.clientCount().decrementAndGet();
        fanOut.remove(client);
        awaitingBarrier.remove(client);
        awaitingPublication.remove(client);
      }
    }
  }
}
