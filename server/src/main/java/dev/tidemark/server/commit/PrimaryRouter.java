package dev.tidemark.server.commit;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.Barrier;
import dev.tidemark.protocol.Message.BarrierProposed;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.stream.TransferSink;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.replication.Member;
import dev.tidemark.server.commit.admission.ApplyReporter;
import dev.tidemark.server.commit.validation.DecodedRequest;
import dev.tidemark.server.state.Entry;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spools requests and delivers each to the current primary, local or remote. During an election
 * they wait here, unsent, so a failover delays them instead of failing them.
 *
 * <p>Any thread may call the public methods. The rest runs on the commit scheduler.
 */
public final class PrimaryRouter {
  /** An event loop may handle a vote up to this size itself, in about the time of a wake-up. */
  private static final int MAX_INLINE_VOTE_BYTES = 64 << 10;

  private static final long ELECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Refused NO_PRIMARY =
      new Refused(ErrorCode.UNAVAILABLE, "This server has no primary");

  /**
   * Where a request comes from.
   *
   * @param forwarded whether a standby has sent it. It is never forwarded again
   * @param sentTid the last TID that its client can know
   * @param writer the common name in its client's certificate. A standby has set it in the request
   * @param writerKeyId the ID of that certificate's key
   */
  public record Origin(boolean forwarded, long sentTid, String writer, String writerKeyId) {
    public static final Origin STANDBY = new Origin(true, Long.MAX_VALUE, "", "");

    public static Origin createForClient(long sentTid, Connection connection) {
      return new Origin(false, sentTid, connection.getRemoteName(), connection.getRemoteKeyId());
    }

    boolean acceptsWriter(Vote vote) {
      return forwarded || (vote.writer().equals(writer) && vote.writerKeyId().equals(writerKeyId));
    }
  }

  private record Waiting(ReceivedRequest request, Consumer<PrimaryReply> reply, long sinceNanos) {
    void refuse() {
      request.release();
      reply.accept(NO_PRIMARY);
    }
  }

  /** Takes one request from the spool to the commit scheduler. */
  private final class Delivery implements RequestReceiver.Listener {
    private final Origin origin;
    private final Consumer<PrimaryReply> reply;

    Delivery(Origin origin, Consumer<PrimaryReply> reply) {
      this.origin = origin;
      this.reply = reply;
    }

    @Override
    public void onReceived(ReceivedRequest request) {
      if (request.header() instanceof Vote vote
          && Math.max(vote.snapshotTid(), vote.commitId().baseTid()) > origin.sentTid()) {
        request.release();
        onRefused(
            new Refused(
                ErrorCode.INVALID_REQUEST, "The vote names a TID above " + origin.sentTid()));
        return;
      }
      // The end of an upload can be crafted to hide the field that openUpload appends.
      if (request.header() instanceof Vote vote && !origin.acceptsWriter(vote)) {
        request.release();
        onRefused(new Refused(ErrorCode.INVALID_REQUEST, "A client must not set a vote's writer"));
        return;
      }
      // A finish or an abort is small, but may end a vote of any size.
      DecodedRequest decoded = request.decoded();
      if (request.header() instanceof Vote
          && (decoded == null || decoded.heapBytes() <= MAX_INLINE_VOTE_BYTES)) {
        scheduler.executeInline(() -> deliverRequest(request));
      } else {
        scheduler.execute(() -> deliverRequest(request));
      }
    }

    @Override
    public void onRefused(Refused refusal) {
      reply.accept(refusal);
    }

    private void deliverRequest(ReceivedRequest request) {
      if (origin.forwarded() && !isPrimary()) {
        request.release();
        onRefused(CommitCoordinator.DEPOSED);
      } else {
        route(request, reply);
      }
    }
  }

  private final CommitContext context;
  private final Scheduler scheduler;
  private final Runnable onPrimaryReady;
  private final RequestReceiver receiver;
  private final AtomicLong lastUploaderId = new AtomicLong();
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private volatile @Nullable PrimaryEndpoint endpoint;
  private long term = -1;

