package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Audit;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.Fetch;
import dev.tidemark.protocol.Message.FindCommit;
import dev.tidemark.protocol.Message.FindEpoch;
import dev.tidemark.protocol.Message.FindTid;
import dev.tidemark.protocol.Message.FoundEpoch;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.KeepAlive;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.protocol.Message.ListOids;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.OidList;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.ReadChanges;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.TrimHistory;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.server.access.AccessLevel;
import dev.tidemark.server.commit.PrimaryRouter.Origin;
import dev.tidemark.server.popularity.Subscription;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.tls.Role;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one client: its invalidation stream, lease, loads and commits.
 *
 * <p>The {@link #cursor} exists from the end of the {@link ClientHandshake} on.
 */
final class ClientSession extends Session {
  private static final int MAX_OPEN_REQUESTS = 1024;

  /** A write costs far more than its bytes, so load replies take pending invalidations along. */
  private static final long PIGGYBACK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Such a client is gone or stopped. If it returns, it reconnects and misses nothing. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final int MAX_PENDING_PINGS = 64;

  /** A close could reset the connection before a running client has read its goodbye. */
  private static final long DISCONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record PendingPing(long round, long sendNanos) {}

  final ClientActivity activity;
  private final ClientLag lag;
  private final SessionGroup group;
  private final ClientHandshake handshake;
  private final LoadPredictor predictor;
  private final Subscription subscription;
  private final long uploaderId;
  private final ChangeRequests changeRequests;
  private final Deque<PendingPing> pings = new ArrayDeque<>();
  private @Nullable InvalidationCursor cursor;
  private Ping lastPing = new Ping(0, 0, Long.MAX_VALUE, false);
  private List<String> reportedAddresses = List.of();
  private long pinnedTid = Long.MAX_VALUE;
  private long lastPingNanos;
  private long lastStreamNanos;
  private long waitingSinceNanos;
  private boolean flushQueued;

  ClientSession(Connection connection, SessionContext context, SessionGroup group, Hello hello) {
    super(connection, context, group.jobs, MAX_OPEN_REQUESTS);
    this.group = group;
    this.uploaderId = context.router().createUploaderId();
    this.handshake = new ClientHandshake(hello, context);
    this.subscription = context.popularity().openSubscription(connection);
    this.predictor = new LoadPredictor(context, subscription);
    this.changeRequests =
        new ChangeRequests(connection, context.catchUpReader(), reads, requests, this::flushSoon);
    this.lastPingNanos = getNanos();
    this.activity = new ClientActivity(connection);
    this.lag = new ClientLag(lastPingNanos);
    this.lastStreamNanos = lastPingNanos;
    this.waitingSinceNanos = lastPingNanos;
  }

  @Override
  public void onMessage(long requestId, Message message) {
    InvalidationCursor stream = cursor;
    if (message instanceof Ping ping) {
      onPing(ping);
    } else if (stream == null) {
      closeOnUnexpected(message);
    } else {
      onRequest(requestId, message, stream.getSentTid());
    }
  }

  @Override
  public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    if (cursor == null) {
      close(ErrorCode.MALFORMED_FRAME, "Unexpected message " + type.getSimpleName());
      return TransferSink.DISCARD;
    }
    return openUpload(
        requestId, totalBytes, Role.WRITE, uploaderId, createOrigin(cursor.getSentTid()));
  }

  private void onRequest(long requestId, Message message, long sentTid) {
    switch (message) {
      case Load load -> startLoad(requestId, load, sentTid);
      case Fetch fetch -> {
        activity.readCount++;
        Refused refusal = FetchTask.start(requestId, fetch, sentTid, context, loads);
        if (refusal != null) {
          connection.send(requestId, refusal);
        }
      }
      case Message.ReadReport report -> subscription.acceptReport(report);
      case ListOids request ->
          requests.addRead(requestId, 0, reads.objects(), () -> listOids(request));
      case DescribeObjects request ->
          requests.addRead(
              requestId,
              (long) Long.BYTES * request.oids().length,
              reads.objects(),
              () -> ObjectDescriber.describeObjects(request, sentTid, context));
      case Message.MeasureSize _ ->
          requests.addRead(
              requestId,
              0,
              reads.objects(),
              () -> SizeCounter.measureSize(context.environment().store()));
      case Audit audit -> startAudit(requestId, audit, sentTid);
      case ReadChanges(long afterTid) -> changeRequests.readChanges(requestId, afterTid);
      case FindTid(long minimumTid) -> changeRequests.findTid(requestId, minimumTid);
      case FindCommit(long tid) -> changeRequests.findCommit(requestId, tid);
      case ListCommits request -> changeRequests.listCommits(requestId, request);
      case FindEpoch(long tid) ->
          connection.send(requestId, new FoundEpoch(context.state().get().findEpochId(tid)));
      case Barrier _, Message.StoreAccessPolicy _ -> closeOnUnexpected(message);
      case PrimaryRequest request -> {
        if (checkRole(requestId, getRequiredRole(request)) && checkCapacity(requestId, request)) {
          submitRequest(request, createOrigin(sentTid), openRequest(requestId));
        }
      }
      default -> closeOnUnexpected(message);
    }
  }

  private static Role getRequiredRole(PrimaryRequest request) {
    if (request instanceof TrimHistory(long horizonTid)) {
      return horizonTid == 0 ? Role.READ : Role.ADMIN;
    }
    return request.equals(AllocateOids.QUERY) ? Role.READ : Role.WRITE;
  }

  /** The primary checks the grant of a vote. */
  private void submitRequest(PrimaryRequest request, Origin origin, Consumer<PrimaryReply> reply) {
    if (request instanceof Message.CollectGarbage
        || (request instanceof AllocateOids allocation && allocation.minimumOid() > 0)) {
      group.confirmedRequests.submitRequest(connection, request, origin, reply);
    } else {
      context.router().submit(request, origin, reply);
    }
  }

  private Origin createOrigin(long sentTid) {
    return Origin.createForClient(sentTid, connection);
  }

  private void startLoad(long requestId, Load load, long sentTid) {
    activity.readCount++;
    Refused refusal =
        ImportGuard.findRefusal(load, context.environment().store(), context.state().get());
    if (refusal == null) {
      sendPrediction(requestId, load, sentTid);
      loads.add(requestId, load, sentTid);
    } else {
      connection.send(requestId, refusal);
    }
  }

  private void sendPrediction(long requestId, Load load, long sentTid) {
    boolean valid = LoadQueue.findError(load.snapshotTid(), load.oids(), sentTid) == null;
    Message prediction =
        valid && connection.isWritable(Lane.BULK) ? predictor.predictVersions(load) : null;
    if (prediction != null) {
      connection.send(requestId, prediction);
    }
  }

  private Message listOids(ListOids request) {
    ObjectStore store = context.environment().store();
    try {
      long[] oids = store.listOids(request.firstOid(), request.endOid(), Limits.MAX_REQUEST_OIDS);
      return new OidList(
          Arrays.stream(oids)
              .filter(
                  oid -> {
                    long tid = store.getCurrentTid(oid);
                    return tid > 0 || -tid > request.snapshotTid();
                  })
              .toArray(),
          oids.length == Limits.MAX_REQUEST_OIDS ? oids[oids.length - 1] + 1 : request.endOid());
    } catch (DamagedRecordException | UncheckedIOException failure) {
      return new Refused(ErrorCode.DAMAGED_RECORD, "Cannot read the object index: " + failure);
    }
  }

  private void startAudit(long requestId, Audit request, long sentTid) {
    CacheAudit audit = new CacheAudit(request, handshake.getClientName(), context);
    Refused error = audit.findError(sentTid);
    if (error == null) {
      long requestBytes = (long) request.oids().length * CacheAudit.REQUEST_BYTES_PER_OID;
      requests.addRead(requestId, requestBytes, reads.objects(), audit::runAudit);
    } else {
      connection.send(requestId, error);
    }
  }

  private void onPing(Ping ping) {
    lastPing = ping;
    // A snapshot under this ping's lease includes every commit that is published now.
    pinnedTid = Math.min(ping.oldestSnapshotTid(), context.tail().getLastTid());
    lastPingNanos = getNanos();
    // The round that answers this ping must carry its pin.
    group.addPin(pinnedTid);
    lag.recordPing(ping.watermark(), context.tail().getLastTid(), lastPingNanos);
    // The first pong ends a client's outage, so it is always urgent.
    long round = context.barriers().request(ping.urgent() || cursor == null);
    if (pings.isEmpty() && cursor != null) {
      waitingSinceNanos = lastPingNanos;
    } else if (!pings.isEmpty()
        && (pings.getLast().round() == round || pings.size() == MAX_PENDING_PINGS)) {
      pings.removeLast();
    }
    pings.add(new PendingPing(round, ping.sendNanos()));
    group.awaitBarrier(this);
  }

  /** Answers what the confirmation covers, and returns whether anything still waits for one. */
  boolean onConfirmed(Barriers.Confirmation confirmation) {
    long awaitedRound =
        cursor == null || pings.isEmpty() ? handshake.getBarrierRound() : pings.getFirst().round();
    if (confirmation.round() < awaitedRound) {
      return true;
    }
    String refusal = AccessLevel.DATA.findRefusal(context.accessPolicies(), connection);
    if (refusal != null) {
      close(ErrorCode.UNAVAILABLE, refusal);
      return false;
    }
    // A client without a lease waits for this. In a queue of slices it would wait behind the whole
    // backlog of the clients that returned before it (journal/scheduling.md).
    boolean urgent = cursor == null || lastPing.urgent();
    InvalidationCursor stream = cursor == null ? sendWelcome() : cursor;
    PendingPing answered = null;
    while (!pings.isEmpty() && pings.getFirst().round() <= confirmation.round()) {
      answered = pings.removeFirst();
    }
    if (answered != null) {
      stream.sendAfter(confirmation.tid(), 0, createPong(answered));
      waitingSinceNanos = getNanos();
    }
    if (urgent) {
      flushStream();
    } else {
      queueStreamFlush();
    }
    return !pings.isEmpty();
  }

  private Pong createPong(PendingPing ping) {
    List<String> addresses = context.listServerAddresses();
    List<String> changedAddresses = addresses.equals(reportedAddresses) ? List.of() : addresses;
    reportedAddresses = addresses;
    return new Pong(ping.sendNanos(), context.claimedOid().getAsLong(), changedAddresses);
  }

  private InvalidationCursor sendWelcome() {
    Welcome welcome = handshake.createWelcome();
    reportedAddresses = welcome.identity().serverAddresses();
    connection.send(0, welcome);
    cursor =
        new InvalidationCursor(
            connection,
            context,
            group.jobs,
            reads.changes(),
            subscription,
            welcome.position().tid(),
            this::flushStream);
    return cursor;
  }

  /** Keeps a client that waits for a barrier from taking this server for dead. */
  void sendKeepAliveIfWaiting(long delayNanos) {
    if (getNanos() - waitingSinceNanos >= delayNanos && connection.isWritable(Lane.ORDERED)) {
      connection.send(0, new KeepAlive());
      connection.flush();
    }
  }

  /** Keeps a client that waits for a read of the change log from giving up on this server. */
  void sendProgressIfReading() {
    if (cursor != null) {
      cursor.sendProgressIfReading();
      if (cursor.dropUnsendableMessages()) {
        flush();
      }
    }
  }

  @Override
  long getHeldBytes() {
    return cursor == null ? 0 : cursor.getHeldBytes();
  }

  /** Many clients are confirmed at once, so loads pass between their flushes. */
  private void queueStreamFlush() {
    if (!flushQueued) {
      flushQueued = true;
      group.jobs.addStep(
          JobQueue.Kind.FAN_OUT,
          () -> {
            flushQueued = false;
            flushStream();
          });
    }
  }

  void flushStream() {
    lastStreamNanos = getNanos() - PIGGYBACK_INTERVAL_NANOS;
    flush();
  }

  @Override
  int advance() {
    InvalidationCursor stream = cursor;
    if (stream == null) {
      return 0;
    }
    changeRequests.sendParts();
    long nowNanos = getNanos();
    if (stream.getDeferredCount() > 0
        || stream.isBlocked()
        || nowNanos - lastStreamNanos >= PIGGYBACK_INTERVAL_NANOS) {
      lastStreamNanos = nowNanos;
      group.fanOut.recordAdvance(this, nowNanos);
      stream.advance();
    }
    if (stream.isExpired()) {
      close(ErrorCode.CHANGES_EXPIRED, "No changes after TID " + stream.getSentTid() + " remain");
    } else if (stream.getDeferredCount() > 0 && !stream.isBlocked()) {
      group.awaitPublication(this, stream.getSentTid());
    }
    return stream.getDeferredCount();
  }

  @Override
  void recordReply(Message reply, long startNanos) {
    if (reply instanceof Message.Saved) {
      activity.commitCount++;
      context.counters().commitLatency.recordNanos(getNanos() - startNanos);
    } else if (reply instanceof Message.Conflict) {
      activity.conflictCount++;
    }
  }

  @Override
  void sendReply(long requestId, Message reply) {
    if (cursor != null && reply instanceof PrimaryReply outcome && outcome.requiredTid() > 0) {
      cursor.sendAfter(outcome.requiredTid(), requestId, reply);
    } else {
      connection.send(requestId, reply);
    }
  }

  @Override
  public void onClosed(String reason) {
    super.onClosed(reason);
    subscription.close();
  }

  /** Returns the snapshot that this client pins, or {@code Long.MAX_VALUE}. */
  long getPinnedTid() {
    boolean recent = getNanos() - lastPingNanos <= context.settings().pinGrace().toNanos();
    return recent ? pinnedTid : Long.MAX_VALUE;
  }

  boolean isWelcomed() {
    return cursor != null;
  }

  boolean isIdleTooLong() {
    return getNanos() - lastPingNanos > IDLE_TIMEOUT_NANOS;
  }

  /** Returns the TID after which this client needs exact invalidations. */
  long getNeededTid() {
    return cursor == null ? Long.MAX_VALUE : cursor.getSentTid();
  }

  String getSite() {
    return handshake.getSite();
  }

  ClientStatus getStatus() {
    return new ClientStatus(
        handshake.getClientName(),
        handshake.getProductVersion(),
        getSite(),
        connection.getRemoteAddress(),
        lastPing.watermark(),
        Math.min(lastPing.oldestSnapshotTid(), lastPing.watermark()),
        lag.getMillis(context.tail().getLastTid(), getNanos()),
        activity.computeRates(getNanos()));
  }

  boolean hasNameOrAddress(String nameOrAddress) {
    return nameOrAddress.equals(handshake.getClientName())
        || nameOrAddress.equals(connection.getRemoteAddress());
  }

  /** Makes the client end its snapshots and reconnect. */
  void disconnectForOperator() {
    connection.send(0, new Message.Goodbye(ErrorCode.DISCONNECTED, "An operator requested it"));
    connection.flush();
    connection.getScheduler().schedule(DISCONNECT_DELAY_NANOS, connection::close);
  }

  private long getNanos() {
    return connection.getScheduler().getNanos();
  }
}
