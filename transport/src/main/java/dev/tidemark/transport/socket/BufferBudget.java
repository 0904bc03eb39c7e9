package dev.tidemark.transport.socket;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the connections that one event loop, which owns it, has accepted. Above half
 * of the capacity, a connection whose socket is full takes no more replies. Above the capacity, all
 * connections shrink their buffers to their contents. If that frees too little, those that have
 * transferred nothing for the longest time are closed.
 *
 * <p>Connections that send the same array, on any event loop, are charged equal parts of it.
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
    private byte @Nullable [] sharedArray;
    private long exclusiveBytes;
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

    /** Sets the array that the holder refers to. The caller then calls {@link #updateCharge}. */
    @SuppressWarnings("ReferenceEquality") // Only the same instance shares memory.
    void setSharedArray(byte @Nullable [] array) {
      if (array == sharedArray) {
        return;
      }
      if (sharedArray != null) {
        sharedArrays.removeReference(sharedArray);
        sharingAccounts.remove(this);
      }
      sharedArray = array;
      if (array != null) {
        sharedArrays.addReference(array);
        // A stalled holder does not update its charge when the others release its array.
        sharingAccounts.forEach(account -> account.setCharge(account.exclusiveBytes));
        sharingAccounts.add(this);
      }
    }

    boolean isUnderPressure() {
      return usedBytes > capacityBytes / 2;
    }

    private void setCharge(long heldBytes) {
      exclusiveBytes = heldBytes;
      long sharedBytes = sharedArray == null ? 0 : sharedArrays.getBytesPerReference(sharedArray);
      // One frame may exceed the whole budget, and must still be sent.
      long bytes = Math.min(heldBytes + sharedBytes, capacityBytes / 2);
      usedBytes += bytes - chargedBytes;
      chargedBytes = bytes;
    }
  }

  private final long capacityBytes;
  private final SharedArrays sharedArrays;

  /** The accounts with a charge. The first has gone longest without progress. */
  private final SequencedSet<Account> accounts = new LinkedHashSet<>();

  private final Set<Account> sharingAccounts = new LinkedHashSet<>();
  private long usedBytes;

  BufferBudget(long capacityBytes, SharedArrays sharedArrays) {
    this.capacityBytes = capacityBytes;
    this.sharedArrays = sharedArrays;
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
        account.setSharedArray(null);
        account.setCharge(0);
        account.holder.evictConnection();
      }
    }
  }
}
