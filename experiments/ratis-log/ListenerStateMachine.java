package dev.tidemark.replication.ratis;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** Passes the events of Ratis to a {@link LogListener}. Ratis calls it on several threads. */
final class ListenerStateMachine extends BaseStateMachine {
  /** Exceeds the granularity of modification times, so that no later change has the same time. */
  private static final Duration MODIFICATION_TIME_MARGIN = Duration.ofMillis(50);

  private final LogListener listener;
  private final Retention retention;
  private final Runnable leaderEvent;
  private final AtomicReference<LogPosition> checkpoint;
  private final Lock applyLock = new ReentrantLock();
  private CompletableFuture<?> installation = CompletableFuture.completedFuture(null);
  private volatile @Nullable Path segmentDirectory;
  private volatile @Nullable FileTime syncedModificationTime;
  private volatile boolean shutdownExpected;

  ListenerStateMachine(
      LogListener listener, LogPosition checkpoint, Retention retention, Runnable leaderEvent) {
    this.listener = listener;
    this.checkpoint = new AtomicReference<>(checkpoint);
    this.retention = retention;
    this.leaderEvent = leaderEvent;
  }

  void setCheckpoint(LogPosition position) {
    checkpoint.updateAndGet(current -> position.index() > current.index() ? position : current);
  }

  void expectShutdown() {
    shutdownExpected = true;
  }

  /** Makes created and renamed files durable: Ratis syncs only their contents. */
  void syncDirectory() {
    Path directory = segmentDirectory;
    if (directory == null) {
      return;
    }
    try {
      Instant settledTime = Instant.now().minus(MODIFICATION_TIME_MARGIN);
      FileTime modificationTime = Files.getLastModifiedTime(directory);
      if (!modificationTime.equals(syncedModificationTime)) {
        DurableFiles.syncDirectory(directory);
        if (modificationTime.toInstant().isBefore(settledTime)) {
          syncedModificationTime = modificationTime;
        }
      }
    } catch (ClosedByInterruptException exception) {
      // Ratis cancelled the caller, and its vote or acknowledgment fails with this exception.
      throw new UncheckedIOException(exception);
    } catch (IOException exception) {
      listener.onFailure(exception);
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    Path groupDirectory = storage.getStorageDir().getRoot().toPath();
    DurableFiles.syncDirectory(groupDirectory);
    DurableFiles.syncDirectory(Objects.requireNonNull(groupDirectory.getParent()));
    segmentDirectory = storage.getStorageDir().getCurrentDir().toPath();
    reinitialize();
  }

  @Override
  public void pause() {
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() {
    SnapshotInfo snapshot = getLatestSnapshot();
    if (snapshot != null) {
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    LogPosition position = checkpoint.get();
    return position.index() < 0
        ? null
        : new FileListSnapshotInfo(List.of(), position.term(), position.index());
  }

  /** Ratis calls this before each fsync of its log, and acknowledges nothing until it returns. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    syncDirectory();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    applyLock.lock();
    try {
      installation.join();
      if (entry.getIndex() > checkpoint.get().index()) {
        byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
        retention.recordEntry(entry.getIndex(), bytes.length);
        listener.apply(new LogPosition(entry.getTerm(), entry.getIndex()), bytes);
      }
    } catch (RuntimeException | Error failure) {
      listener.onFailure(failure);
      throw failure;
    } finally {
      applyLock.unlock();
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public CompletableFuture<@Nullable TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto roleInfo, TermIndex firstAvailable) {
    // Ratis also notifies each new member, even when the leader's log is complete.
    if (firstAvailable.getIndex() <= getLastAppliedTermIndex().getIndex() + 1) {
      return CompletableFuture.completedFuture(null);
    }
    RaftPeer leader = ProtoUtils.toRaftPeer(roleInfo.getFollowerInfo().getLeaderInfo().getId());
    // The caller holds the lock of the Ratis server, so it must not wait for applyLock.
    return CompletableFuture.completedFuture(RatisLog.toMember(leader, true))
        .thenComposeAsync(
            source -> installSnapshot(source, firstAvailable.getIndex() - 1),
            Thread::startVirtualThread);
  }

  private CompletableFuture<@Nullable TermIndex> installSnapshot(Member source, long minimumIndex) {
    applyLock.lock();
    try {
      CompletableFuture<@Nullable TermIndex> installed =
          listener
              .installSnapshot(source, minimumIndex)
              .<@Nullable TermIndex>thenApply(
                  position -> {
                    setCheckpoint(position);
                    return TermIndex.valueOf(position.term(), position.index());
                  });
      installation = installed.exceptionally(_ -> null);
      return installed;
    } finally {
      applyLock.unlock();
    }
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
    leaderEvent.run();
  }

  @Override
  public void notifyLeaderReady() {
    leaderEvent.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    leaderEvent.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    if (!shutdownExpected) {
      listener.onFailure(cause);
    }
  }

  @Override
  public void close() {
    if (!shutdownExpected) {
      listener.onFailure(new IllegalStateException("Ratis closed the replicated log"));
    }
  }
}