  public PrimaryRouter(CommitContext context, Runnable onPrimaryReady) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.onPrimaryReady = onPrimaryReady;
    this.receiver = new RequestReceiver(context);
  }

  /** Submits a request. {@code reply} is called once, on any thread. */
  public void submit(PrimaryRequest request, Origin origin, Consumer<PrimaryReply> reply) {
    PrimaryRequest attributed =
        request instanceof Vote vote && !origin.acceptsWriter(vote)
            ? vote.withWriter(origin.writer(), origin.writerKeyId())
            : request;
    receiver.receiveMessage(attributed, isPrimary(), new Delivery(origin, reply));
  }

  /** Like {@link #submit}, for an encoded vote or reservation that is about to arrive. */
  public TransferSink openUpload(
      long uploaderId, int totalBytes, Origin origin, Consumer<PrimaryReply> reply) {
    Delivery delivery = new Delivery(origin, reply);
    if (origin.writer().isEmpty()) {
      return receiver.openUpload(uploaderId, totalBytes, delivery);
    }
    byte[] suffix = MessageCodec.encodeWriterField(origin.writer(), origin.writerKeyId());
    return receiver
        .openUpload(uploaderId, Math.addExact(totalBytes, suffix.length), delivery)
        .withSuffix(suffix);
  }

  /** Returns whether large requests need another server, because this one cannot spool them. */
  public boolean isSpoolDiskFull() {
    return receiver.isDiskFull();
  }

  /** Returns a new ID. The uploads under one ID get at most half of the spool. */
  public long createUploaderId() {
    return lastUploaderId.incrementAndGet();
  }

  /** Takes the report of a standby. */
  public void recordProgress(ApplyProgress progress) {
    scheduler.executeInline(
        () -> {
          if (endpoint instanceof CommitCoordinator primary) {
            primary.reportProgress(progress);
          }
        });
  }

  /** On the commit scheduler, sends this server's report if a primary is ready. */
  public void sendProgress(ApplyProgress progress) {
    PrimaryEndpoint current = endpoint;
    if (current != null && current.isReady()) {
      current.reportProgress(progress);
    }
  }

  /**
   * On the commit scheduler, sends a barrier if a primary is ready, and otherwise drops it. Runs
   * {@code onProposed} with the primary's horizon, once the primary has taken it.
   */
  public void submitBarrier(Barrier barrier, LongConsumer onProposed) {
    PrimaryEndpoint current = endpoint;
    if (current != null && current.isReady()) {
      long sentNanos = scheduler.getNanos();
      current.submit(
          ReceivedRequest.createUncharged(barrier, null),
          reply -> {
            if (reply instanceof BarrierProposed(long primaryMicros, long horizonTid)) {
              onProposed.accept(horizonTid);
              if (!isPrimary()) {
                context.clock().adoptPrimaryTime(primaryMicros, sentNanos);
              }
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

  /**
   * See {@link Proposer#takeProposedWrites}. Empty unless this is the primary of {@code entryTerm}.
   */
  public List<Mutation> takeProposedWrites(long entryTerm) {
    return endpoint instanceof CommitCoordinator primary && primary.getTerm() == entryTerm
        ? primary.takeProposedWrites()
        : List.of();
  }

  public void onEntryApplied(Entry entry, long[] results, ApplyReporter reporter) {
    reporter.recordEntry(entry.term(), entry.sequence());
    if (!isPrimary()) {
      if (entry.hasCommit()) {
        reporter.requestReport();
      }
      return;
    }
    ApplyProgress progress = reporter.takeReport();
    Runnable task =
        () -> {
          if (endpoint instanceof CommitCoordinator primary && primary.getTerm() == entry.term()) {
            primary.onEntryApplied(entry, results, progress);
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
    waiting.forEach(Waiting::refuse);
    waiting.clear();
    context.spool().close();
  }

  private void route(ReceivedRequest request, Consumer<PrimaryReply> reply) {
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
      waiting.remove().refuse();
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
