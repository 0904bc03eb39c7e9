package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Write;
import dev.tidemark.protocol.wire.MessageCodec;
import dev.tidemark.server.commit.LockStorage.StoredLocks;
import dev.tidemark.server.commit.admission.AdmissionQueue;
import dev.tidemark.server.commit.admission.FlowKey;
import dev.tidemark.server.commit.lock.LockSet;
import dev.tidemark.server.commit.lock.Locks;
import dev.tidemark.server.commit.spool.SpoolBuffer;
import dev.tidemark.server.commit.spool.SpoolException;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.commit.validation.DecodedRequest;
import dev.tidemark.server.commit.validation.Footprint;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves one vote or reservation between the spool and the heap (F1). The commit scheduler owns it.
 *
 * <pre>
 * suspended --resume--&gt; queued --&gt; being decoded --&gt; active --suspend--&gt; suspended
 * </pre>
 *
 * <p>Only an active request holds pooled heap. An encoded one is decoded on another thread each
 * time that it resumes, and its locks stay in the {@link LockStorage}.
 */
final class Admission implements AdmissionQueue.Listener {
  /** Above this, a request does not share a queue with its client's small ones. */
  private static final long MAX_SMALL_HEAP_BYTES = 1 << 20;

  /** Each {@link #resume} leads to one call, unless the request is released before. */
  interface Owner {
    void onActive();

    void onRefused(Refused refusal);
  }

  private record Decoding(DecodedRequest decoded, @Nullable StoredLocks storedLocks) {}

  private record LockWait(long blockerId, long sizeBytes) {}

  private final CommitContext context;
  private final AdmissionQueue queue;
  private final Owner owner;
  private final long work;
  private FlowKey flow;
  private long heapBytes;

  /** Null once only the locks are needed. */
  private @Nullable ReceivedRequest request;

  private AdmissionQueue.@Nullable Ticket ticket;
  private @Nullable DecodedRequest decoded;
  private @Nullable Locks locks;
  private @Nullable StoredLocks storedLocks;
  private @Nullable LockWait lockWait;
  private boolean decoding;
  private boolean released;

  /** Takes over {@code request}. */
  Admission(
      CommitContext context,
      AdmissionQueue queue,
      ReceivedRequest request,
      long clientId,
      boolean batch,
      Owner owner) {
    this.context = context;
    this.queue = queue;
    this.request = request;
    this.owner = owner;
    this.work = CommitCost.estimateWork(request.size());
    DecodedRequest small = request.decoded();
    this.heapBytes =
        small != null ? small.heapBytes() : CommitCost.computeHeapBytes(request.size(), List.of());
    this.flow = new FlowKey(clientId, batch, heapBytes > MAX_SMALL_HEAP_BYTES, false);
  }

  /** Returns the estimate of its work that needs no decoding. */
  long getWork() {
    return work;
  }

  FlowKey getFlow() {
    return flow;
  }

  /** From now on the request passes its client's others, and is not shed. */
  void markLockHolder() {
    flow = flow.toLockHolder();
  }

  /** Queues a suspended request. The owner may be called before this returns. */
  void resume() {
    Refused tooLarge = context.limits().findHeapRefusal(heapBytes);
    if (tooLarge != null) {
      owner.onRefused(tooLarge);
    } else {
      enqueue();
    }
  }

  /** Like {@link #resume}, for a commit whose vote was granted, which nothing may refuse. */
  void resumeGranted(long totalHeapBytes) {
    heapBytes = Math.max(heapBytes, totalHeapBytes);
    enqueue();
  }

  boolean isActive() {
    return decoded != null;
  }

  boolean isWaitingForHeap() {
    return ticket != null && ticket.isWaitingForHeap();
  }

  /** Returns the footprint of an active vote. */
  Footprint getFootprint() {
    return Objects.requireNonNull(Objects.requireNonNull(decoded).footprint());
  }

  /** Returns the writes for the log of an active vote that holds its locks. */
  List<Write> selectLoggedWrites() {
    return Objects.requireNonNull(decoded)
        .deltas()
        .replaceWrites(getFootprint().loggedWrites(), context.validation());
  }

  /** Returns the footprint of a vote that is active or small, and otherwise null. */
  @Nullable Footprint findFootprint() {
    DecodedRequest available = decoded != null || request == null ? decoded : request.decoded();
    return available == null ? null : available.footprint();
  }

  /** Returns the heap of an active request, without the nodes of its maps. */
  long getRequestHeapBytes() {
    return Objects.requireNonNull(decoded).heapBytes();
  }

  /** Returns the locks of a request that has been active. They are valid until its release. */
  Locks getLocks() {
    return Objects.requireNonNull(locks);
  }

  /** Raises an active request's heap to {@code totalHeapBytes}. If that fails, {@link #requeue}. */
  boolean tryResize(long totalHeapBytes) {
    heapBytes = Math.max(heapBytes, totalHeapBytes);
    return Objects.requireNonNull(ticket).tryResize(heapBytes);
  }

  /** Queues again for the larger size, since nobody waits for heap while holding some. */
  void requeue() {
    suspend();
    enqueue();
  }

  /** See {@link AdmissionQueue.Ticket#tryReserveNodeBound}. */
  boolean tryReserveNodeBound(long boundBytes) {
    return Objects.requireNonNull(ticket).tryReserveNodeBound(boundBytes);
  }

  void recordLogged() {
    Objects.requireNonNull(ticket).recordLogged();
  }

