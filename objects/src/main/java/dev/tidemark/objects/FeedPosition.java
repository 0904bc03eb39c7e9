package dev.tidemark.objects;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The TID after which a {@link ChangeFeed} continues. Unlike a bare TID it names its history, so
 * store it to resume later or elsewhere: any other history refuses it.
 *
 * @param epochId the epoch that contains {@code tid}, or null to treat that as a bare TID
 */
public record FeedPosition(long tid, @Nullable UUID epochId) {
  /** Returns {@code tid} as a position in the history of {@code snapshot}. */
  static FeedPosition locateTid(ReadTransaction snapshot, long tid) {
    return new FeedPosition(
        tid, tid > snapshot.getSnapshotTid() ? null : snapshot.findEpochId(tid).orElse(null));
  }

  /**
   * Begins a current snapshot.
   *
   * @throws HistoryDivergedException if its history lacks this position
   */
  ReadTransaction beginCheckedRead(TidemarkClient client) {
    if (epochId == null) {
      return client.beginRead();
    }
    if (tid > client.getLastTid()) {
      client.beginLatest().close();
    }
    ReadTransaction snapshot = client.beginRead();
    try {
      if (!equals(locateTid(snapshot, tid))) {
        throw createDivergedError();
      }
      return snapshot;
    } catch (RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  HistoryDivergedException createDivergedError() {
    return new HistoryDivergedException(
        ("The position at TID %s of epoch %s is not in this cluster's history. It is of another"
                + " database, or from before a restore or a recovery; rebuild what was derived from it")
            .formatted(tid, epochId));
  }
}
