package dev.tidemark.server.replica;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.base.HeapShare;
import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.commit.spool.Spool;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.ServerEnvironment;
import dev.tidemark.server.copy.CopyExports.ExportedState;
import dev.tidemark.server.copy.PeerBackedChangeLog;
import dev.tidemark.server.copy.RemoteRepairSource;
import dev.tidemark.server.copy.RepairResponder;
import dev.tidemark.server.copy.RepairingStore;
import dev.tidemark.server.copy.Scrubber;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.job.JobThrottle;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.server.state.NodeWorkers;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.NodeMirrorRebuilder;
import dev.tidemark.storage.segment.NodeMirroringStore;
import dev.tidemark.storage.segment.NodeMirrors;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.StoreSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The object store, the change log and the protocol core over one state directory. Thread-safe. */
public final class Replica implements AutoCloseable {

  /** Longer than a peer waits for the TID of the request. */
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(3);

  private final Resources resources = new Resources();
  private final SegmentObjectStore store;
  private final ObjectStore mirroredStore;
  private final RepairResponder repairResponder;
  private final ChangeLog changeLog;
  private final ServerCore core;
  private final JobThrottle jobThrottle;

  /** Opens the state at its checkpoint and starts the core. */
  public Replica(NodeResources node) throws IOException {
    ServerConfig config = node.config();
    StateDirectory state = node.directory().getState();
    try {
      DurableFiles.createDirectories(state.path());
      ReplicatedState checkpoint = state.readCheckpoint(config.get(Settings.DATABASE_ID));
      FormatGate formatGate = node.directory().getFormatGate();
      formatGate.enterLevel(checkpoint.getFormatLevel());
      // Opening the store discards its records after the manifest, which only the log can restore.
      node.directory().checkStandaloneLog(config, checkpoint);
      state.repairCheckpoint();
      store = resources.add(SegmentObjectStore.open(state.getObjectsDirectory()));
      NodeMirroringStore mirroringStore =
          node.directory().getClusterKind() == ClusterKind.STANDALONE
              ? openNodeMirror(node, checkpoint)
              : null;
      mirroredStore = mirroringStore == null ? store : mirroringStore;
      // The core refuses a change log that is missing and so ends before the checkpoint.
      changeLog = resources.add(FileChangeLog.open(state.getChangesDirectory(), 0));
      RepairingStore repairingStore =
          new RepairingStore(
              mirroredStore,
              resources.add(new RemoteRepairSource(node::createPeerConnections)),
              node::listPeers,
              () -> getCore().getCounters().damagedRecords.increment());
      NodeCachingStore nodeCache =
          new NodeCachingStore(
              repairingStore,
              HeapShare.NODE_CACHE.getBytes(),
              NodeWorkers.create(
                  createPool("nodes", NodeWorkers.THREAD_COUNT),
                  Runtime.getRuntime().availableProcessors()));
      ServerEnvironment environment =
          new ServerEnvironment(
              config.getSelf().id(),
              config.get(Settings.SUPERSEDED_SERVERS).servers(),
              nodeCache,
              new PeerBackedChangeLog(
                  changeLog,
                  resources.add(node.createPeerConnections(OUTCOME_TIMEOUT)),
                  node::listPeers),
              node.log(),
              nextCheckpoint -> {
                state.writeCheckpoint(nextCheckpoint);
                if (mirroringStore != null) {
                  mirroringStore.setCheckpointTid(nextCheckpoint.getLastCommitTid());
                }
              },
              node.diskSpace(),
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad,
              new Spool.Directory(Disk.SYSTEM, state.path()),
              node.connector(),
              node.commitScheduler(),
              createPool("load", config.get(Settings.LOAD_THREADS)),
              createPool("catch-up", config.get(Settings.CATCH_UP_THREADS)),
              createPool("maintenance", 2),
              node.clock(),
              new SecureRandom(),
              node.adminCommands(),
              node.failureHandler());
      core = new ServerCore(config.createServerSettings(), environment, checkpoint, formatGate);
      repairResponder = new RepairResponder(store, nodeCache, core::getState);
      resources.add(() -> core.close().join());
      core.setCommitGuard(
          new ReplayGuard(
              config.createServerSettings().heapBytes(),
              tid ->
                  node.fetchStatuses(node.listPeers(), OUTCOME_TIMEOUT).stream()
                      .anyMatch(peer -> peer.lastTid() > tid)));
      core.start();
      jobThrottle = new JobThrottle(core.getCounters(), System::nanoTime);
      resources
          .add(
              new Scrubber(
                  repairingStore,
                  core,
                  config.get(Settings.SCRUB_INTERVAL),
                  config.get(Settings.SCRUB_RATE)))
          .start();
    } catch (IOException | RuntimeException failure) {
      resources.close();
      throw failure;
    }
  }

  private NodeMirroringStore openNodeMirror(NodeResources node, ReplicatedState checkpoint) {
    StateDirectory state = node.directory().getState();
    long minFreeBytes = node.config().get(Settings.MIN_FREE_SPACE);
    BooleanSupplier hasFreeSpace = () -> node.diskSpace().get().freeBytes() > minFreeBytes;
    Path directory = state.getNodeMirrorDirectory();
    NodeMirroringStore mirroringStore =
        resources.add(
            NodeMirrors.openOrBuildMirror(
                store,
                directory,
                checkpoint.getLastCommitTid(),
                hasFreeSpace,
                () -> getCore().getCounters().damagedRecords.increment()));
    resources
        .add(new NodeMirrorRebuilder(store, mirroringStore, directory, hasFreeSpace))
        .startChecks();
    return mirroringStore;
  }

  public ObjectStore getStore() {
    return store;
  }

  /** Returns the store, whose loads use the node mirror if the server has one. */
  public ObjectStore getMirroredStore() {
    return mirroredStore;
  }

  public RepairResponder getRepairResponder() {
    return repairResponder;
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  public JobThrottle getJobThrottle() {
    return jobThrottle;
  }

  /**
   * Fills the new {@code export} with immutable files, and returns their checkpoint. That goes
   * first, so that the store and the change log are at least as new.
   */
  public ReplicatedState exportState(StateDirectory export) {
    ReplicatedState checkpoint =
        getCore().exportCheckpoint(() -> getStore().exportTo(export.getObjectsDirectory()));
    getChangeLog().exportTo(export.getChangesDirectory());
    export.writeCheckpoint(checkpoint);
    return checkpoint;
  }

  /** Takes a checkpoint for a store copy, and fills the new {@code changesDirectory}. */
  public ExportedState exportSnapshot(Path changesDirectory, long maxHistoryBytes) {
    // It keeps any later checkpoint from raising the horizon above that of the exported one.
    try (StoreSnapshot _ = store.openSnapshot(0, Long.MAX_VALUE, Long.MAX_VALUE)) {
      ReplicatedState checkpoint = core.takeCheckpoint();
      changeLog.exportTo(changesDirectory);
      return new ExportedState(
          checkpoint,
          store.openSnapshot(checkpoint.getHorizonTid(), checkpoint.getLastTid(), maxHistoryBytes));
    }
  }

  public ServerCore getCore() {
    return core;
  }

  /**
   * Closes the sessions, waits for running tasks and closes the files. The log must not be
   * applying.
   */
  @Override
  public void close() {
    resources.close();
  }

  /** The queue needs no bound of its own: each session bounds the tasks that it has outstanding. */
  private Executor createPool(String name, int threadCount) {
    ExecutorService pool =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name("tidemark-" + name + "-", 0).daemon().factory());
    return resources.add(pool);
  }
}
