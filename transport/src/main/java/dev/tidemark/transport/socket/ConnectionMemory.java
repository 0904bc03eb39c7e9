package dev.tidemark.transport.socket;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.stream.Multiplexer;
import dev.tidemark.protocol.stream.WindowPool;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Charges what one connection holds to its {@link WindowPool}, and closes the connection if its
 * remote end keeps that memory from others. Confined to the connection's scheduler.
 */
final class ConnectionMemory {
  static final String EVICTION_REASON =
      "The buffers of all connections exceed their share of the heap, and this one has held the most for the longest time";

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The stall timeout while memory is scarce. A client that stalls so long has lost its lease. */
  private static final long SCARCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final SocketConnection connection;
  private final SocketStream stream;
  private final Multiplexer multiplexer;
  private final WindowPool pool;
  private final WindowPool.Account account;
  private final long stallTimeoutNanos;
  private long handlerBytes;
  private boolean checkScheduled;

  ConnectionMemory(
      SocketConnection connection,
      SocketStream stream,
      Multiplexer multiplexer,
      ConnectionSettings settings) {
    this.connection = connection;
    this.stream = stream;
    this.multiplexer = multiplexer;
    this.pool = settings.pool();
    this.account = pool.openAccount(() -> connection.getScheduler().execute(this::reclaimMemory));
    this.stallTimeoutNanos = settings.stallTimeout().toNanos();
  }

  void setHandlerBytes(long byteCount) {
    handlerBytes = byteCount;
  }

  /** Call it after each read and write, but not while frames are being consumed. */
  void updateCharge() {
    if (pool.needsTrimming()) {
      stream.trimBuffers();
    }
    account.setCharge(getHeldBytes(), getProgress());
    if (!checkScheduled && needsCheck()) {
      checkScheduled = true;
      scheduleCheck(0);
    }
  }

  private long getHeldBytes() {
    return connection.isClosed()
        ? 0
        : stream.getHeldBytes() + multiplexer.getHeldBytes() + handlerBytes;
  }

  /** Requests and pings are no progress, since a remote end that reads nothing can send them. */
  private long getProgress() {
    return multiplexer.getProgress()
        + (stream.isFull() ? stream.getSentBytes() : 0)
        + (hasPartialFrame() ? stream.getReceivedBytes() : 0);
  }

  private boolean hasPartialFrame() {
    return stream.input.getBytes().hasRemaining();
  }

  private boolean needsCheck() {
    return !connection.isClosed()
        && pool.isLimited()
        && (account.getChargedBytes() > 0 || multiplexer.isReceivingTransfer());
  }

  private void scheduleCheck(long stalledNanos) {
    long progress = getProgress();
    connection
        .getScheduler()
        .schedule(CHECK_INTERVAL_NANOS, () -> checkStall(progress, stalledNanos));
  }

  private void checkStall(long previousProgress, long previousStalledNanos) {
    long stalledNanos = 0;
    if (getProgress() == previousProgress && !connection.isClosed()) {
      stream.trimBuffers();
      updateCharge();
      boolean awaitingInput =
          connection.isReading() && (hasPartialFrame() || multiplexer.isAwaitingChunk());
      if (awaitingInput || multiplexer.getUnsentBytes() > 0 || multiplexer.lacksCredit()) {
        stalledNanos = previousStalledNanos + CHECK_INTERVAL_NANOS;
      }
      if ((awaitingInput && stalledNanos >= stallTimeoutNanos)
          || (stalledNanos >= SCARCE_TIMEOUT_NANOS && pool.isScarce())) {
        connection.closeWithGoodbye(
            ErrorCode.UNAVAILABLE,
            "The remote end has not %s for %s"
                .formatted(
                    awaitingInput ? "continued a partly sent message" : "read its replies",
                    Units.formatDuration(Duration.ofNanos(stalledNanos))));
      }
    }
    checkScheduled = needsCheck();
    if (checkScheduled) {
      scheduleCheck(stalledNanos);
    }
  }

  private void reclaimMemory() {
    stream.trimBuffers();
    if (getHeldBytes() > account.getChargedBytes() / 2) {
      connection.abort(EVICTION_REASON);
      connection.discardBuffers();
    }
    updateCharge();
    account.endReclaim();
  }
}
