package dev.tidemark.server.session.read;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the blocking reads of all connections on one executor, fairly by cost (F3): a free thread
 * takes a read of the connection whose reads have taken the least time. Thread-safe.
 *
 * <p>A read holds its declared size from its start until its result has reached its connection's
 * scheduler, so it never holds it while it waits for a client. One that exceeds the capacity runs
 * alone.
 */
public final class ReadQueue {
  /** What a read costs at least, also under a clock that is too coarse to time it. */
  private static final long MIN_COST_NANOS = 10_000;

  private record Read<T>(Client client, long sizeBytes, Supplier<T> task, Consumer<T> onResult) {}

  /** The reads of one connection, which start in order. Guarded by the queue. */
  public final class Client {
    private final Scheduler scheduler;
    private final long order;
    private final Queue<Read<?>> reads = new ArrayDeque<>(0);
    private long virtualNanos;

    /** Charged at the start of a read, and corrected at its end. */
    private long expectedCostNanos = MIN_COST_NANOS;

    private boolean closed;

    private Client(Scheduler scheduler, long order) {
      this.scheduler = scheduler;
      this.order = order;
    }

    /** Queues {@code task}, whose result has up to {@code sizeBytes}, for {@code onResult}. */
    public <T> void submitRead(long sizeBytes, Supplier<T> task, Consumer<T> onResult) {
      synchronized (ReadQueue.this) {
        if (closed) {
          return;
        }
        if (reads.isEmpty()) {
          // An idle connection saves up no time.
          virtualNanos = Math.max(virtualNanos, lastVirtualNanos);
          waitingClients.add(this);
        }
        reads.add(new Read<>(this, sizeBytes, task, onResult));
      }
      executor.execute(ReadQueue.this::runNextRead);
    }

    /** Drops the reads that have not started. */
    public void close() {
      synchronized (ReadQueue.this) {
        closed = true;
        waitingClients.remove(this);
        reads.clear();
      }
    }

    private void addCost(long costNanos) {
      waitingClients.remove(this);
      virtualNanos += costNanos;
      if (!reads.isEmpty()) {
        waitingClients.add(this);
      }
    }
  }

  private final Executor executor;
  private final long capacityBytes;
  private final NavigableSet<Client> waitingClients =
      new TreeSet<>(
          Comparator.<Client>comparingLong(client -> client.virtualNanos)
              .thenComparingLong(client -> client.order));
  private long clientCount;
  private long lastVirtualNanos;
  private long usedBytes;

  /** The runs of {@link #runNextRead} that found no memory, and are owed to the executor. */
  private int postponedRunCount;

  public ReadQueue(Executor executor, long capacityBytes) {
    this.executor = executor;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the handle of a connection, whose results {@code scheduler} receives. */
  public synchronized Client openClient(Scheduler scheduler) {
    return new Client(scheduler, clientCount++);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  private void runNextRead() {
    Read<?> read;
    long expectedCostNanos;
    boolean runOwed;
    synchronized (this) {
      if (waitingClients.isEmpty()) {
        postponedRunCount = 0;
        return;
      }
      if (!hasMemoryForNextRead()) {
        postponedRunCount++;
        return;
      }
      Client client = waitingClients.first();
      read = client.reads.remove();
      usedBytes += read.sizeBytes();
      lastVirtualNanos = Math.max(lastVirtualNanos, client.virtualNanos);
      expectedCostNanos = client.expectedCostNanos;
      client.addCost(expectedCostNanos);
      runOwed = takePostponedRun();
    }
    if (runOwed) {
      executor.execute(this::runNextRead);
    }
    runRead(read, expectedCostNanos);
  }

  private <T> void runRead(Read<T> read, long expectedCostNanos) {
    Client client = read.client();
    long startNanos = client.scheduler.getNanos();
    T result = read.task().get();
    long costNanos = Math.max(MIN_COST_NANOS, client.scheduler.getNanos() - startNanos);
    client.scheduler.execute(
        () -> {
          completeRead(read, expectedCostNanos, costNanos);
          read.onResult().accept(result);
        });
  }

  private void completeRead(Read<?> read, long expectedCostNanos, long costNanos) {
    boolean runOwed;
    synchronized (this) {
      usedBytes -= read.sizeBytes();
      read.client().addCost(costNanos - expectedCostNanos);
      read.client().expectedCostNanos = (read.client().expectedCostNanos + costNanos) / 2;
      runOwed = takePostponedRun();
    }
    if (runOwed) {
      executor.execute(this::runNextRead);
    }
  }

  private boolean hasMemoryForNextRead() {
    return usedBytes == 0
        || usedBytes + waitingClients.first().reads.element().sizeBytes() <= capacityBytes;
  }

  private boolean takePostponedRun() {
    boolean owed = postponedRunCount > 0 && !waitingClients.isEmpty() && hasMemoryForNextRead();
    postponedRunCount -= owed ? 1 : 0;
    return owed;
  }
}
