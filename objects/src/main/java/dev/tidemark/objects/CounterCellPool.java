package dev.tidemark.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.objects.PersistentCounter.Claim;
import dev.tidemark.objects.PersistentCounter.Directory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lends each running transaction a counter cell that nobody else writes. Thread-safe.
 *
 * <p>A client claims a cell in a small transaction of its own, and uses it for {@link
 * #CLAIM_MICROS}. After twice that time any client may claim it again, so the cells of stopped
 * processes are reused. Claims affect only progress: two writers of one cell would conflict.
 */
final class CounterCellPool {
  /** TIDs are microseconds, so they measure a claim's age without a clock. */
  static final long CLAIM_MICROS = Duration.ofMinutes(30).toNanos() / 1000;

  private static final int MAX_COUNTERS = 100_000;

  /**
   * A claimed cell.
   *
   * @param releasedTid at least the TID of the last commit that wrote the cell
   */
  record Lease(long counterOid, long cellOid, long claimedTid, long releasedTid, long generation) {}

  private final ObjectDatabase database;

  /** Each list is guarded by its own monitor. */
  private final Cache<Long, List<Lease>> idleLeases =
      Caffeine.newBuilder().maximumSize(MAX_COUNTERS).executor(Runnable::run).build();

  CounterCellPool(ObjectDatabase database) {
    this.database = database;
  }

  Lease acquire(long counterOid, long snapshotTid) {
    long generation = database.getClient().getCacheGeneration();
    List<Lease> leases = getIdleLeases(counterOid);
    synchronized (leases) {
      leases.removeIf(
          lease ->
              lease.generation() != generation || snapshotTid - lease.claimedTid() > CLAIM_MICROS);
      for (int index = 0; index < leases.size(); index++) {
        if (leases.get(index).releasedTid() <= snapshotTid) {
          return leases.remove(index);
        }
      }
    }
    try {
      return claimCell(counterOid, generation);
    } catch (CommitOutcomeUnknownException e) {
      // The caller would take this outcome for that of its own transaction. An unused claim is
      // harmless.
      throw new UnavailableException(
          "No cell of counter " + counterOid + " could be claimed; nothing was saved");
    }
  }

  void release(Lease lease) {
    List<Lease> leases = getIdleLeases(lease.counterOid());
    long releasedTid = database.getClient().getLastTid();
    synchronized (leases) {
      leases.add(
          new Lease(
              lease.counterOid(),
              lease.cellOid(),
              lease.claimedTid(),
              releasedTid,
              lease.generation()));
    }
  }

  private List<Lease> getIdleLeases(long counterOid) {
    return idleLeases.get(counterOid, _ -> new ArrayList<>());
  }

  private Lease claimCell(long counterOid, long generation) {
    Ref<Directory> reference = new Ref<>(counterOid);
    return database
        .getClient()
        .runIndependently(
            untyped -> {
              // A new cell is created by the first transaction that adds to it.
              ObjectTransaction transaction = database.wrap(untyped.allowDanglingReferences());
              long currentTid = transaction.getSnapshotTid();
              Directory directory = transaction.get(reference);
              List<Claim> claims = new ArrayList<>(directory.claims());
              // Claims are in the order made, so the first is the oldest.
              boolean expired =
                  !claims.isEmpty()
                      && currentTid - claims.getFirst().claimedTid() > 2 * CLAIM_MICROS;
              long cellOid =
                  expired
                      ? claims.removeFirst().cell().oid()
                      : transaction.unwrap().allocateOids(1);
              claims.add(new Claim(new Ref<>(cellOid), currentTid));
              transaction.set(reference, new Directory(directory.base(), claims));
              return new Lease(counterOid, cellOid, currentTid, 0, generation);
            });
  }
}
