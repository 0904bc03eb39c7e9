package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.run.RunStore;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StoredMapValidation} of a map of sorted runs (M9). It reads no entry: such a map is
 * uncached, so what the client read came from a server, at its snapshot.
 */
record StoredRunValidation(RunStore runs, long publishedTid, MapFootprint map, long snapshotTid)
    implements StoredMapValidation {

  /**
   * Returns whether only {@link #findNewerWrite} is left. It throws instead of waiting for the
   * disk.
   */
  boolean isVerifiedInMemory() {
    return runs.isKnownWritable(map.rootOid())
        && runs.readMaxNodeBytes(map.rootOid(), publishedTid, false) == map.write().maxNodeBytes();
  }

  @Override
  public void readRequiredNodes() {
    runs.readRequiredObjects(map.rootOid(), publishedTid, map.write());
  }

  /** Runs keep no TIDs, so this searches the commits after the snapshot. */
  @Override
  public @Nullable Conflict findNewerWrite(ChangeLog changeLog) {
    if (!map.hasRanges() && map.keyIds().length == 0) {
      return null;
    }
    AtomicLong conflictTid = new AtomicLong();
    boolean retained =
        changeLog.visitCommits(
            snapshotTid,
            publishedTid,
            commit -> {
              if (conflictsWith(new LoggedCommit(commit.invalidation(), commit.record()))) {
                conflictTid.set(commit.tid());
              }
              return conflictTid.get() == 0;
            });
    long tid = retained ? conflictTid.get() : publishedTid;
    return tid > snapshotTid ? StoredMapValidation.createConflict(map, tid, false) : null;
  }

  @Override
  public @Nullable Refused findWrongNodeBytes() {
    if (map.write().isReadOnly()) {
      return null;
    }
    int maxNodeBytes = runs.readMaxNodeBytes(map.rootOid(), publishedTid, true);
    return maxNodeBytes == map.write().maxNodeBytes()
        ? null
        : StoredMapValidation.createNodeBytesRefusal(map, maxNodeBytes);
  }

  @Override
  public @Nullable Conflict findCacheFault() {
    return null;
  }

  private boolean conflictsWith(LoggedCommit commit) {
    WriteSet writeSet = WriteSet.decode(commit, oid -> oid == map.rootOid());
    for (WrittenMap written : writeSet.maps()) {
      if (written.scope() != WrittenMap.Scope.KEYS || map.writesEveryKey()) {
        return true;
      }
      List<KeyOperations.Operation> keys =
          written.keys().stream()
              .map(
                  key ->
                      new KeyOperations.Operation(
                          KeyOperations.Kind.REMOVE, TreeEntry.ofKey(key.key())))
              .toList();
      if (map.write().checksKeyOf(KeyOperations.of(keys))
          || written.keys().stream()
              .anyMatch(key -> map.write().operations().hasKeyIn(KeyInterval.ofKey(key.key())))) {
        return true;
      }
    }
    // Until a handover has written the root, clients may have written any part directly.
    return writeSet.containsObject(map.rootOid());
  }
}
