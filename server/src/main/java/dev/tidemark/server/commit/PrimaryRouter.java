package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.BarrierProposed;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.transport.Scheduler;
import dev.tidemark.replication.Member;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.EntryCodec;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits requests and delivers each to the current primary, local or remote. During an election
 * they wait here, unsent, so a failover delays them instead of failing them.
 *
 * <p>Any thread may call the public methods. The rest runs on the commit scheduler.
 */
public final class PrimaryRouter {
  /** New votes are refused while open requests hold more than this, so one of any size fits. */
  static final long MAX_PENDING_BYTES = 128L << 20;

  /** What a request or a locked object is charged besides the bytes of its envelopes. */
  private static final int REQUEST_OVERHEAD_BYTES = 4096;

  private static final int OBJECT_OVERHEAD_BYTES = 128;

  /** An event loop may handle a vote up to this cost itself, in about the time of a wake-up. */
  private static final int MAX_INLINE_VOTE_BYTES = 32 << 10;

  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Refused NO_PRIMARY =
      new Refused(ErrorCode.UNAVAILABLE, "This server has no primary");

  private record Waiting(PrimaryRequest request, Consumer<PrimaryReply> reply, long sinceNanos) {}

  private final CommitContext context;
  private final Scheduler scheduler;
  private final Runnable onPrimaryReady;
  private final AtomicLong pendingBytes = new AtomicLong();

  /** A vote above the limit is counted apart, or it would stop all others while it is logged. */
  private final AtomicLong oversizedBytes = new AtomicLong();

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private volatile @Nullable PrimaryEndpoint endpoint;
  private long term = -1;

  public PrimaryRouter(CommitContext context, Runnable onPrimaryReady) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.onPrimaryReady = onPrimaryReady;
  }

  /** Submits a client's request. {@code reply} is called once, on any thread. */
  public void submit(PrimaryRequest request, Consumer<PrimaryReply> reply) {
    admit(request, reply, this::route);
  }

  /** Submits a request that a standby forwarded. It is never forwarded again. */
  public void submitForwarded(PrimaryRequest request, Consumer<PrimaryReply> reply) {
    admit(
        request,
        reply,
        (admitted, release) -> {
          if (endpoint instanceof CommitCoordinator) {
            route(admitted, release);
          } else {
            release.accept(CommitCoordinator.DEPOSED);
          }
        });
  }

  /** On the commit scheduler, sends a barrier if a primary is ready, and otherwise drops it. */
  public void submitBarrier(Barrier barrier) {
    PrimaryEndpoint current = endpoint;
    if (current != null && current.isReady()) {
      long sentNanos = scheduler.getNanos();
      current.submit(
          barrier,
          reply -> {
            if (reply instanceof BarrierProposed(long primaryMicros) && !isPrimary()) {
              context.clock().adoptPrimaryTime(primaryMicros, sentNanos);
            }
          });
    }
  }

  public boolean isPrimary() {
    return endpoint instanceof CommitCoordinator;
  }

  public void onLeaderChanged(long newTerm, @Nullable Member leader) {
    scheduler.execute(() -> switchEndpoint(newTerm, leader));
  }

  public void onEntryApplied(Entry entry, long[] results) {
    if (!isPrimary()) {
      return;
    }
    Runnable task =
        () -> {
          if (endpoint instanceof CommitCoordinator primary && primary.getTerm() == entry.term()) {
            primary.onEntryApplied(entry, results);
          }
        };
    // Entries hold several commands under load, when the apply thread has no time to spare.
    if (entry.commands().size() == 1) {
      scheduler.executeInline(task);
    } else {
      scheduler.execute(task);
    }
  }

  /** Call it on the commit scheduler. */
  public void close() {
    switchEndpoint(term, null);
    waiting.forEach(request -> request.reply().accept(NO_PRIMARY));
    waiting.clear();
  }

  private void admit(
      PrimaryRequest request,
      Consumer<PrimaryReply> reply,
      BiConsumer<PrimaryRequest, Consumer<PrimaryReply>> delivery) {
    String error = RequestChecks.findError(request);
    if (error != null) {
      reply.accept(new Refused(ErrorCode.INVALID_REQUEST, error));
      return;
    }
    // Finishes, aborts, queries and barriers free resources or keep leases, so they always pass.
    boolean refusable = request instanceof Vote || request instanceof Reserve;
    // The queue may be waiting for a reservation, so the vote that ends one has room of its own.
    boolean reserved = request instanceof Vote vote && vote.reservationId() != 0;
    long cost = getCost(request);
    AtomicLong heldBytes = cost > MAX_PENDING_BYTES ? oversizedBytes : pendingBytes;
    if (heldBytes.getAndAdd(cost) > (reserved ? 2 : 1) * MAX_PENDING_BYTES && refusable) {
      heldBytes.addAndGet(-cost);
      context.counters().overloadRefusals.increment();
      reply.accept(
          new Refused(
              ErrorCode.OVERLOADED, "The commit queue holds over " + MAX_PENDING_BYTES + " bytes"));
      return;
    }
    Consumer<PrimaryReply> release =
        answer -> {
          heldBytes.addAndGet(-cost);
          reply.accept(answer);
        };
    // A finish or an abort is small, but may end a vote of any size.
    if (request instanceof Vote && cost <= MAX_INLINE_VOTE_BYTES) {
      scheduler.executeInline(() -> delivery.accept(request, release));
    } else {
      scheduler.execute(() -> delivery.accept(request, release));
    }
  }

  private static long getCost(PrimaryRequest request) {
    return REQUEST_OVERHEAD_BYTES
        + switch (request) {
          case Vote vote ->
              EntryCodec.getSize(vote.writes())
                  + (long) OBJECT_OVERHEAD_BYTES
                      * (vote.writes().size()
                          + (long) vote.checkedOids().length
                          + vote.addedReferences().length);
          case Reserve reserve -> (long) OBJECT_OVERHEAD_BYTES * reserve.getOidCount();
          default -> 0;
        };
  }

  private void route(PrimaryRequest request, Consumer<PrimaryReply> reply) {
    PrimaryEndpoint current = endpoint;
    if (current != null && current.isReady()) {
      current.submit(request, reply);
    } else {
      waiting.add(new Waiting(request, reply, scheduler.getNanos()));
      scheduler.schedule(ELECTION_TIMEOUT_NANOS, this::expireWaiting);
    }
  }

  private void expireWaiting() {
    long nowNanos = scheduler.getNanos();
    while (!waiting.isEmpty()
        && nowNanos - waiting.element().sinceNanos() >= ELECTION_TIMEOUT_NANOS) {
      waiting.remove().reply().accept(NO_PRIMARY);
    }
  }

  private void switchEndpoint(long newTerm, @Nullable Member leader) {
    PrimaryEndpoint previous = endpoint;
    if (newTerm == term && leader != null && previous != null) {
      return;
    }
    endpoint = null;
    if (previous != null) {
      previous.close();
    }
    term = newTerm;
    if (leader != null) {
      endpoint =
          leader.id() == context.environment().memberId()
              ? new CommitCoordinator(newTerm, context, this::onReady)
              : new PrimaryLink(leader.clientAddress(), context, this::onReady);
    }
  }

  private void onReady() {
    onPrimaryReady.run();
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      Waiting request = waiting.remove();
      route(request.request(), request.reply());
    }
  }
}
