package dev.tidemark.protocol.stream;

import dev.tidemark.base.HeapShare;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The heap that a server holds for the remote ends of its connections. Nobody waits for it.
 * Thread-safe.
 *
 * <p>What the server can refuse is reserved first, within two thirds of the capacity. Unsent
 * replies and partial frames are charged to an {@link Account} when they remain after a read or a
 * write. Above a third, memory {@linkplain #isScarce is scarce}, and connections produce only what
 * they can send at once. So only remote ends that stop or misbehave can exceed the capacity, and
 * the accounts that have held the most for the longest are then reclaimed.
 */
public final class WindowPool {
  /** Accounts are charged in whole units, so that a small open request takes no lock. */
  private static final long UNIT_BYTES = 1024;

  private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 2;

  /** The charge of one connection. Only that connection's scheduler calls it. */
  public final class Account {
    private final Runnable onReclaim;
    private volatile long chargedBytes;
    private volatile long progressVersion;
    private long lastProgress;

    /** Guarded by the pool. */
    private boolean reclaiming;

    private Account(Runnable onReclaim) {
      this.onReclaim = onReclaim;
    }

    /** {@code progress} is a total that changes when the remote end takes or completes data. */
    public void setCharge(long heldBytes, long progress) {
      if (progress != lastProgress || chargedBytes == 0) {
        lastProgress = progress;
        progressVersion = version;
      }
      long bytes = heldBytes / UNIT_BYTES * UNIT_BYTES;
      if (bytes != chargedBytes) {
        updateAccount(this, bytes).forEach(account -> account.onReclaim.run());
      }
    }

    public long getChargedBytes() {
      return chargedBytes;
    }

    /** Follows the {@link #setCharge} with which the holder has answered a reclaim. */
    public void endReclaim() {
      synchronized (WindowPool.this) {
        reclaimingBytes -= reclaiming ? chargedBytes : 0;
        reclaiming = false;
      }
    }
  }

  private record Candidate(Account account, double score) {}

  private final long capacityBytes;
  private final Set<Account> chargedAccounts = new LinkedHashSet<>();
  private volatile long usedBytes;

  /** Counts the changes of charges. It measures how long an account has made no progress. */
  private volatile long version;

  private long reclaimingBytes;
  private long peakBytes;

  public WindowPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Creates the pool of a server with {@code heapBytes}. Disk reads get the rest of the share. */
  public static WindowPool createForHeap(long heapBytes) {
    return new WindowPool(HeapShare.WINDOWS.getBytes(heapBytes) / 4 * 3);
  }

  /** Creates the pool of a connection that this end has opened. */
  public static WindowPool createUnlimited() {
    return new WindowPool(UNLIMITED_BYTES);
  }

  /**
   * Opens an account. Any thread may run {@code onReclaim}, which must not block. The holder then
   * frees most of its charge, and calls {@link Account#endReclaim}.
   */
  public Account openAccount(Runnable onReclaim) {
    return new Account(onReclaim);
  }

  /** Returns whether {@code byteCount} is now reserved, until {@link #releaseBytes}. */
  public synchronized boolean tryReserveBytes(long byteCount) {
    if (usedBytes + byteCount > capacityBytes / 3 * 2) {
      return false;
    }
    addUsedBytes(byteCount);
    return true;
  }

  public synchronized void releaseBytes(long byteCount) {
    addUsedBytes(-byteCount);
  }

  public boolean isLimited() {
    return capacityBytes != UNLIMITED_BYTES;
  }

  public boolean isScarce() {
    return getSpareBytes() < 0;
  }

  /** Returns whether connections should keep no unused buffer space. */
  public boolean needsTrimming() {
    return usedBytes > capacityBytes / 6;
  }

  /**
   * Returns how much one connection may read at once, for small or for large replies. They are
   * charged only when they are complete, and must not fill the pool by themselves.
   */
  public long getMaxReadBytes() {
    return capacityBytes / 4;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the highest use so far, without the accounts that were being reclaimed. */
  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  /** Returns what may be added before memory is scarce. */
  long getSpareBytes() {
    return capacityBytes / 3 - usedBytes;
  }

  /** Returns the accounts to reclaim. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  private synchronized List<Account> updateAccount(Account account, long bytes) {
    long addedBytes = bytes - account.chargedBytes;
    version++;
    account.chargedBytes = bytes;
    reclaimingBytes += account.reclaiming ? addedBytes : 0;
    if (bytes == 0) {
      chargedAccounts.remove(account);
    } else {
      chargedAccounts.add(account);
    }
    List<Account> victims =
        usedBytes + addedBytes - reclaimingBytes > capacityBytes
            ? selectVictims(usedBytes + addedBytes)
            : List.of();
    addUsedBytes(addedBytes);
    return victims;
  }

  /** Frees an eighth of the capacity, so that the scan of all accounts is rare. */
  private List<Account> selectVictims(long totalBytes) {
    List<Candidate> candidates = new ArrayList<>();
    for (Account account : chargedAccounts) {
      if (!account.reclaiming) {
        double age = 1.0 + version - account.progressVersion;
        candidates.add(new Candidate(account, age * account.chargedBytes));
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::score).reversed());
    List<Account> victims = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (totalBytes - reclaimingBytes > capacityBytes / 8 * 7) {
        candidate.account().reclaiming = true;
        reclaimingBytes += candidate.account().chargedBytes;
        victims.add(candidate.account());
      }
    }
    return victims;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  private void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
    peakBytes = Math.max(peakBytes, usedBytes - reclaimingBytes);
  }
}
