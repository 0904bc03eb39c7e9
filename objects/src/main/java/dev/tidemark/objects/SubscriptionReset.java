package dev.tidemark.objects;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.objects.StoredSubscription.Position;
import java.util.Optional;
import java.util.Set;

/**
 * Moves a subscription to the snapshot of a scan. A handler that ran during the scan may have
 * overwritten the scan's values with older ones, so the position does not pass the changes that
 * correct those. The record alone decides that, whether its owner still runs, has closed or has
 * died.
 */
final class SubscriptionReset {
  /**
   * The record at the scan's snapshot.
   *
   * @param minHandledTid no handler call after that snapshot has an earlier snapshot than this
   * @param generation negative if it is unknown
   */
  private record ScanState(long minHandledTid, long generation) {}

  private SubscriptionReset() {}

  static StoredSubscription resetRecord(
      ObjectTransaction transaction, Ref<StoredSubscription> reference, FeedPosition position) {
    FeedPosition located = FeedPosition.locateTid(transaction.unwrap(), position.tid());
    if (position.epochId() != null && !position.equals(located)) {
      throw position.createDivergedError();
    }
    if (position.tid() > transaction.getSnapshotTid()) {
      throw new IllegalArgumentException(
          "position has the TID %s, above the last one, %s"
              .formatted(position.tid(), transaction.getSnapshotTid()));
    }
    StoredSubscription stored = transaction.get(reference);
    ScanState scan = readScanState(transaction.database, reference, position.tid());
    long limitTid = Math.max(stored.position().tid(), scan.minHandledTid());
    if (limitTid < position.tid() && canContinueAfter(transaction, stored, limitTid)) {
      located = FeedPosition.locateTid(transaction.unwrap(), limitTid);
    }
    return stored.moveTo(
        Position.fromFeed(located),
        transaction.unwrap().getClusterId(),
        // The scan has corrected the objects that were listed before it.
        stored.generation() == scan.generation() ? Set.of() : stored.repeatOids());
  }

  private static ScanState readScanState(
      ObjectDatabase database, Ref<StoredSubscription> reference, long scanTid) {
    Optional<StoredSubscription> found;
    try (ObjectSnapshot snapshot = database.beginAt(scanTid)) {
      found = snapshot.find(reference);
    } catch (SnapshotTooOldException | HistoryDivergedException _) {
      return new ScanState(0, -1);
    }
    return found
        .map(
            stored ->
                new ScanState(
                    stored.ownerId() == null ? scanTid : stored.ownerStartTid(),
                    stored.generation()))
        .orElse(new ScanState(scanTid, -1));
  }

  /** A subscription whose position has expired or diverged calls no handler. */
  private static boolean canContinueAfter(
      ObjectSnapshot snapshot, StoredSubscription stored, long tid) {
    try {
      stored.checkCluster(snapshot);
      var _ = snapshot.database.getClient().changesSince(tid).findFirst();
      return true;
    } catch (SnapshotTooOldException | HistoryDivergedException _) {
      return false;
    }
  }
}
