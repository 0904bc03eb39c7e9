package dev.tidemark.server.commit.admission;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message.Refused;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets votes and reservations leave the spool, in a fair order (F3), and gives each its heap in one
 * piece (F1). The commit scheduler owns it, for one term.
 *
 * <p>An admitted request is decoded and takes its locks. If it must wait for them, or for its
 * client, it releases its {@link Ticket} and later queues again. So a ticket's holder waits only
 * for disks and the log, and the pool always drains.
 *
 * <p>A flow is suspended while enough of its commits are on their way to the log. The rest of a
 * backlog therefore waits here, where it holds neither locks nor heap.
 */
public final class AdmissionQueue {
  /** One commit is validated while another waits for the log. */
  private static final int MIN_PENDING_COUNT = 2;

  /** A flow's admitted requests that are not in the log yet. */
  private static final class PendingWork {
    int count;
    long work;
  }

  /** Exactly one method is called, unless the ticket is released before. */
  public interface Listener {
    void onAdmitted();

    /** The ticket is released. */
    void onShed(Refused refusal);
  }

  /** One request's position in the queue, and then its grant of heap. */
  public final class Ticket {
    private final long work;
    private final long requestedBytes;
    private final Listener listener;
    private final HeapPool.Grant grant = new HeapPool.Grant();
    private final FairQueue.Flow<Ticket, PendingWork> flow;
    private boolean queued = true;
    private boolean pending;

    private Ticket(FlowKey key, long work, long heapBytes, Listener listener) {
      this.work = work;
      this.requestedBytes = heapBytes;
      this.listener = listener;
      this.flow = queue.addItem(key, work, this, scheduler.getNanos());
    }

    /** Raises the grant to {@code heapBytes}. If that fails, release it and queue again. */
    public boolean tryResize(long heapBytes) {
      return pool.tryResize(grant, heapBytes);
    }

    /**
     * Returns whether the pool has room for a generous bound on the map nodes that the commit
     * changes. Commits are applied one at a time, so all such bounds share that room.
     */
    public boolean tryReserveNodeBound(long boundBytes) {
      return pool.tryShareBound(grant, boundBytes);
    }

    public boolean isWaitingForHeap() {
      return queued && !flow.isSuspended() && pool.hasWaiter();
    }

    /** Call it when the commit enters the log. */
    public void recordLogged() {
      endPending();
      scheduleAdmission();
    }

    /** Leaves the queue or frees the grant. A second call does nothing. */
    public void release() {
      if (queued) {
        queued = false;
        queue.removeItem(flow.key, this::equals);
      }
      pool.release(grant);
      endPending();
      scheduleAdmission();
    }

    private void startPending(long nowNanos) {
      queued = false;
      pending = true;
      flow.state.count++;
      flow.state.work += work;
      updateSuspension(flow, nowNanos);
    }

    private void endPending() {
      if (pending) {
        pending = false;
        flow.state.count--;
        flow.state.work -= work;
        if (flow.isSuspended()) {
          updateSuspension(flow, scheduler.getNanos());
        }
      }
    }
  }

  private final Scheduler scheduler;
  private final ProposalQueue<?> proposals;
  private final FairQueue<Ticket, PendingWork> queue;
  private final HeapPool pool;
  private boolean admitting;
  private boolean admissionScheduled;

  public AdmissionQueue(
      Scheduler scheduler,
      ProposalQueue<?> proposals,
      LongSupplier poolBytes,
      AdmissionStatistics statistics) {
    this.scheduler = scheduler;
    this.proposals = proposals;
    this.pool = new HeapPool(poolBytes, statistics);
    this.queue =
        new FairQueue<>(
            scheduler,
            proposals.serviceClock,
            statistics,
            PendingWork::new,
            (ticket, refusal) -> {
              ticket.release();
              ticket.listener.onShed(refusal);
            });
  }

  /** Queues a request. Call {@link #admitRequests} once the caller has stored the ticket. */
  public Ticket addRequest(FlowKey key, long work, long heapBytes, Listener listener) {
    return new Ticket(key, work, heapBytes, listener);
  }

  /** Admits the requests that may start now. Their listeners may call this queue. */
  public void admitRequests() {
    if (admitting) {
      return;
    }
    admitting = true;
    for (Ticket ticket; (ticket = pollTicket()) != null; ) {
      ticket.listener.onAdmitted();
    }
    admitting = false;
  }

  /** Admits nothing more. The owners of the tickets answer their requests. */
  public void close() {
    queue.removeAllItems().forEach(ticket -> ticket.queued = false);
  }

  /** A release happens deep inside other requests' steps, into which no listener may cut. */
  private void scheduleAdmission() {
    if (!admitting && !admissionScheduled && queue.hasReadyFlow()) {
      admissionScheduled = true;
      scheduler.execute(
          () -> {
            admissionScheduled = false;
            admitRequests();
          });
    }
  }

  private @Nullable Ticket pollTicket() {
    if (!queue.hasReadyFlow()) {
      return null;
    }
    for (FairQueue.Flow<Ticket, PendingWork> flow : queue.getReadyFlows()) {
      Ticket ticket = flow.getFirstItem();
      if (pool.tryAcquire(ticket.grant, ticket.requestedBytes)) {
        long nowNanos = scheduler.getNanos();
        queue.serveFlow(flow, nowNanos);
        ticket.startPending(nowNanos);
        return ticket;
      }
    }
    return null;
  }

  private void updateSuspension(FairQueue.Flow<Ticket, PendingWork> flow, long nowNanos) {
    queue.setSuspended(
        flow,
        flow.state.count >= MIN_PENDING_COUNT
            && proposals.isSaturatedBy(flow.key, flow.state.work, nowNanos));
  }
}
