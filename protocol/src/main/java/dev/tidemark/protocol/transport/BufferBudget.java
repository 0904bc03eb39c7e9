package dev.tidemark.protocol.transport;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of the connections that one event loop, which owns it, has accepted. Above half
 * of the capacity, a connection whose socket is full takes no more replies. Above the capacity, all
 * connections shrink their buffers to their contents. If that frees too little, those that have
 * transferred nothing for the longest time are closed.
 *
 * <p>Large frames that are in transfer share a quarter of the capacity, and further ones wait, so
 * they do not evict each other. A stalled one delays no other, and may be evicted.
 */
final class BufferBudget {
  private static final long FRAME_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A connection. Neither method may update an account. */
  interface Holder {
    /** Frees unused buffer space, and returns the bytes that remain. */
    long trimBuffers();

    /** Closes the connection and frees its buffers at once. */
    void evictConnection();
  }

  /** The charge of one {@link Holder}. */
  final class Account {
    private final Holder holder;
    private long chargedBytes;
    private long lastTransferredBytes;
    private long unsentFrameBytes;
    private long frameProgressNanos;

    private Account(Holder holder) {
      this.holder = holder;
    }

    /**
     * Charges {@code heldBytes}. It may trim or evict any holder, this one included.
     *
     * @param transferredBytes a total that changes when the holder makes progress
     */
    void updateCharge(long heldBytes, long transferredBytes) {
      if (heldBytes == 0) {
        accounts.remove(this);
      } else if (chargedBytes == 0
          || (transferredBytes != lastTransferredBytes && isUnderPressure())) {
        accounts.addLast(this);
      }
      lastTransferredBytes = transferredBytes;
      setCharge(heldBytes);
      if (usedBytes > capacityBytes) {
        reclaimMemory();
      }
    }

    /** Notes the unsent bytes up to the end of the holder's last large frame. */
    void recordLargeFrameProgress(long unsentBytes, long nowNanos) {
      if (unsentBytes == 0) {
        largeFrameSenders.remove(this);
      } else if (unsentBytes != unsentFrameBytes) {
        largeFrameSenders.add(this);
        frameProgressNanos = nowNanos;
      }
      unsentFrameBytes = unsentBytes;
    }

    boolean canBufferLargeFrame(int frameBytes, long nowNanos) {
      largeFrameSenders.removeIf(
          sender -> nowNanos - sender.frameProgressNanos > FRAME_STALL_NANOS);
      long activeBytes = largeFrameSenders.stream().mapToLong(sender -> sender.chargedBytes).sum();
      return activeBytes == 0 || activeBytes + frameBytes <= capacityBytes / 4;
    }

    boolean isUnderPressure() {
      return usedBytes > capacityBytes / 2;
    }

    private void setCharge(long heldBytes) {
      // One frame may exceed the whole budget, and must still be sent.
      long bytes = Math.min(heldBytes, capacityBytes / 2);
      usedBytes += bytes - chargedBytes;
      chargedBytes = bytes;
    }
  }

  private final long capacityBytes;

  /** The accounts with a charge. The first has gone longest without progress. */
  private final SequencedSet<Account> accounts = new LinkedHashSet<>();

  private final Set<Account> largeFrameSenders = new HashSet<>();
  private long usedBytes;

  BufferBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Account openAccount(Holder holder) {
    return new Account(holder);
  }

  /** Frees an eighth of the capacity, so that the scan of all accounts is rare. */
  private void reclaimMemory() {
    accounts.forEach(account -> account.setCharge(account.holder.trimBuffers()));
    accounts.removeIf(account -> account.chargedBytes == 0);
    // Closing a connection that holds far less than the average would free nearly nothing.
    long minEvictedBytes = usedBytes / (2L * accounts.size() + 1);
    Iterator<Account> candidates = accounts.iterator();
    while (usedBytes > capacityBytes - capacityBytes / 8 && candidates.hasNext()) {
      Account account = candidates.next();
      if (account.chargedBytes >= minEvictedBytes) {
        candidates.remove();
        account.setCharge(0);
        account.holder.evictConnection();
      }
    }
  }
}
