package dev.tidemark.server.directory;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Tids;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.state.CommitEvaluator;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.MapEvaluator;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.SalvagingEvaluator;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.storage.ChangeAppender;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreFiles;
import dev.tidemark.storage.run.EnvelopeBuffer;
import dev.tidemark.storage.run.EnvelopeBuffer.Overflow;
import dev.tidemark.storage.segment.NodeMirroringStore;
import dev.tidemark.storage.segment.NodeMirrors;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreVerifier;
import dev.tidemark.tree.MalformedTreeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the first state of a new cluster from a stopped server's files. It replays the log into a
 * copy of the store, so the source keeps everything, also what the new cluster does not use.
 */
public final class SuccessorState {
  private static final Logger LOGGER = LoggerFactory.getLogger(SuccessorState.class);
  private static final int OID_PAGE_COUNT = 65_536;

  private SuccessorState() {}

  /**
   * Fills {@code target} with every commit in the store of {@code source} or the intact part of its
   * {@code log}, and returns the last TID of the old history in it.
   *
   * @param dataLossAccepted whether the replay drops the writes into a damaged node of a map,
   *     rather than fails
   */
  public static long build(
      ServerConfig config,
      DataDirectory source,
      OfflineLog log,
      StateDirectory target,
      boolean dataLossAccepted)
      throws IOException {
    ReplicatedState checkpoint = source.getState().readCheckpoint(config.get(Settings.DATABASE_ID));
    FileTrees.deleteTree(target.path());
    if (Files.exists(source.getState().getObjectsDirectory())) {
      copyStore(source.getState().getObjectsDirectory(), target.getObjectsDirectory());
    }
    if (Files.isDirectory(source.getState().getNodeMirrorDirectory())) {
      copyStore(source.getState().getNodeMirrorDirectory(), target.getNodeMirrorDirectory());
    }
    ReplicatedState state;
    DataEnd end;
    try (SegmentObjectStore store = SegmentObjectStore.open(target.getObjectsDirectory())) {
      try (NodeMirroringStore mirroringStore =
          NodeMirrors.openMirror(
              store, target.getNodeMirrorDirectory(), checkpoint.getLastCommitTid())) {
        state =
            replayLog(
                checkpoint,
                log,
                mirroringStore,
                new EnvelopeBuffer.Overflow(
                    Disk.SYSTEM,
                    target.path(),
                    MapEvaluator.computeBufferedBytes(Runtime.getRuntime().maxMemory())),
                dataLossAccepted);
        mirroringStore.repairNodes();
      }
      // A standalone successor builds its own mirror at its first start.
      FileTrees.deleteTree(target.getNodeMirrorDirectory());
      if (state.getLastTid() < store.getLastTid()) {
        checkLogNeedsNoCheckpoint(source, log, store.getLastTid());
      }
      store.sync();
      // The store may hold commits whose entries the log has lost, with OIDs that those issued.
      long lastTid = Math.max(state.getLastTid(), store.getLastTid());
      long nextOid = findEndOid(store, state.getNextOid());
      Instant time = Collections.min(List.of(Instant.now(), Tids.toInstant(lastTid)));
      end = new DataEnd(lastTid, store.getLastTid(), lastTid, nextOid, time);
    }
    if (end.lastSharedTid() == 0) {
      throw new CommandException(
          ExitCode.USAGE,
          source.getPath()
              + " holds no data; use another server, 'tidemark restore' or 'tidemark init'");
    }
    reportDamagedObjects(target);
    target.startNewCluster(state, end);
    return end.lastSharedTid();
  }

  /** Only the checkpoint has the next OID and the fences that the entries of a purged log need. */
  private static void checkLogNeedsNoCheckpoint(
      DataDirectory source, OfflineLog log, long storedTid) throws IOException {
    if (!source.getState().hasCheckpoint() && log.hasEntriesAfterGap()) {
      throw new CommandException(
          ExitCode.CORRUPTION,
          ("%s and its mirror are missing, so the log cannot be replayed; nothing was changed. Put"
                  + " one of them back, or use another server or 'tidemark restore'. To drop all"
                  + " commits after TID %s instead, move %s aside and repeat this command")
              .formatted(
                  source.getState().getCheckpointFile(), storedTid, source.getLogDirectory()));
    }
  }

