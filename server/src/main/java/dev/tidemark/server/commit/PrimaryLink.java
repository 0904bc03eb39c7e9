package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.ControlHello;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.OutcomeUnknown;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.transport.Connection;
import dev.tidemark.transport.ConnectionHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A standby's connection to the primary, which it reopens until it is closed. A request is sent at
 * most once: when the connection breaks, a finish in flight has an unknown outcome. The commit
 * scheduler owns it.
 */
final class PrimaryLink implements PrimaryEndpoint {
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Barriers are answered at once and sent every second, so a longer silence is a failure. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Refused BROKEN =
      new Refused(ErrorCode.UNAVAILABLE, "The connection to the primary broke");

  /** Fills a jumbo frame. The primary refuses this unknown command, and keeps the connection. */
  private static final AdminRequest PADDING = new AdminRequest("padding", new byte[9000]);

  private record Forwarded(ReceivedRequest request, Consumer<PrimaryReply> reply) {
    boolean mayCommit() {
      return request.header() instanceof Finish
          || (request.header() instanceof Vote vote && vote.finish());
    }

    /** It has kept its space in the spool, which limits its client's share of the primary's too. */
    void sendReply(PrimaryReply answer) {
      request.release();
      reply.accept(answer);
    }
  }

  private final String address;
  private final ServerEnvironment environment;
  private final Supplier<ReplicatedState> state;
  private final Scheduler scheduler;
  private final Runnable onReady;
  private @Nullable Attempt attempt;
  private boolean closed;

  /** Whether a connection has timed out after it was ready, and none has been ready since. */
  private boolean stalled;

  PrimaryLink(String address, CommitContext context, Runnable onReady) {
    this.address = address;
    this.environment = context.environment();
    this.state = context.state();
    this.scheduler = context.scheduler();
    this.onReady = onReady;
    scheduler.execute(this::connect);
  }

  @Override
  public boolean isReady() {
    return attempt != null && attempt.ready;
  }

  @Override
  public void submit(ReceivedRequest request, Consumer<PrimaryReply> reply) {
    Objects.requireNonNull(attempt).forward(request, reply);
  }

  @Override
  public void reportProgress(ApplyProgress progress) {
    Objects.requireNonNull(attempt).send(0, progress);
  }

  @Override
  public void close() {
    closed = true;
    if (attempt != null) {
      attempt.fail();
    }
  }

  private void connect() {
    if (!closed) {
      attempt = new Attempt();
      attempt.start();
    }
  }

  private final class Attempt implements ConnectionHandler {
    private final Map<Long, Forwarded> forwarded = new LinkedHashMap<>();
    private final Connection connection =
        environment.connector().connect(address, environment.commitScheduler(), this);
    private long lastRequestId;
    private long paddingRequestId = -1;
    private long lastReceiveNanos = scheduler.getNanos();
    private boolean flushScheduled;
    private boolean ready;
    private boolean failed;

    /** Only a ready primary answers the probe, so no commit is sent into a dead connection. */
    void start() {
      connection.send(
          0, new ControlHello("server " + environment.memberId(), state.get().findClusterId()));
      // A path that loses only large packets would pass the probe and barriers, but no commit.
      if (stalled) {
        paddingRequestId = ++lastRequestId;
        connection.send(paddingRequestId, PADDING);
      }
      forward(
          ReceivedRequest.createUncharged(AllocateOids.QUERY, null),
          reply -> {
            if (reply instanceof OidBlock) {
              ready = true;
              stalled = false;
              onReady.run();
            } else {
              fail();
            }
          });
      checkSilence();
    }

    void forward(ReceivedRequest request, Consumer<PrimaryReply> reply) {
      forwarded.put(++lastRequestId, new Forwarded(request, reply));
      SpoolBuffer encoded = request.encoded();
      if (encoded == null) {
        send(lastRequestId, request.header());
      } else {
        encoded.retain();
        connection.sendEncoded(lastRequestId, encoded.viewBytes(), encoded::release);
        scheduleFlush();
      }
    }

    void send(long requestId, Message message) {
      connection.send(requestId, message);
      scheduleFlush();
    }

    private void scheduleFlush() {
      if (!flushScheduled) {
        flushScheduled = true;
        scheduler.execute(
            () -> {
              flushScheduled = false;
              connection.flush();
            });
      }
    }

    @Override
    public void onMessage(long requestId, Message message) {
      lastReceiveNanos = scheduler.getNanos();
      if (message instanceof PrimaryReply reply && forwarded.containsKey(requestId)) {
        Objects.requireNonNull(forwarded.remove(requestId)).sendReply(reply);
      } else if (requestId != paddingRequestId) {
        fail();
      }
    }

    @Override
    public void onClosed(String reason) {
      fail();
    }

    private void checkSilence() {
      if (scheduler.getNanos() - lastReceiveNanos > SILENCE_TIMEOUT_NANOS) {
        stalled |= ready;
        fail();
      } else if (!failed) {
        scheduler.schedule(SILENCE_TIMEOUT_NANOS / 4, this::checkSilence);
      }
    }

    void fail() {
      if (failed) {
        return;
      }
      failed = true;
      ready = false;
      connection.close();
      for (Forwarded request : forwarded.values()) {
        request.sendReply(request.mayCommit() ? new OutcomeUnknown() : BROKEN);
      }
      forwarded.clear();
      scheduler.schedule(RECONNECT_NANOS, PrimaryLink.this::connect);
    }
  }
}
