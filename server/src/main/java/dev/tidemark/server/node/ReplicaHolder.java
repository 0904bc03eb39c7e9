package dev.tidemark.server.node;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.server.backup.BackupService;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.copy.CopyExports;
import dev.tidemark.server.copy.CopyExports.ExportedState;
import dev.tidemark.server.copy.CopyHistoryGuard;
import dev.tidemark.server.copy.CopyPeers;
import dev.tidemark.server.copy.CopyReceiver;
import dev.tidemark.server.copy.CopySource;
import dev.tidemark.server.copy.CopySource.ChunkRequest;
import dev.tidemark.server.copy.CopySource.ExportRequest;
import dev.tidemark.server.copy.HistorySurvey;
import dev.tidemark.server.copy.LogHolds;
import dev.tidemark.server.copy.PeerConnections;
import dev.tidemark.server.copy.RemoteLogHolds;
import dev.tidemark.server.copy.RepairRequest;
import dev.tidemark.server.directory.CopyDirectories;
import dev.tidemark.server.job.JobThrottle;
import dev.tidemark.server.replica.AdminCommands;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.replica.Resources;
import dev.tidemark.server.status.CopyStatus;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the log's events to the current {@link Replica}, replaces that replica with a peer's copy
 * when the log asks for a snapshot, and serves such copies to the peers. Thread-safe.
 */
