package dev.tidemark.server.session;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Heap that sessions reserve before they read, in the order of their requests. A reservation above
 * the capacity is granted when there is no other. Thread-safe.
 */
final class MemoryBudget {
  private static final long MAX_CHANGE_READ_BYTES = 4 << 20;

  /** One request for memory, which waits or has been granted. */
  final class Reservation {
    private final Runnable onGranted;
    private long sizeBytes;
    private volatile boolean granted;

    private Reservation(long sizeBytes, Runnable onGranted) {
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    boolean isGranted() {
      return granted;
    }

    /** Returns whether another reservation waits for the memory that this one holds. */
    boolean isContended() {
      synchronized (MemoryBudget.this) {
        return granted && sizeBytes > 0 && !waiting.isEmpty();
      }
    }

    /** Replaces the estimate of a granted reservation with {@code actualBytes}, without waiting. */
    void setSize(long actualBytes) {
      List<Reservation> newlyGranted = new ArrayList<>();
      synchronized (MemoryBudget.this) {
        if (granted) {
          usedBytes += actualBytes - sizeBytes;
          sizeBytes = actualBytes;
        } else {
          waiting.remove(this);
        }
        while (!waiting.isEmpty() && tryGrant(waiting.getFirst())) {
          newlyGranted.add(waiting.removeFirst());
        }
      }
      newlyGranted.forEach(reservation -> reservation.onGranted.run());
    }

    /** Returns the memory, or stops waiting for it. */
    void releaseMemory() {
      setSize(0);
    }
  }

  private final long capacityBytes;
  private final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
  private long usedBytes;

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns what to reserve for a read of the change log, whose size is known only afterwards. */
  long getChangeReadBytes() {
    return Math.min(MAX_CHANGE_READ_BYTES, capacityBytes / 4);
  }

  /** Unless the result is granted at once, any thread later runs {@code onGranted}. */
  synchronized Reservation reserveMemory(long sizeBytes, Runnable onGranted) {
    Reservation reservation = new Reservation(sizeBytes, onGranted);
    if (!waiting.isEmpty() || !tryGrant(reservation)) {
      waiting.add(reservation);
    }
    return reservation;
  }

  private boolean tryGrant(Reservation reservation) {
    if (usedBytes > 0 && usedBytes + reservation.sizeBytes > capacityBytes) {
      return false;
    }
    usedBytes += reservation.sizeBytes;
    reservation.granted = true;
    return true;
  }
}
