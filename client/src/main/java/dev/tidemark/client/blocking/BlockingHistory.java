package dev.tidemark.client.blocking;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.EntryRevision;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectRevision;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.Generation;
import dev.tidemark.client.session.SnapshotPoint;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import dev.tidemark.tree.WrittenMap;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads history with the change log and with ordinary snapshots. */
final class BlockingHistory implements CommitHistory {
  private final BlockingClient client;
  private final ClientCore core;

  BlockingHistory(BlockingClient client, ClientCore core) {
    this.client = client;
    this.core = core;
  }

  /** Opens a snapshot whose loads do not enter the cache. */
  static ReadTransaction beginPastRead(ClientCore core, Generation generation, long tid) {
    ReadTransaction snapshot =
        new BlockingReadTransaction(
            core,
            core.openSnapshot(new SnapshotPoint(generation, tid)),
            new TransactionMonitor(Duration.ZERO));
    snapshot.setCacheAdmission(false);
    return snapshot;
  }

  @Override
  public long getHorizonTid() {
    return trimHistory(0);
  }

  @Override
  public long trimHistory(long horizonTid) {
    if (horizonTid != 0) {
      Futures.await(core.chooseSnapshotAtLeast(horizonTid));
    }
    return Futures.await(core.trimHistory(horizonTid));
  }

  @Override
  public Stream<CommitSummary> listCommits(long afterTid, long maxTid, CommitFilter filter) {
    SnapshotPoint point = Futures.await(core.chooseSnapshotAtLeast(maxTid));
    return new CommitReader(core, point.generation())
        .streamForward(afterTid, maxTid, filter)
        .map(BlockingHistory::summarizeCommit);
  }

  @Override
  public Stream<CommitSummary> listLatestCommits(CommitFilter filter) {
    return listLatestCommits(Futures.await(core.chooseLatestSnapshot()).tid(), filter);
  }

  @Override
  public Stream<CommitSummary> listLatestCommits(long maxTid, CommitFilter filter) {
    SnapshotPoint point = Futures.await(core.chooseSnapshotAtLeast(maxTid));
    return new CommitReader(core, point.generation())
        .streamBackward(maxTid, filter)
        .map(BlockingHistory::summarizeCommit);
  }

  @Override
  public Stream<ObjectRevision> listRevisions(long oid) {
    Limits.checkOid(oid);
    SnapshotPoint latest = Futures.await(core.chooseLatestSnapshot());
    return Stream.iterate(
            loadVersion(latest.generation(), oid, latest.tid()),
            Optional::isPresent,
            later -> findVersion(latest.generation(), oid, later.orElseThrow().startTid() - 1))
        .map(Optional::orElseThrow)
        .map(version -> new ObjectRevision(version, client.findCommit(version.startTid())));
  }

  @Override
  public Stream<EntryRevision> listRevisions(MapHandle map, byte[] key) {
    CommitFilter filter = CommitFilter.ALL.withKey(map.rootOid(), key);
    byte[] ownKey = key.clone();
    SnapshotPoint latest = Futures.await(core.chooseLatestSnapshot());
    return new CommitReader(core, latest.generation())
        .streamBackward(latest.tid(), filter)
        .map(commit -> readEntryRevision(latest.generation(), commit, map, ownKey))
        .takeWhile(Optional::isPresent)
        .flatMap(revisions -> revisions.orElseThrow().stream());
  }

  @Override
  public long findTidAt(Instant time) {
    SnapshotPoint latest = Futures.await(core.chooseLatestSnapshot());
    CommitReader reader = new CommitReader(core, latest.generation());
    return client.findEquivalentTid(new TimeSearch(reader, latest.tid(), time).findTid());
  }

  /** Returns nothing before the object's creation, and below the horizon. */
  private Optional<ObjectVersion> findVersion(Generation generation, long oid, long tid) {
    try {
      return loadVersion(generation, oid, tid);
    } catch (SnapshotTooOldException _) {
      generation.checkCurrent();
      return Optional.empty();
    }
  }

  /** Returns nothing before the object's creation. */
  private Optional<ObjectVersion> loadVersion(Generation generation, long oid, long tid) {
    try (ReadTransaction snapshot = beginPastRead(core, generation, tid)) {
      return Optional.of(snapshot.loadVersions(oid).getFirst())
          .filter(version -> version.startTid() > 0);
    }
  }

  /** Returns nothing below the horizon, and an empty list if {@code commit} left the key alone. */
  private Optional<List<EntryRevision>> readEntryRevision(
      Generation generation, LoggedCommit commit, MapHandle map, byte[] key) {
    WrittenMap.Scope scope =
        WriteSet.decode(commit, oid -> oid == map.rootOid()).maps().getFirst().scope();
    if (scope == WrittenMap.Scope.INDEX) {
      throw new IllegalArgumentException(
          "Map %s is part of an indexed collection, whose keys have no history. List the revisions of its members"
              .formatted(map.rootOid()));
    }
    try {
      TreeEntry entry =
          scope == WrittenMap.Scope.DELETED
              ? null
              : findEntry(generation, commit.getTid(), map, key);
      boolean isWritten =
          scope == WrittenMap.Scope.KEYS
              || !areEqual(
                  entry,
                  scope == WrittenMap.Scope.CREATED
                      ? null
                      : findEntry(generation, commit.getTid() - 1, map, key));
      return Optional.of(
          isWritten ? List.of(new EntryRevision(entry, describeCommit(commit))) : List.of());
    } catch (SnapshotTooOldException _) {
      generation.checkCurrent();
      return Optional.empty();
    }
  }

  private @Nullable TreeEntry findEntry(
      Generation generation, long tid, MapHandle map, byte[] key) {
    try (ReadTransaction snapshot = beginPastRead(core, generation, tid)) {
      return snapshot.openMap(map, NodeCache.NONE).findEntry(key);
    }
  }

  /** Compares two entries of one key. Null stands for an absent one. */
  static boolean areEqual(@Nullable TreeEntry first, @Nullable TreeEntry second) {
    if (first == null || second == null) {
      return first == null && second == null;
    }
    return Arrays.equals(first.value(), second.value())
        && Arrays.equals(first.referencedOids(), second.referencedOids());
  }

  private static CommitDetails describeCommit(LoggedCommit commit) {
    return CommitDetails.fromRecord(commit.getTid(), commit.record());
  }

  private static CommitSummary summarizeCommit(LoggedCommit commit) {
    WriteSet writeSet = WriteSet.decode(commit);
    return new CommitSummary(
        describeCommit(commit),
        writeSet.objectOids(),
        writeSet.maps().stream().mapToLong(WrittenMap::rootOid).toArray(),
        commit.record().getAddedReferences());
  }
}