  /**
   * Returns the lowest OID from {@code firstOid} on above which only reserved OIDs have objects.
   */
  private static long findEndOid(ObjectStore store, long firstOid) {
    long endOid = firstOid;
    while (true) {
      long[] oids = store.listOids(endOid, GarbageOptions.FIRST_RETIRED_SET_OID, OID_PAGE_COUNT);
      if (oids.length == 0) {
        return endOid;
      }
      endOid = oids[oids.length - 1] + 1;
    }
  }

  private static void copyStore(Path source, Path target) throws IOException {
    DurableFiles.createDirectories(target);
    for (Path file : FileTrees.listFiles(source)) {
      StoreFiles.copyZeroFilled(Disk.SYSTEM, file, target.resolve(file.getFileName()));
    }
    DurableFiles.syncDirectory(target);
  }

  /** Damaged records are no reason to refuse, since this may be the last copy of the others. */
  private static void reportDamagedObjects(StateDirectory state) throws IOException {
    long[] oids = StoreVerifier.inspectStore(state.getObjectsDirectory(), () -> {}).damagedOids();
    if (oids.length > 0) {
      LOGGER.warn(
          "{} objects are damaged in the new cluster, the first with OID {}; 'tidemark verify' lists them",
          oids.length,
          oids[0]);
    }
  }

  private static ReplicatedState replayLog(
      ReplicatedState checkpoint,
      OfflineLog log,
      ObjectStore store,
      Overflow overflow,
      boolean dataLossAccepted)
      throws IOException {
    try {
      return applyEntries(
          checkpoint, log, store, new MapEvaluator(new NodeCachingStore(store), overflow));
    } catch (DamagedRecordException | MalformedTreeException damage) {
      if (!dataLossAccepted) {
        throw damage;
      }
      return salvageLog(checkpoint, log, store, overflow);
    }
  }

  /** The first pass stores nothing, and only finds the OIDs that clients were given. */
  private static ReplicatedState salvageLog(
      ReplicatedState checkpoint, OfflineLog log, ObjectStore store, Overflow overflow)
      throws IOException {
    ObjectStore storeAheadOfLog =
        new ForwardingObjectStore(store) {
          @Override
          public long getLastTid() {
            return Long.MAX_VALUE;
          }

          @Override
          public void replayStoredCommit(ChangeSet changes) {}
        };
    ReplicatedState stateWithoutNodes =
        applyEntries(
            checkpoint, log, storeAheadOfLog, new SalvagingEvaluator(storeAheadOfLog, 0, overflow));
    long firstNodeOid =
        findEndOid(store, SalvagingEvaluator.computeFirstNodeOid(stateWithoutNodes));
    return applyEntries(
        checkpoint, log, store, new SalvagingEvaluator(store, firstNodeOid, overflow));
  }

  private static ReplicatedState applyEntries(
      ReplicatedState checkpoint, OfflineLog log, ObjectStore store, CommitEvaluator evaluator)
      throws IOException {

    StateMachine machine =
        new StateMachine(
            checkpoint,
            store,
            new DiscardedChanges(),
            evaluator,
            FormatGate.UNMARKED,
            ServerSettings.DEFAULTS.changeTailBytes(),
            new ServerCounters(),
            (_, _) -> {});
    log.replayCommands(machine::apply);
    return machine.getState();
  }

  /**
   * A new cluster starts a new change log. This one is ahead of every commit, and so takes none.
   */
  private static final class DiscardedChanges implements ChangeAppender {
    @Override
    public long getLastTid() {
      return Long.MAX_VALUE;
    }

    @Override
    public void append(
        long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record) {}
  }
}