final class ReplicaHolder implements LogListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHolder.class);
  private static final Duration COPY_REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HOLD_REQUEST_TIMEOUT = Duration.ofMillis(500);
  private static final Duration EXPORT_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final NodeResources node;
  private final Resources resources = new Resources();
  private final CopyDirectories directories;
  private final CopyHost host;
  private final CopyExports exports;
  private final BackupService backups;
  private final LogHolds logHolds;
  private final RemoteLogHolds remoteLogHolds;
  private final CopyReceiver receiver;

  /** Runs installations and the deletion of their leftovers, so that those never overlap. */
  private final ExecutorService installer;

  private final AtomicBoolean cleanupQueued = new AtomicBoolean();
  private final Object leaderLock = new Object();
  private volatile Replica replica;

  /** Only the installer's thread uses it. */
  private CopyHistoryGuard historyGuard = new CopyHistoryGuard();

  private long term;
  private @Nullable Member leader;

  ReplicaHolder(NodeResources node) throws IOException {
    this.node = node;
    directories = node.directory().getCopyDirectories();
    directories.finishInstallation();
    host = resources.add(new CopyHost(node, this::getReplica));
    exports =
        new CopyExports(
            directories.disk(),
            directories.getExports(),
            new StateExporter(),
            node.config().get(Settings.COPY_RATE));
    replica = DamageRecovery.openReplica(node);
    resources.add(() -> replica.close());
    backups = resources.add(new BackupService(node, this::getReplica));
    PeerConnections connections = resources.add(node.createPeerConnections(COPY_REQUEST_TIMEOUT));
    logHolds = new LogHolds(node.log()::retainFrom);
    remoteLogHolds =
        new RemoteLogHolds(
            node.config().getSelf().id(),
            resources.add(node.createPeerConnections(HOLD_REQUEST_TIMEOUT)),
            node::listPeers,
            System::nanoTime);
    receiver =
        new CopyReceiver(
            node.config().getSelf().id(), directories, connections, remoteLogHolds, host);
    installer =
        resources.add(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("tidemark-copy").daemon().factory()));
    ScheduledExecutorService timer =
        resources.add(
            Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("tidemark-copy-timer").daemon().factory()));
    resources.add(receiver::cancelDownloads);
    var _ = timer.scheduleWithFixedDelay(this::maintainCopies, 1, 1, TimeUnit.SECONDS);
    registerCommands(node.adminCommands());
  }

  Replica getReplica() {
    return replica;
  }

  BackupService getBackupService() {
    return backups;
  }

  /** Returns null unless this server is receiving a store copy. */
  @Nullable CopyStatus findCopyStatus() {
    return receiver.findStatus();
  }

  /** Returns the position after which the log must deliver its entries. */
  LogPosition getPosition() {
    return replica.getCore().getState().getPosition();
  }

  @Override
  public boolean canApply(byte[] entry) {
    return replica.getCore().canApply(entry);
  }

  @Override
  public void apply(LogPosition position, byte[] entry) {
    replica.getCore().apply(position, entry);
  }

  @Override
  public boolean prefetchEntry(long index, byte[] entry) {
    return replica.getCore().prefetchEntry(index, entry);
  }

  @Override
  public void onLeaderChanged(long newTerm, @Nullable Member newLeader) {
    LOGGER.info(
        "Term {}: the leader is {}",
        newTerm,
        newLeader == null ? "unknown" : "server " + newLeader.id());
    synchronized (leaderLock) {
      term = newTerm;
      leader = newLeader;
      replica.getCore().onLeaderChanged(newTerm, newLeader);
    }
  }

  @Override
  public CompletableFuture<LogPosition> installSnapshot(Member source, long minimumIndex) {
    return CompletableFuture.supplyAsync(() -> installCopy(source, minimumIndex), installer);
  }

  @Override
  public boolean canUseLeader() {
    return replica.getCore().isCurrent();
  }

  @Override
  public boolean hasDiskSpace() {
    return host.getAvailableBytes() > 0;
  }

  /** With less, history would be shortened, and then commits refused. */
  @Override
  public long getProtectedFreeBytes() {
    return node.config().createServerSettings().getLowSpaceBytes();
  }

  @Override
  public void onFailure(Throwable cause) {
    node.failureHandler().accept(cause);
  }

  /** The log must be closed first. */
  @Override
  public void close() {
    resources.close();
  }

  private LogPosition installCopy(Member primary, long minimumIndex) {
    CopyReceiver.Download download;
    try {
      download = downloadState(primary, minimumIndex);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    try {
      replaceReplica();
    } catch (IOException | RuntimeException failure) {
      onFailure(failure);
      throw new IllegalStateException("The copy cannot be opened", failure);
    }
    historyGuard = new CopyHistoryGuard();
    Member source = download.source();
    receiver.releaseExport(source, download.exportId());
    LOGGER.info("Installed the copy of server {} at index {}", source.id(), getPosition().index());
    return getPosition();
  }

  /** Asks {@code primary} for the members, because those of an old or empty log are outdated. */
  private CopyReceiver.Download downloadState(Member primary, long minimumIndex)
      throws IOException {
    ServerStatus primaryStatus =
        node.fetchStatuses(List.of(primary), COPY_REQUEST_TIMEOUT).stream()
            .findAny()
            .orElseThrow(
                () ->
                    new ControlException(
                        ErrorCode.UNAVAILABLE, "Server " + primary.id() + " does not answer"));
    List<Member> members = primaryStatus.members();
    int selfId = node.config().getSelf().id();
    List<Member> others = members.stream().filter(member -> member.id() != selfId).toList();
    HistorySurvey survey =
        new HistorySurvey(primaryStatus, node.fetchStatuses(others, STATUS_TIMEOUT));
    long minFreeBytes = node.config().get(Settings.MIN_FREE_SPACE);
    CopyPeers peers =
        new CopyPeers(
            survey.sortSources(others, minFreeBytes),
            members.stream().anyMatch(member -> member.id() == selfId && member.voter()),
            node.log().isVerified(),
            this::isPeerVerified);
    historyGuard.checkSources(
        survey,
        others,
        replica.getCore().getState().getLastTid(),
        peers.receiverIsVoter() && peers.receiverIsVerified(),
        minFreeBytes,
        System.nanoTime());
    return receiver.downloadState(
        peers,
        minimumIndex,
        historyGuard.needsAllHistory()
            ? Long.MAX_VALUE
            : node.config().get(Settings.COPY_HISTORY_SIZE));
  }

  private boolean isPeerVerified(Member peer) {
    return node.fetchStatuses(List.of(peer), COPY_REQUEST_TIMEOUT).stream()
        .anyMatch(ServerStatus::verified);
  }

  private void replaceReplica() throws IOException {
    exports.releaseIdleExports(Duration.ZERO);
    boolean draining = replica.getCore().isDraining();
    replica.close();
    directories.finishInstallation();
    Replica installed = new Replica(node);
    installed.getCore().setDraining(draining);
    synchronized (leaderLock) {
      replica = installed;
      installed.getCore().onLeaderChanged(term, leader);
    }
  }

  private void maintainCopies() {
    try {
      exports.releaseExports(this::isNonMemberServer);
      logHolds.releaseHolds(this::isNonMemberServer);
      // An export holds files and log entries that would otherwise be deleted.
      exports.releaseIdleExports(
          host.getAvailableBytes() < 0 ? Duration.ZERO : EXPORT_IDLE_TIMEOUT);
      // Holds yield before commits would be refused, because they grow on every voter at once.
      logHolds.releaseIdleHolds(canHoldLog() ? EXPORT_IDLE_TIMEOUT : Duration.ZERO);
      remoteLogHolds.renewHolds(
          getPosition().index(), replica.getCore().isCurrent(), receiver.findStatus() != null);
      if (replica.getCore().isServing() && cleanupQueued.compareAndSet(false, true)) {
        installer.execute(this::deleteStaleDirectories);
      }
    } catch (RuntimeException failure) {
      LOGGER.warn("The files of store copies cannot be released", failure);
    }
  }

  private void deleteStaleDirectories() {
    cleanupQueued.set(false);
    try {
      if (replica.getCore().isServing()) {
        directories.deleteIncoming();
        directories.disk().deleteTree(node.directory().getDamagedDirectory());
      }
    } catch (IOException failure) {
      LOGGER.warn("Unneeded files cannot be deleted: {}", failure.getMessage());
    }
  }

  private boolean isNonMemberServer(int memberId) {
    return node.log().getMembers().stream().noneMatch(member -> member.id() == memberId);
  }

  private CopySource.Export createExport(ExportRequest request) {
    if (isNonMemberServer(request.memberId())) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE, "Server " + request.memberId() + " is not a member");
    }
    return exports.createExport(request);
  }

  private boolean canHoldLog() {
    return host.getAvailableBytes() > replica.getCore().getSpaceLimits().getCommitLimitBytes();
  }

  private void registerCommands(AdminCommands commands) {
    commands.register(
        CopySource.CREATE_EXPORT_COMMAND,
        Role.ADMIN,
        body -> Json.encode(createExport(Json.decode(body, ExportRequest.class))));
    commands.register(
        CopySource.READ_CHUNK_COMMAND,
        Role.ADMIN,
        body -> exports.readChunk(Json.decode(body, ChunkRequest.class)));
    commands.register(
        CopySource.PLAN_COMMAND,
        Role.SERVER,
        body -> Json.encode(exports.planRanges(Json.decode(body, CopySource.Plan.class))));
    commands.register(
        CopySource.READ_VERSIONS_COMMAND,
        Role.SERVER,
        body -> exports.readVersions(Json.decode(body, CopySource.Read.class)));
    commands.register(
        CopySource.RELEASE_EXPORT_COMMAND,
        Role.ADMIN,
        body -> {
          exports.releaseExport(Json.decode(body, UUID.class));
          return new byte[0];
        });
    commands.register(
        LogHolds.COMMAND,
        Role.SERVER,
        body -> {
          LogHolds.HoldRequest request = Json.decode(body, LogHolds.HoldRequest.class);
          if (canHoldLog() && !isNonMemberServer(request.memberId())) {
            logHolds.replaceHold(request);
          }
          return new byte[0];
        });
    commands.register(
        JobThrottle.COMMAND,
        Role.READ,
        body -> {
          long byteCount = Json.decode(body, Long.class);
          if (byteCount < 0 || byteCount > JobThrottle.MAX_COMMAND_BYTES) {
            throw new ControlException(
                ErrorCode.INVALID_REQUEST,
                "byteCount is %s; it must be from 0 to %s"
                    .formatted(byteCount, JobThrottle.MAX_COMMAND_BYTES));
          }
          replica.getJobThrottle().acquireBytes(byteCount);
          return new byte[0];
        });
    commands.register(
        RepairRequest.COMMAND,
        Role.SERVER,
        body -> replica.getRepairResponder().createReply(RepairRequest.decodeRequest(body)));
  }

  private final class StateExporter implements CopyExports.Exporter {
    @Override
    public ExportedState exportState(Path changesDirectory, long maxHistoryBytes) {
      return replica.exportSnapshot(changesDirectory, maxHistoryBytes);
    }

    @Override
    public void acquireBytes(long byteCount) {
      replica.getJobThrottle().acquireBytes(byteCount);
    }

    @Override
    public Runnable retainLogFrom(long index) {
      return node.log().retainFrom(index);
    }
  }
}
