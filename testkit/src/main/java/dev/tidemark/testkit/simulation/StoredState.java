package dev.tidemark.testkit.simulation;

import dev.tidemark.server.copy.SourceStallDetector;
import dev.tidemark.server.directory.CopyDirectories;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.server.state.CheckpointCodec;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.segment.NodeMirroringStore;
import dev.tidemark.storage.segment.NodeMirrors;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.storage.segment.SegmentSettings;
import dev.tidemark.storage.segment.StoreEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a server stores apart from its log: the real object store, change log and checkpoint, on a
 * disk of their own. The first use opens them, and the end of the run closes them.
 */
final class StoredState {
  private static final Path STATE_PATH = Path.of("/state");
  private static final Path COPY_PATH = Path.of("/copy");
  private static final Path EXPORT_PATH = Path.of("/export");

  /** The finest summaries span 65 ms. */
  private static final FileChangeLog.Sizes CHANGE_LOG_SIZES =
      new FileChangeLog.Sizes(2048, 16, 1024);

  private interface DiskAction<T> {
    T run() throws IOException;
  }

  final SourceStallDetector stallDetector = new SourceStallDetector();
  private final Simulator simulator;
  private final MemoryDisk disk;
  private final StateDirectory directory;
  private @Nullable SegmentObjectStore store;
  private @Nullable ChangeLog changeLog;

  private StoredState(Simulator simulator, MemoryDisk disk) {
    this.simulator = simulator;
    this.disk = disk;
    this.directory = new StateDirectory(disk, STATE_PATH);
  }

  static StoredState createEmpty(Simulator simulator, UUID databaseId) {
    return new StoredState(simulator, new MemoryDisk(simulator.random.nextLong()))
        .createFirstState(ReplicatedState.createEmpty(databaseId));
  }

  /** Returns the first state of a new cluster, with this one's synced store. */
  StoredState createFirstState(ReplicatedState state) {
    StoredState first = createCopy();
    return runUnchecked(
        () -> {
          first.disk.createDirectories(STATE_PATH);
          first.disk.deleteTree(COPY_PATH);
          first.disk.deleteTree(directory.getChangesDirectory());
          FileChangeLog.open(
                  first.disk, directory.getChangesDirectory(), state.getLastTid(), CHANGE_LOG_SIZES)
              .close();
          first.writeCheckpoint(state);
          return first;
        });
  }

  SegmentObjectStore getStore() {
    if (store == null) {
      store = openStore(directory.getObjectsDirectory());
    }
    return store;
  }

  SegmentObjectStore openStore(Path path) {
    SeededRandom random = simulator.random;
    SegmentSettings settings =
        new SegmentSettings(
            0.4,
            random.choose(2048, 65_536),
            4096,
            random.choose(256, 2048),
            Duration.ofMillis(random.choose(0, 1000)),
            Duration.ofMillis(random.choose(500, 600_000)));
    SegmentObjectStore opened =
        SegmentObjectStore.open(
            StoreEnvironment.createDeterministic(disk, simulator::getNanos), path, settings);
    simulator.closeAtEnd(opened::close);
    return opened;
  }

  CopyDirectories getCopyDirectories() {
    return new CopyDirectories(disk, COPY_PATH, STATE_PATH);
  }

  ChangeLog getChangeLog() {
    if (changeLog == null) {
      changeLog = FileChangeLog.open(disk, directory.getChangesDirectory(), 0, CHANGE_LOG_SIZES);
    }
    return changeLog;
  }

  /** Opens the node mirror of a standalone server. */
  NodeMirroringStore openMirror() {
    NodeMirroringStore mirror =
        NodeMirrors.openOrBuildMirror(
            getStore(),
            directory.getNodeMirrorDirectory(),
            readCheckpoint().getLastCommitTid(),
            () -> true,
            () -> simulator.count(Coverage.REPAIRED_FROM_MIRROR));
    simulator.closeAtEnd(mirror::close);
    return mirror;
  }

  ReplicatedState readCheckpoint() {
    return runUnchecked(
        () -> CheckpointCodec.decode(MirroredFiles.readFile(disk, directory.getCheckpointFile())));
  }

  void writeCheckpoint(ReplicatedState state) {
    directory.writeCheckpoint(state);
  }

  /** Does one step of the store's threads. A random sync puts the files ahead of the checkpoint. */
  void runBackgroundStep() {
    simulator.count(Coverage.STORE_MAINTENANCE, getStore().runBackgroundStep() ? 1 : 0);
    if (simulator.random.isHit(0.05)) {
      getStore().sync();
    }
    if (simulator.random.isHit(0.05)) {
      getChangeLog().sync();
    }
  }

  /** Stops the disk in one of its next writes. The files must be open. */
  void haltSoon() {
    disk.haltAfter(simulator.random.nextInt(60));
  }

  /** Syncs first, so that the newest records are in the files. */
  void damageRuns() {
    getStore().sync();
    var _ =
        runUnchecked(
            () -> {
              RunObjects.damageRecords(disk, directory.getObjectsDirectory(), simulator.random);
              return this;
            });
  }

  /** Like {@link #damageRuns}, for the objects that have a body. */
  void damageBodies() {
    getStore().sync();
    var _ =
        runUnchecked(
            () -> {
              simulator.bodies.damageRecords(disk, directory.getObjectsDirectory(), simulator);
              return this;
            });
  }

  /** Fails one of the next syncs. The files must be open. */
  void failSyncSoon() {
    disk.failSyncAfter(simulator.random.nextInt(15));
  }

  /** Returns the files after a crash. A preempted task of the dead process keeps these. */
  StoredState createCrashed(boolean powerLoss) {
    StoredState crashed = new StoredState(simulator, disk.forkDisk());
    if (powerLoss) {
      crashed.disk.losePower();
    }
    if (crashed.getStore().getLastTid() < getStore().getLastTid()) {
      simulator.count(Coverage.LOST_UNSYNCED_COMMIT);
    }
    return crashed;
  }

  /** Returns a snapshot of the disk. */
  StoredState createCopy() {
    MemoryDisk copy = new MemoryDisk(simulator.random.nextLong());
    copy.restoreImage(disk.takeImage());
    return new StoredState(simulator, copy);
  }

  /** Returns the files of the change log by their names. Throws if this disk fails. */
  Map<Path, byte[]> exportChangeLog() {
    return runUnchecked(
        () -> {
          disk.deleteTree(EXPORT_PATH);
          getChangeLog().exportTo(EXPORT_PATH);
          Map<Path, byte[]> files = new TreeMap<>();
          for (Path file : disk.listFiles(EXPORT_PATH)) {
            files.put(EXPORT_PATH.relativize(file), disk.readFile(file));
          }
          disk.deleteTree(EXPORT_PATH);
          return files;
        });
  }

  /** Returns the state that results from installing the incoming store, which is complete. */
  StoredState installCopy(ReplicatedState checkpoint, Map<Path, byte[]> changeFiles) {
    StoredState installed = createCopy();
    CopyDirectories directories = installed.getCopyDirectories();
    Path changes = directories.getIncoming().getChangesDirectory();
    return runUnchecked(
        () -> {
          installed.disk.createDirectories(changes);
          for (Map.Entry<Path, byte[]> file : changeFiles.entrySet()) {
            installed.disk.replaceFile(changes.resolve(file.getKey()), file.getValue());
          }
          directories.getIncoming().writeCheckpoint(checkpoint);
          directories.markComplete();
          directories.finishInstallation();
          return installed;
        });
  }

  private static <T> T runUnchecked(DiskAction<T> action) {
    try {
      return action.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