  /** Returns the pooled heap. */
  void suspend() {
    decoded = null;
    if (ticket != null) {
      ticket.release();
      ticket = null;
    }
  }

  /** Counts the request as waiting for locks or its client, or returns its refusal. */
  @Nullable Refused findWaitRefusal() {
    try {
      if (request != null && request.encoded() != null) {
        request.encoded().markWaiting();
      }
      if (storedLocks != null && storedLocks.buffer() != null) {
        storedLocks.buffer().markWaiting();
      }
      return null;
    } catch (SpoolException e) {

      return context.createSpoolRefusal(e);
    }
  }

  /** Counts its heap as that of a waiter for {@code blockerId}, or returns its refusal. */
  @Nullable Refused findLockWaitRefusal(long blockerId) {
    if (lockWait != null) {
      return null;
    }
    long sizeBytes =
        (request == null ? 0 : request.messageBytes())
            + (storedLocks == null ? 0 : storedLocks.indexedBytes());
    Refused refusal =
        context
            .spool()
            .getWaiterBudget()
            .chargeOrRefuse(blockerId, sizeBytes, context.scheduler().getNanos());
    if (refusal == null) {
      lockWait = new LockWait(blockerId, sizeBytes);
    } else {
      context.counters().overloadRefusals.increment();
    }
    return refusal;
  }

  void endLockWait() {
    if (lockWait != null) {
      context.spool().getWaiterBudget().releaseCharge(lockWait.blockerId(), lockWait.sizeBytes());
      lockWait = null;
    }
  }

  /** Suspends a reservation for good. */
  void keepOnlyLocks() {
    suspend();
    // The charge of a decoded request includes its locks.
    if (request != null && request.decoded() == null) {
      request.release();
      request = null;
    }
  }

  /** Frees everything. The lock table must no longer have the locks. */
  void release() {
    released = true;
    endLockWait();
    if (decoding) {
      return;
    }
    suspend();
    if (request != null) {
      request.release();
      request = null;
    }
    if (storedLocks != null) {
      storedLocks.releaser().run();
      storedLocks = null;
    }
  }

  @Override
  public void onAdmitted() {
    ReceivedRequest admitted = decodeIfSmall(Objects.requireNonNull(request));
    request = admitted;
    DecodedRequest small = admitted.decoded();
    if (small != null) {
      locks = small.locks();
      if (!small.deltas().hasPendingWrites()) {
        activate(small);
        return;
      }
    }
    decoding = true;
    boolean storesLocks = locks == null;
    FlowKey admittedFlow = flow;
    context
        .loadExecutor()
        .execute(
            () -> {
              Decoding result =
                  small != null
                      ? new Decoding(small.withEncodedDeltas(context.validation()), null)
                      : decodeRequest(admitted, storesLocks, admittedFlow);
              context.scheduler().execute(() -> onDecoded(result));
            });
  }

  @Override
  public void onShed(Refused refusal) {
    owner.onRefused(refusal);
  }

  private void enqueue() {
    ticket = queue.addRequest(flow, work, heapBytes, this);
    queue.admitRequests();
  }

  /** A small request is not decoded yet if it has arrived before the election or its snapshot. */
  private ReceivedRequest decodeIfSmall(ReceivedRequest admitted) {
    if (admitted.decoded() != null || admitted.encoded() != null || locks != null) {
      return admitted;
    }
    long chargedBytes = CommitCost.computeHeapBytes(admitted.size(), List.of());
    return Objects.requireNonNullElse(
        admitted.tryDecode(context, flow.clientId(), chargedBytes), admitted);
  }

  /** Runs on another thread. A small request gets here if the spool has no room to decode it. */
  private Decoding decodeRequest(
      ReceivedRequest admitted, boolean storesLocks, FlowKey admittedFlow) {
    SpoolBuffer encoded = admitted.encoded();
    PrimaryRequest message =
        encoded == null
            ? admitted.header()
            : (PrimaryRequest) MessageCodec.decode(encoded.viewBytes());
    DecodedRequest result =
        DecodedRequest.decode(
            message,
            admitted.size(),
            context.validation(),
            context.environment().log().getClusterKind());
    LockSet lockSet = result.locks();
    try {
      return new Decoding(
          result.withoutLocks().withEncodedDeltas(context.validation()),
          storesLocks && lockSet != null
              ? context.lockStorage().storeLocks(lockSet, admitted.size(), admittedFlow)
              : null);
    } catch (SpoolException e) {

      return new Decoding(DecodedRequest.createRefused(context.createSpoolRefusal(e)), null);
    }
  }

  private void onDecoded(Decoding result) {
    decoding = false;
    if (request != null && request.decoded() != null) {
      // A small request keeps its deltas while it is suspended.
      request = request.withDecoded(result.decoded());
    }
    if (result.storedLocks() != null) {
      storedLocks = result.storedLocks();
      locks = storedLocks.locks();
    }
    if (released) {
      release();
    } else {
      activate(result.decoded());
    }
  }

  private void activate(DecodedRequest result) {
    Refused refusal = result.refusal();
    if (refusal == null && result.heapBytes() > heapBytes) {
      refusal = context.limits().findHeapRefusal(result.heapBytes());
    }
    if (refusal != null) {
      owner.onRefused(refusal);
    } else if (tryResize(result.heapBytes())) {
      decoded = result;
      owner.onActive();
    } else {
      requeue();
    }
  }
}
