package dev.tidemark.server.session;

import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.Changes;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.server.session.MemoryBudget.Reservation;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's reads whose results may be large, in order. Each holds memory of a shared
 * budget from before it starts until its reply has left, so that many clients take turns. The
 * connection's scheduler owns it.
 */
final class ReplyMemory {
  /** The limits on disk reads and on unsent bytes are bound enough for objects up to this size. */
  static final int UNCOUNTED_BYTES = ObjectStore.MAX_RESIDENT_BYTES;

  /** A connection holds up to this much for several reads, or any amount for one. */
  private static final int OWN_BYTES = 1 << 20;

  private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * While others wait for the budget, a holder that receives nothing for this long is disconnected.
   * It is the default lease, which such a client has lost anyway.
   */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The same for one that takes this long over a reply. It also ends a large uncontended stall. */
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Starts a read without blocking, which passes its result to {@code callback} on any thread. */
  interface AsyncRead<T> {
    void startRead(Consumer<T> callback);
  }

  private record Read<T>(
      MemoryBudget budget, long sizeBytes, AsyncRead<T> task, Consumer<T> onResult) {}

  private final Connection connection;
  private final SessionBudgets budgets;
  private final Runnable onProgress;
  private final Queue<Read<?>> waitingReads = new ArrayDeque<>();
  private final List<Reservation> heldReservations = new ArrayList<>();

  /** That of the first waiting read. */
  private @Nullable Reservation nextReservation;

  private long heldBytes;
  private int readCount;
  private boolean closed;

  private boolean stallCheckScheduled;
  private long heldNanos;
  private long stalledNanos;
  private long lastUnsentBytes;

  /** {@code onProgress} must call {@link #startReads} in a later task. */
  ReplyMemory(Connection connection, SessionBudgets budgets, Runnable onProgress) {
    this.connection = connection;
    this.budgets = budgets;
    this.onProgress = onProgress;
  }

  /** Queues {@code task}, which needs {@code sizeBytes} and blocks a thread of {@code executor}. */
  <T> void addRead(long sizeBytes, Executor executor, Supplier<T> task, Consumer<T> onResult) {
    addAsyncRead(
        sizeBytes > OWN_BYTES ? budgets.largeReplies : budgets.smallReplies,
        sizeBytes,
        callback -> executor.execute(() -> callback.accept(task.get())),
        onResult);
  }

  /** Queues {@code task}. {@code onResult} runs on the scheduler, and sends any reply at once. */
  <T> void addAsyncRead(
      MemoryBudget budget, long sizeBytes, AsyncRead<T> task, Consumer<T> onResult) {
    if (!closed) {
      waitingReads.add(new Read<>(budget, sizeBytes, task, onResult));
    }
  }

  /** Releases the memory of sent replies, and starts the reads for which there is memory. */
  void startReads() {
    releaseIfSent();
    while (!waitingReads.isEmpty()) {
      Read<?> read = waitingReads.element();
      if (nextReservation == null) {
        if (!connection.isWritable()
            || (heldBytes > 0 && heldBytes + read.sizeBytes() > OWN_BYTES)) {
          return;
        }
        nextReservation =
            read.budget()
                .reserveMemory(
                    read.sizeBytes(), () -> connection.getScheduler().execute(onProgress));
      }
      Reservation reservation = nextReservation;
      if (!reservation.isGranted()) {
        return;
      }
      nextReservation = null;
      startRead(waitingReads.remove(), reservation);
    }
  }

  /** Drops the waiting reads. Running ones keep their memory until they end. */
  void close() {
    closed = true;
    waitingReads.clear();
    if (nextReservation != null) {
      nextReservation.releaseMemory();
    }
    releaseIfSent();
  }

  private <T> void startRead(Read<T> read, Reservation reservation) {
    if (heldReservations.isEmpty()) {
      heldNanos = 0;
      stalledNanos = 0;
      lastUnsentBytes = connection.getUnsentBytes();
    }
    heldReservations.add(reservation);
    heldBytes += read.sizeBytes();
    readCount++;
    scheduleStallCheck();
    read.task()
        .startRead(
            result ->
                connection.getScheduler().execute(() -> completeRead(read, reservation, result)));
  }

  private <T> void completeRead(Read<T> read, Reservation reservation, T result) {
    readCount--;
    read.onResult().accept(result);
    reservation.setSize(
        switch (result) {
          case Loaded _ -> read.sizeBytes();
          case Changes changes -> changes.batch().records().length;
          case AdminReply reply -> reply.body().length;
          // Any other reply has been copied to the connection's buffer.
          default -> 0;
        });
    releaseIfSent();
    onProgress.run();
  }

  private void releaseIfSent() {
    if (!heldReservations.isEmpty() && readCount == 0 && (closed || connection.isWritable())) {
      heldReservations.forEach(Reservation::releaseMemory);
      heldReservations.clear();
      heldBytes = 0;
    }
  }

  private void scheduleStallCheck() {
    if (!stallCheckScheduled) {
      stallCheckScheduled = true;
      connection.getScheduler().schedule(STALL_CHECK_NANOS, this::checkStall);
    }
  }

  private void checkStall() {
    stallCheckScheduled = false;
    if (heldReservations.isEmpty() || closed) {
      return;
    }
    boolean progressed = readCount > 0 || connection.getUnsentBytes() < lastUnsentBytes;
    lastUnsentBytes = connection.getUnsentBytes();
    stalledNanos = progressed ? 0 : stalledNanos + STALL_CHECK_NANOS;
    heldNanos += STALL_CHECK_NANOS;
    boolean timedOut =
        heldReservations.stream().anyMatch(Reservation::isContended)
            ? stalledNanos >= STALL_TIMEOUT_NANOS || heldNanos >= HOLD_TIMEOUT_NANOS
            : stalledNanos >= HOLD_TIMEOUT_NANOS && lastUnsentBytes > OWN_BYTES;
    if (timedOut) {
      connection.close();
    } else {
      scheduleStallCheck();
    }
  }
}
