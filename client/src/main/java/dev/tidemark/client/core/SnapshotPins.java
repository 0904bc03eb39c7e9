package dev.tidemark.client.core;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The open snapshots, of which pings report the oldest. Thread-safe. */
final class SnapshotPins {
  /** The servers honour no older pin, so a transaction that was never closed is forgotten then. */
  private static final long MAX_AGE_NANOS = TimeUnit.HOURS.toNanos(6);

  /** Compared by identity. */
  static final class Pin {
    private final SnapshotPoint point;
    private final long openNanos;

    private Pin(SnapshotPoint point, long openNanos) {
      this.point = point;
      this.openNanos = openNanos;
    }
  }

  private final Set<Pin> pins = ConcurrentHashMap.newKeySet();

  Pin add(SnapshotPoint point, long nowNanos) {
    Pin pin = new Pin(point, nowNanos);
    pins.add(pin);
    return pin;
  }

  void remove(Pin pin) {
    pins.remove(pin);
  }

  /** Returns {@code Long.MAX_VALUE} if no snapshot of {@code generation} is open. */
  long findOldestTid(Generation generation, long nowNanos) {
    pins.removeIf(
        pin -> pin.point.generation() != generation || nowNanos - pin.openNanos > MAX_AGE_NANOS);
    return pins.stream().mapToLong(pin -> pin.point.tid()).min().orElse(Long.MAX_VALUE);
  }
}
