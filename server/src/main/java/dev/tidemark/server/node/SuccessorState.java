package dev.tidemark.server.node;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Tids;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.ServerCounters;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.MapEvaluator;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.StateMachine;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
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
   * @param dataLossAccepted whether the replay ends, rather than fails, at a commit that changes a
   *     damaged node of a map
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
      ClusterDirectory.copyTree(
          source.getState().getObjectsDirectory(), target.getObjectsDirectory());
    }
    ReplicatedState state;
    DataEnd end;
    try (ObjectStore store = SegmentObjectStore.open(target.getObjectsDirectory())) {
      state = replayLog(config, checkpoint, log, store, target, dataLossAccepted);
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
    target.startNewCluster(state, end);
    return end.lastSharedTid();
  }

  /** Returns the lowest OID from {@code firstOid} on above which {@code store} has no object. */
  private static long findEndOid(ObjectStore store, long firstOid) {
    long endOid = firstOid;
    while (true) {
      long[] oids = store.listOids(endOid, Limits.MAX_OID, OID_PAGE_COUNT);
      if (oids.length == 0) {
        return endOid;
      }
      endOid = oids[oids.length - 1] + 1;
    }
  }

  private static ReplicatedState replayLog(
      ServerConfig config,
      ReplicatedState checkpoint,
      OfflineLog log,
      ObjectStore store,
      StateDirectory target,
      boolean dataLossAccepted)
      throws IOException {
    // A new cluster starts a new change log, so this one only serves the replay.
    try (ChangeLog changeLog =
        FileChangeLog.open(target.getChangesDirectory(), checkpoint.getLastTid())) {
      StateMachine machine =
          new StateMachine(
              checkpoint,
              store,
              changeLog,
              new MapEvaluator(new NodeCachingStore(store)),
              config.createServerSettings().changeTailBytes(),
              new ServerCounters(),
              (_, _) -> {});
      try {
        log.replayCommands(machine::apply);
      } catch (DamagedRecordException damage) {
        if (!dataLossAccepted) {
          throw damage;
        }
        LOGGER.warn(
            "The commits after TID {} are dropped, because the replay needs a damaged node of a map: {}. Replace that map before it is written again",
            Math.max(machine.getState().getLastTid(), store.getLastTid()),
            damage.getMessage());
      }
      return machine.getState();
    } finally {
      FileTrees.deleteTree(target.getChangesDirectory());
    }
  }
}
