package dev.tidemark.server.session;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Identify;
import dev.tidemark.protocol.transport.Connection;
import dev.tidemark.protocol.transport.ConnectionHandler;
import dev.tidemark.protocol.transport.Scheduler;
import dev.tidemark.server.state.ReplicatedState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one event loop, which owns it, and their fan-out. A socket write costs about 10
 * microseconds, so invalidations are coalesced for longer the more clients there are. Only a reply
 * that waits for a commit wakes the loop at once.
 */
public final class SessionGroup {
  private static final long FAN_OUT_DELAY_PER_CLIENT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int MIN_FLUSHES_PER_SLICE = 4;
  private static final int MAX_SLICES_PER_FAN_OUT = 12;

  /**
   * Fan-outs are spaced by this multiple of their duration, so that they leave most of the loop to
   * requests however many clients it has (journal/overload.md).
   */
  private static final int FAN_OUT_SPACING_FACTOR = 6;

  /** Limits that spacing, as a multiple of the configured delay. */
  private static final int MAX_SPACING_IN_DELAYS = 5;

  /** Keeps one pause of the thread from delaying the next fan-out by a multiple of itself. */
  private static final long MAX_COUNTED_FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final CatchUpPacer catchUpPacer;
  final LoadSlicer loadSlicer;
  private final Scheduler scheduler;
  private final SessionContext context;
  private final Set<Handler> handlers = new LinkedHashSet<>();
  private final Set<ClientSession> clients = new LinkedHashSet<>();
  private final Set<ClientSession> awaitingBarrier = new LinkedHashSet<>();
  private final Set<ClientSession> awaitingPublication = new LinkedHashSet<>();
  private final SequencedSet<ClientSession> awaitingFlush = new LinkedHashSet<>();

  /** Whether the next publication must wake this loop. */
  private final AtomicBoolean listening = new AtomicBoolean(true);

  private boolean fanOutScheduled;
  private long lastFanOutNanos;

  /** The time spent on queued flushes since the last fan-out began. */
  private long flushDurationNanos;

  private boolean closed;
  private volatile long pinnedTid = Long.MAX_VALUE;
  private volatile long neededTid = Long.MAX_VALUE;
  private volatile int clientCount;

