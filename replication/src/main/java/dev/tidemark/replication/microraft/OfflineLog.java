package dev.tidemark.replication.microraft;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.Batch;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import dev.tidemark.replication.microraft.store.LogFork;
import dev.tidemark.replication.microraft.store.LogReader;
import dev.tidemark.replication.microraft.store.MembershipRecord;
import dev.tidemark.replication.microraft.store.StateFile.DiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads the log of a stopped server, and changes no entry. Not thread-safe. */
public final class OfflineLog implements AutoCloseable {
  private static final int READ_BYTES = 1 << 20;
  private static final int READ_COUNT = 1024;

  private final LogSettings settings;
  private final LogPosition checkpoint;
  private final DurableLog log;
  private final DurableLog.Inspection inspection;

  /** Locks the log, and checks its entries from {@code checkpoint} on. */
  public OfflineLog(LogSettings settings, LogPosition checkpoint) throws IOException {
    this(
        settings,
        LogEnvironment.createSystem(MicroRaftLog.getDefaultMarkerDirectory(), settings),
        checkpoint);
  }

  public OfflineLog(LogSettings settings, LogEnvironment environment, LogPosition checkpoint)
      throws IOException {
    this.settings = settings;
    this.checkpoint = checkpoint;
    log = new DurableLog(settings, environment, new DurableLog.Listener() {});
    try {
      inspection = log.inspect(checkpoint);
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Returns whether nothing shows that an entry after the checkpoint is lost or damaged. */
  public boolean isComplete() {
    return inspection.complete();
  }

  /** Returns whether intact entries follow a missing segment, at which the replay ends. */
  public boolean hasEntriesAfterGap() {
    return inspection.lastPoint().index() > log.getTail().getLastIndex();
  }

  /** Returns whether the log was empty at some start, and has not caught up since. */
  public boolean isJoining() {
    return log.getStateFile().getDiskStatus() == DiskStatus.JOINING;
  }

  /** Returns the last intact entry, committed or not. */
  public LogPosition getLastPosition() {
    return new LogPosition(inspection.lastPoint().term(), inspection.lastPoint().index());
  }

  /** Returns the last intact membership, committed or not; empty if the log has none. */
  public List<Member> getMembers() {
    return inspection.lastPoint().members();
  }

  /**
   * Returns whether the records that release 0.1 kept show a later membership than {@link
   * #getMembers}: its disk status, its marker or its {@code membershipFile}.
   */
  public boolean hasLaterMembership(Path membershipFile) throws IOException {
    DiskStatus status = log.getStateFile().getDiskStatus();
    long recordedIndex =
        Math.max(
            inspection.markerMembersIndex(),
            MembershipRecord.readIndex(membershipFile, settings.databaseId()));
    return status == DiskStatus.OUTDATED
        || status == DiskStatus.DIVERGED
        || recordedIndex > inspection.lastPoint().membersIndex();
  }

  /**
   * Passes the commands after the checkpoint to {@code consumer}, committed or not, as far as the
   * first missing or damaged entry.
   */
  public void replayCommands(BiConsumer<LogPosition, byte[]> consumer) throws IOException {
    long lastIndex = log.getTail().getLastIndex();
    long nextIndex = DurableLog.getCoveredIndex(checkpoint) + 1;
    try (LogReader reader = log.createReader()) {
      while (nextIndex <= lastIndex) {
        Batch batch = reader.readEntries(nextIndex, lastIndex, READ_BYTES, READ_COUNT);
        if (batch == null) {
          return;
        }
        for (Entry entry : batch.entries()) {
          if (entry.kind() == Entry.Kind.COMMAND) {
            consumer.accept(new LogPosition(entry.term(), entry.index()), entry.payload());
          }
        }
        nextIndex = batch.getLastIndex() + 1;
      }
    }
  }

  /** Writes a {@link LogFork} of this log, with the directory and members of {@code target}. */
  public void writeFork(LogSettings target) throws IOException {
    writeFork(
        target, LogEnvironment.createSystem(MicroRaftLog.getDefaultMarkerDirectory(), target));
  }

  public void writeFork(LogSettings target, LogEnvironment environment) throws IOException {
    LogFork.writeFork(log, checkpoint, target, environment);
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}
