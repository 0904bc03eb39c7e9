package dev.tidemark.protocol.transport;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the memory of the connections that one event loop, which owns it, has accepted. Above half
 * of the capacity, a connection whose socket is full takes no more replies. Above the capacity, all
 * connections shrink their buffers to their contents. If that frees too little, those that have
 * transferred nothing for the longest time are closed.
 */
final class BufferBudget {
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
