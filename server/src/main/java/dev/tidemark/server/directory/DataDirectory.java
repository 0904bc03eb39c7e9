package dev.tidemark.server.directory;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.MemberRemovedException;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.context.DiskSpace;
import dev.tidemark.server.state.FormatGate;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.segment.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One server's files, locked while this object is open.
 *
 * <pre>
 * identity.toml   format level, database, member and cluster kind; see {@link DirectoryIdentity}
 * bootstrap       exists from init until a founding member's first start
 * log/            the replicated log
 * state/          objects/, changes/ and checkpoint; a store copy replaces it as a whole
 * copy/           store copies in progress
 * damaged/        states that failed to open, until this server is current again
 * recovered/      the log, state and configuration that each 'member recover' replaced
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {
  private static final String BOOTSTRAP_FILE = "bootstrap";
  private static final String LOG_DIRECTORY = "log";

  /** What a new filesystem or an interrupted first start leaves in an otherwise empty directory. */
  private static final Set<String> IGNORED_NAMES =
      Set.of(
          "lost+found",
          DirectoryIdentity.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          ExternalDataDirectory.RESERVATION_FILE,
          ExternalDataDirectory.RESERVATION_FILE + DurableFiles.TEMPORARY_SUFFIX);

  private final Path path;
  private final DirectoryLock lock;
  private final FormatGate formatGate;

  private volatile DirectoryIdentity identity;

  private DataDirectory(
      Path path, DirectoryLock lock, DirectoryIdentity identity, int maxFormatLevel) {
    this.formatGate = new FormatGate(maxFormatLevel, this::recordFormatLevel);
    this.path = path;
    this.lock = lock;
    this.identity = identity;
  }

  /** Creates the directory of a founding member, whose first start may create the cluster. */
  static void createForBootstrap(ServerConfig config) throws IOException {
    PrivateFiles.createDirectory(config.getDataDirectory());
    PrivateFiles.writeText(config.getDataDirectory().resolve(BOOTSTRAP_FILE), "");
    DirectoryIdentity.create(config, ClusterKind.forFoundingMembers(config.getMembers()))
        .writeTo(config.getDataDirectory());
  }

  /**
   * Locks the directory and checks that it belongs to {@code config}. An empty directory, such as a
   * replaced disk, is accepted only if there are other members from which to fill it. A directory
   * of an earlier release is upgraded, so that release refuses it from then on.
   */
  public static DataDirectory open(ServerConfig config) throws IOException {
    return open(config, FormatLevels.MAX);
  }

  public static DataDirectory open(ServerConfig config, int maxFormatLevel) throws IOException {
    DataDirectory directory = lockDirectory(config, maxFormatLevel);
    try {
      directory.identity.checkNotRetired(directory.path);
      Disk.SYSTEM.checkDirectIo(directory.path.resolve(DirectoryIdentity.FILE_NAME));
      directory.evictResumedFiles();
      directory.upgradeIdentity(config);
      directory.checkHasInitialState();
      directory.getFormatGate().enterLevel(FormatLevels.MIN);
      return directory;
    } catch (IOException | RuntimeException failure) {
      directory.close();
      throw failure;
    }
  }

  /** Like {@link #open}, but upgrades nothing, and accepts a directory that may not be served. */
  public static DataDirectory openForRecovery(ServerConfig config) throws IOException {
    return lockDirectory(config, FormatLevels.MAX);
  }

  private static DataDirectory lockDirectory(ServerConfig config, int maxFormatLevel)
      throws IOException {
    Path path = config.getDataDirectory();
    if (!Files.isDirectory(path)) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory "
              + path
              + " does not exist. Check the path, or create it empty to copy the data from the other members");
    }
    DirectoryLock lock = DirectoryLock.acquire(path);
    try {
      DirectoryIdentity identity = loadIdentity(config, maxFormatLevel);
      PrivateFiles.createDirectory(path);
      return new DataDirectory(path, lock, identity, maxFormatLevel);
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  /** A damaged file may have recorded a retirement, so its directory counts as retired. */
  private static DirectoryIdentity loadIdentity(ServerConfig config, int maxFormatLevel)
      throws IOException {
    Path path = config.getDataDirectory();
    try {
      if (!DirectoryIdentity.existsIn(path)) {
        checkCanJoin(config);
        DirectoryIdentity.create(config, ClusterKind.REPLICATED).writeTo(path);
      }
      return DirectoryIdentity.read(config, maxFormatLevel);
    } catch (CommandException | UncheckedIOException failure) {
      if (!matchesCheckpointAndLog(config)) {
        throw failure;
      }
      return DirectoryIdentity.create(config, null)
          .withRetirement(
              "its %s is missing or damaged (%s). Put an intact copy back. Without one, a standalone server needs 'tidemark member recover', and any other an empty data directory"
                  .formatted(DirectoryIdentity.FILE_NAME, failure.getMessage()));
    }
  }

  /** Returns whether the checkpoint has the cluster of {@code config}, and the log its member. */
  private static boolean matchesCheckpointAndLog(ServerConfig config) {
    Path path = config.getDataDirectory();
    if (!Files.isDirectory(path.resolve(LOG_DIRECTORY))
        || !Files.isDirectory(getState(path).getObjectsDirectory())) {
      return false;
    }
    try {
      ReplicatedState checkpoint = getState(path).readCheckpoint(config.get(Settings.DATABASE_ID));
      // The log of another database or member does not open.
      try (OfflineLog log = openOfflineLog(config, checkpoint)) {
        return !log.isJoining()
            && checkpoint.getClusterIdentity().clusterId().equals(config.getClusterId());
      }
    } catch (IOException | DamagedRecordException _) {
      return false;
    }
  }

  /**
   * Covers the files that a start continues from their contents. A failed sync leaves clean pages
   * that the device lacks, and {@code O_DIRECT} reads them from an encrypted, compressed or
   * data-journaled file.
   */
  private void evictResumedFiles() throws IOException {
    for (Path root :
        List.of(
            getLogDirectory(),
            getState().getChangesDirectory(),
            getCopyDirectories().getIncoming().getChangesDirectory())) {
      if (Files.isDirectory(root)) {
        PageCache.evictFiles(root);
      }
    }
  }

  public Path getPath() {
    return path;
  }

  public DirectoryIdentity getIdentity() {
    return identity;
  }

  /** Returns the kind of this server's cluster, which {@link #open} has established. */
  public ClusterKind getClusterKind() {
    return Objects.requireNonNull(identity.kind());
  }

  /** Records the cluster kind in a directory of release 0.1, or refuses one that has none. */
  public void upgradeIdentity(ServerConfig config) throws IOException {
    if (identity.kind() == null) {
      saveIdentity(DirectoryIdentity.create(config, DirectoryUpgrade.selectKind(config, this)));
    }
  }

  /**
   * Returns the gate that marks this directory with each level before it has data of that level.
   */
  public FormatGate getFormatGate() {
    return formatGate;
  }

  /**
   * A directory without a kind has a damaged identity or one of release 0.1, which is not replaced
   * here.
   */
  private synchronized void recordFormatLevel(int level) {
    if (identity.kind() != null && level > identity.formatLevel()) {
      try {
        saveIdentity(identity.withFormatLevel(level));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** Makes every later start fail, with {@code reason} in its message. */
  public synchronized void retire(String reason) throws IOException {
    saveIdentity(identity.withRetirement(reason));
  }

  /** Ends the retirement of a directory whose log now belongs to the cluster of {@code config}. */
  synchronized void assignToCluster(ServerConfig config) throws IOException {
    saveIdentity(
        DirectoryIdentity.create(config, ClusterKind.forFoundingMembers(config.getMembers()))
            .withFormatLevel(identity.formatLevel()));
  }

  /** Retires this directory if {@code failure} says that its member was removed. */
  public void recordRemoval(Throwable failure) {
    if (failure instanceof MemberRemovedException) {
      try {
        retire(DirectoryIdentity.REMOVAL_REASON);
      } catch (IOException writeFailure) {
        failure.addSuppressed(writeFailure);
      }
    }
  }

  private void saveIdentity(DirectoryIdentity newIdentity) throws IOException {
    newIdentity.writeTo(path);
    identity = newIdentity;
  }

  /** Opens the log of this stopped server for reading, from the checkpoint on. */
  public OfflineLog openOfflineLog(ServerConfig config) throws IOException {
    checkNoInterruptedRecovery();
    getCopyDirectories().finishInstallation();
    return openOfflineLog(config, getState().readCheckpoint(config.get(Settings.DATABASE_ID)));
  }

  private static OfflineLog openOfflineLog(ServerConfig config, ReplicatedState checkpoint)
      throws IOException {
    return openOfflineLog(config, config.getDataDirectory().resolve(LOG_DIRECTORY), checkpoint);
  }

  static OfflineLog openOfflineLog(
      ServerConfig config, Path logDirectory, ReplicatedState checkpoint) throws IOException {
    return new OfflineLog(
        config.createLogSettings(logDirectory, ClusterKind.REPLICATED, false, null),
        checkpoint.getPosition());
  }

  /** Refuses a standalone server's incomplete log. Call it before the store opens. */
  public void checkStandaloneLog(ServerConfig config, ReplicatedState checkpoint)
      throws IOException {
    if (getClusterKind() == ClusterKind.STANDALONE && !isBootstrapPending()) {
      MicroRaftLog.checkStandaloneLog(
          config.createLogSettings(getLogDirectory(), ClusterKind.STANDALONE, false, null),
          checkpoint.getPosition());
    }
  }

  public boolean hasInterruptedRecovery() {
    return Files.exists(getFinishedRecoveryState().path());
  }

  void checkNoInterruptedRecovery() {
    if (SurvivorRecovery.INTERRUPTION_REASON.equals(identity.retirementReason())) {
      identity.checkNotRetired(path);
    }
    if (hasInterruptedRecovery()) {
      // The log or the state may already be in recovered/.
      throw new CommandException(
          ExitCode.USAGE,
          "A recovery of %s was interrupted. Complete it first: run 'tidemark member recover --accept-data-loss' without --directory and --servers"
              .formatted(path));
    }
  }

  public Path getLogDirectory() {
    return path.resolve(LOG_DIRECTORY);
  }

  public StateDirectory getState() {
    return getState(path);
  }

  static StateDirectory getState(Path dataDirectory) {
    return new StateDirectory(dataDirectory.resolve("state"));
  }

  public CopyDirectories getCopyDirectories() {
    return new CopyDirectories(getState().disk(), path.resolve("copy"), getState().path());
  }

  Path getRecoveredDirectory() {
    return path.resolve("recovered");
  }

  /** Returns the state that a recovery in place has built, and not yet installed. */
  StateDirectory getFinishedRecoveryState() {
    return new StateDirectory(getRecoveredDirectory().resolve("finished-state"));
  }

  public Path getDamagedDirectory() {
    return path.resolve("damaged");
  }

  public boolean isBootstrapPending() {
    return Files.exists(path.resolve(BOOTSTRAP_FILE));
  }

  /** Records that the log exists, so that no later start can create a second cluster. */
  public void completeBootstrap() throws IOException {
    if (Files.deleteIfExists(path.resolve(BOOTSTRAP_FILE))) {
      DurableFiles.syncDirectory(path);
    }
  }

  public DiskSpace getDiskSpace() {
    return new DiskSpace(path.toFile().getUsableSpace(), path.toFile().getTotalSpace());
  }

  @Override
  public void close() {
    lock.close();
  }

  /** Returns whether a server has run on {@code directory} since its creation. */
  public static boolean hasStarted(Path directory) {
    return Files.exists(directory.resolve(LOG_DIRECTORY))
        || (Files.exists(directory.resolve(DirectoryIdentity.FILE_NAME))
            && !Files.exists(directory.resolve(BOOTSTRAP_FILE)));
  }

  /** Returns whether {@code directory} is a data directory whose creation has completed. */
  public static boolean isInitialized(Path directory) {
    return hasStarted(directory)
        || (Files.exists(directory.resolve(DirectoryIdentity.FILE_NAME))
            && !Files.exists(directory.resolve(ExternalDataDirectory.RESERVATION_FILE)));
  }

  /** Deletes what the creation of a founding member has written into {@code directory}. */
  static void deleteInitialFiles(Path directory) throws IOException {
    for (String name :
        List.of(
            DirectoryIdentity.FILE_NAME,
            BOOTSTRAP_FILE,
            BOOTSTRAP_FILE + DurableFiles.TEMPORARY_SUFFIX)) {
      Files.deleteIfExists(directory.resolve(name));
    }
    FileTrees.deleteTree(getState(directory).path());
  }

  static boolean isEmpty(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.allMatch(entry -> IGNORED_NAMES.contains(entry.getFileName().toString()));
    }
  }

  /**
   * The log of a cluster with an ancestor starts from the ancestor's data, so replaying it cannot
   * replace a missing state. Only a member of a running cluster can get that from a peer.
   */
  private void checkHasInitialState() throws IOException {
    if (!identity.clusterId().equals(identity.databaseId())
        && (isBootstrapPending() || getClusterKind() == ClusterKind.STANDALONE)
        && !getState().hasCheckpoint()) {
      throw new CommandException(
          ExitCode.CORRUPTION,
          "%s is missing, although this cluster was made from existing data. Copy the whole server directory, or use 'tidemark restore'"
              .formatted(getState().getCheckpointFile()));
    }
  }

  private static void checkCanJoin(ServerConfig config) throws IOException {
    Path path = config.getDataDirectory();
    if (!isEmpty(path)) {
      throw new CommandException(
          ExitCode.USAGE,
          path
              + " is not a data directory: it is not empty and has no "
              + DirectoryIdentity.FILE_NAME);
    }
    if (config.getMembers().size() == 1) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory "
              + path
              + " is empty and there is no other member to copy from. Mount its disk, list the other [[members]] in the configuration, or use 'tidemark restore' or 'tidemark init'");
    }
  }
}
