package dev.tidemark.client.read;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.session.Call;
import dev.tidemark.client.session.Generation;
import dev.tidemark.client.session.KnownTids;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.Message.FindTid;
import dev.tidemark.protocol.Message.FoundTid;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a TID of an abandoned history. A cluster's ancestor may have gone on committing for any
 * length of time, so no range of TIDs identifies its commits. A cluster with ancestors therefore
 * accepts only the TIDs that it issued, and the value just below each, which names the state before
 * that commit (journal/cluster-identity.md).
 */
public final class TidCheck {
  private TidCheck() {}

  /** Returns {@code point}, whose TID is at least {@code tid}, if its history has {@code tid}. */
  public static CompletableFuture<SnapshotPoint> checkTid(
      Session session, SnapshotPoint point, long tid) {
    return findEquivalentTid(session, point, tid)
        .thenApply(
            equivalentTid -> {
              if (equivalentTid != tid) {
                throw new HistoryDivergedException(
                    ("TID %s was not issued by %s. It belongs to a history that a restore or a"
                            + " forced recovery has abandoned; rebuild what was derived from it."
                            + " If it was computed from a time, pass it through findEquivalentTid")
                        .formatted(tid, point.generation().getCluster().formatName()));
              }
              return point;
            });
  }

  /** Returns an accepted TID that selects the same snapshot as {@code tid <= point.tid()}. */
  public static CompletableFuture<Long> findEquivalentTid(
      Session session, SnapshotPoint point, long tid) {
    Generation generation = point.generation();
    KnownTids knownTids = generation.getKnownTids();
    if (knownTids == null || tid == 0 || tid == point.tid() || knownTids.containsTid(tid)) {
      return CompletableFuture.completedFuture(tid);
    }
    return session
        .submit(new Call<>(session, new FindTid(tid), FoundTid.class, generation))
        .thenApply(
            found -> {
              long equivalentTid = Math.max(tid, found.tid() - 1);
              knownTids.addTid(equivalentTid);
              return equivalentTid;
            });
  }

  /** Returns whether a commit or an epoch of the history of {@code point} has exactly this TID. */
  public static CompletableFuture<Boolean> containsTid(
      Session session, SnapshotPoint point, long tid) {
    return tid >= point.tid()
        ? CompletableFuture.completedFuture(tid == point.tid())
        : session
            .submit(new Call<>(session, new FindTid(tid), FoundTid.class, point.generation()))
            .thenApply(found -> found.tid() == tid);
  }
}
