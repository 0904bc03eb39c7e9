package dev.tidemark.client.session;

import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The open snapshots, of which pings report the oldest. Thread-safe. */
public final class SnapshotPins {
  /** The servers honour no older pin, so a transaction that was never closed is forgotten then. */
  private volatile long maxAgeNanos = Long.MAX_VALUE;

  /** Compared by identity. */
  public static final class Pin {
    private final SnapshotPoint point;
    private final long openNanos;
    private volatile boolean ended;

    private Pin(SnapshotPoint point, long openNanos) {
      this.point = point;
      this.openNanos = openNanos;
    }

    /** Throws if an operator has ended the snapshot. */
    public void checkNotEnded() {
      if (ended) {
        throw new SnapshotTooOldException(
            "An operator ended the snapshot at TID %s with 'tidemark client disconnect'; begin a new transaction"
                .formatted(point.tid()));
      }
    }
  }

  private final Set<Pin> pins = ConcurrentHashMap.newKeySet();

  /** The primary holds the history from this TID on. Only the session's scheduler writes it. */
  private volatile long confirmedTid = Long.MAX_VALUE;

  private Ping lastPing = new Ping(0, 0, Long.MAX_VALUE, false);

  /** Returns whether the primary already holds the versions of a snapshot at {@code tid}. */
  public boolean isConfirmed(long tid) {
    return tid >= confirmedTid;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
  void recordPing(Ping ping) {
    lastPing = ping;
    confirmedTid = Math.max(confirmedTid, ping.oldestSnapshotTid());
  }

  /** A pong follows a barrier, which has carried its ping's pin to the primary. */
  void recordPong(Pong pong) {
    if (pong.sendNanos() == lastPing.sendNanos()) {
      confirmedTid = lastPing.oldestSnapshotTid();
    }
  }

  public void setMaxAge(long maxAgeMillis) {
    maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(maxAgeMillis);
  }

  public Pin add(SnapshotPoint point, long nowNanos) {
    Pin pin = new Pin(point, nowNanos);
    pins.add(pin);
    return pin;
  }

  public void remove(Pin pin) {
    pins.remove(pin);
  }

  /** Releases every pin, and makes the reads of its snapshot fail. */
  void endAll() {
    pins.forEach(pin -> pin.ended = true);
    pins.removeIf(pin -> pin.ended);
  }

  /** Returns {@code Long.MAX_VALUE} if no snapshot of {@code generation} is open. */
  public long findOldestTid(Generation generation, long nowNanos) {
    pins.removeIf(
        pin -> pin.point.generation() != generation || nowNanos - pin.openNanos > maxAgeNanos);
    return pins.stream().mapToLong(pin -> pin.point.tid()).min().orElse(Long.MAX_VALUE);
  }
}