  public SessionGroup(Scheduler scheduler, SessionContext context) {
    this.scheduler = scheduler;
    this.context = context;
    this.catchUpPacer = new CatchUpPacer(scheduler);
    this.loadSlicer = new LoadSlicer(scheduler);
    this.lastFanOutNanos = scheduler.getNanos();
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
      scheduler.execute(this::servePublication);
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

  public int getClientCount() {
    return clientCount;
  }

  public CompletableFuture<List<ClientStatus>> getClients() {
    return CompletableFuture.supplyAsync(
        () -> clients.stream().map(ClientSession::getStatus).toList(), scheduler);
  }

  public void close() {
    scheduler.execute(
        () -> {
          closed = true;
          List.copyOf(handlers).forEach(handler -> handler.refuse("The server is stopping"));
        });
  }

  void awaitBarrier(ClientSession client) {
    awaitingBarrier.add(client);
  }

  /** Flushes the stream of {@code client} soon. Many are due at once, so loads pass in between. */
  void queueStreamFlush(ClientSession client) {
    if (awaitingFlush.isEmpty()) {
      scheduler.execute(this::flushNextStreams);
    }
    awaitingFlush.add(client);
  }

  private void flushNextStreams() {
    int maxCount = Math.max(MIN_FLUSHES_PER_SLICE, clients.size() / MAX_SLICES_PER_FAN_OUT);
    for (int count = 0; count < maxCount && !awaitingFlush.isEmpty(); count++) {
      long startNanos = scheduler.getNanos();
      awaitingFlush.removeFirst().flushStream();
      flushDurationNanos += Math.min(scheduler.getNanos() - startNanos, MAX_COUNTED_FLUSH_NANOS);
    }
    if (!awaitingFlush.isEmpty()) {
      scheduler.executeAfterInput(this::flushNextStreams);
    }
  }

  /** Flushes {@code client} again once a commit after {@code sentTid} is published. */
  void awaitPublication(ClientSession client, long sentTid) {
    awaitingPublication.add(client);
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
    waiting.forEach(ClientSession::flush);
    scheduleFanOut();
  }

  private void serveConfirmation() {
    Barriers.Confirmation confirmation = context.barriers().getConfirmation();
    awaitingBarrier.removeIf(client -> !client.onConfirmed(confirmation));
  }

  private long getFanOutDelayNanos() {
    return Math.min(
        clients.size() * FAN_OUT_DELAY_PER_CLIENT_NANOS,
        context.settings().maxFanOutDelay().toNanos());
  }

  private void scheduleFanOut() {
    if (!fanOutScheduled) {
      fanOutScheduled = true;
      long dueNanos = lastFanOutNanos + getFanOutDelayNanos();
      scheduler.schedule(Math.max(0, dueNanos - scheduler.getNanos()), this::fanOut);
    }
  }

  private void fanOut() {
    long maxSpacingNanos = MAX_SPACING_IN_DELAYS * context.settings().maxFanOutDelay().toNanos();
    long spacingNanos = Math.min(FAN_OUT_SPACING_FACTOR * flushDurationNanos, maxSpacingNanos);
    long remainingNanos = lastFanOutNanos + spacingNanos - scheduler.getNanos();
    if (remainingNanos > 0) {
      scheduler.schedule(remainingNanos, this::fanOut);
      return;
    }
    flushDurationNanos = 0;
    fanOutScheduled = false;
    lastFanOutNanos = scheduler.getNanos();
    long lastTid = context.tail().getLastTid();
    long recentNanos = getFanOutDelayNanos() / 2;
    boolean complete = true;
    for (ClientSession client : clients) {
      complete &= client.fanOut(lastTid, recentNanos);
    }
    if (complete) {
      listenAfter(lastTid);
    } else {
      scheduleFanOut();
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    String unavailability = findUnavailability();
    for (Handler handler : List.copyOf(handlers)) {
      if (handler.session instanceof ClientSession client) {
        if (unavailability != null) {
          handler.refuse(unavailability);
        } else if (client.isIdleTooLong()) {
          handler.refuse("The client sent no ping for an hour");
        }
      } else if (handler.session == null
          && scheduler.getNanos() - handler.acceptNanos > HELLO_TIMEOUT_NANOS) {
        handler.refuse("The connection sent no hello");
      }
    }
    awaitingBarrier.forEach(client -> client.sendKeepAliveIfWaiting(TICK_NANOS / 2));
    pinnedTid =
        clients.stream().mapToLong(ClientSession::getPinnedTid).min().orElse(Long.MAX_VALUE);
    neededTid =
        clients.stream().mapToLong(ClientSession::getNeededTid).min().orElse(Long.MAX_VALUE);
    clientCount = clients.size();
    scheduler.schedule(TICK_NANOS, this::tick);
  }

  private @Nullable String findUnavailability() {
    if (closed || context.draining().getAsBoolean()) {
      return "The server is draining";
    }
    return context.barriers().isStalled() ? "The server cannot confirm that it is current" : null;
  }

  /** Waits for a connection's first message, which selects the kind of session. */
  private final class Handler implements ConnectionHandler {
    final Connection connection;
    final long acceptNanos = scheduler.getNanos();
    @Nullable Session session;

    Handler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(long requestId, Message message) {
      if (session != null) {
        session.onMessage(requestId, message);
      } else if (message instanceof Hello hello) {
        startClientSession(hello);
      } else if (message instanceof ControlHello hello && !closed) {
        startControlSession(hello.clusterId());
      } else if (message instanceof Identify) {
        sendIdentity();
      } else {
        Session.close(connection, ErrorCode.MALFORMED_FRAME, "The first message must be a hello");
      }
    }

    private void startClientSession(Hello hello) {
      String unavailability = findUnavailability();
      if (unavailability != null) {
        refuse(unavailability);
        return;
      }
      ClientSession client = new ClientSession(connection, context, SessionGroup.this, hello);
      session = client;
      clients.add(client);
      awaitingBarrier.add(client);
    }

    private void startControlSession(@Nullable UUID expectedClusterId) {
      ReplicatedState state = context.state().get();
      ClusterIdentity cluster = state.getClusterIdentity();
      // Members name the configured ID, which a version 1 checkpoint does not record.
      if (expectedClusterId != null
          && !expectedClusterId.equals(context.environment().log().findClusterId())
          && state.findClusterId() != null
          && !expectedClusterId.equals(cluster.clusterId())) {
        refuse(
            "The server belongs to %s, not to cluster %s"
                .formatted(cluster.formatName(), expectedClusterId));
      } else {
        session = new ControlSession(connection, context, loadSlicer);
      }
    }

    private void sendIdentity() {
      if (context.state().get().findClusterId() != null) {
        connection.send(0, context.createIdentity());
        connection.close();
      } else {
        refuse("The server has no data yet");
      }
    }

    void refuse(String reason) {
      Session.close(connection, ErrorCode.UNAVAILABLE, reason);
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
        awaitingBarrier.remove(client);
        awaitingPublication.remove(client);
      }
    }
  }
}
