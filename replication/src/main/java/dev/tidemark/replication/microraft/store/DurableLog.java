package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.LatencyRecorder;
import dev.tidemark.base.io.FullDisks;
import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.StateFile.DiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's Raft state on disk: entries, term and vote. Appends are asynchronous; the rare
 * changes that accompany an election wait for them and are durable on return. It belongs to the
 * Raft thread, except where a method says otherwise.
 */
public final class DurableLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DurableLog.class);
  private static final int MIN_SEGMENT_BYTES = 64 << 10;
  private static final int MAX_SEGMENT_BYTES = 32 << 20;
  private static final int MIN_SKIPPED_TERMS = 1 << 16;
  private static final int MAX_SKIPPED_TERMS = 1 << 20;

  /** Holds the files of a damaged log until {@link #deleteDamagedFiles}. */
  private static final String DAMAGED_DIRECTORY = "damaged";

  /** Receives the writer thread's events and must not block. */
  public interface Listener {
    default void onDurable() {}

    /** Asks for a call of {@link DurableLog#maintainSpareFiles}. */
    default void onSpareFileTaken() {}

    default void onWriteFailure(Throwable cause) {}
  }

  private final LogSettings settings;
  private final LogEnvironment environment;
  private final Listener listener;
  private final DiskMarker marker;
  private final StateFile stateFile;
  private final SegmentFiles files;
  private final LogWriter writer;
  private final LogTail tail = new LogTail(Runtime.getRuntime().maxMemory());
  private final List<Entry> unsubmittedEntries = new ArrayList<>();
  private volatile long unanimousIndex;
  private HostTime renewalTime;
  private boolean verifiedAtStart;
  private boolean trustedAtStart;
  private volatile boolean markedVerified;

  /** A point that the state had reached at the start. After damage, no header may have one. */
  private @Nullable CommitPoint checkpointPoint;

  /** Locks the directory. {@link #recover} or {@link #inspect} must follow. */
  public DurableLog(LogSettings settings, Path markerDirectory, Listener listener)
      throws IOException {
    this(settings, LogEnvironment.createSystem(markerDirectory, settings), listener);
  }

  public DurableLog(LogSettings settings, LogEnvironment environment, Listener listener)
      throws IOException {
    this.settings = settings;
    this.environment = environment;
    this.listener = listener;
    renewalTime = environment.hostClock().get();
    environment.disk().createDirectories(settings.directory());
    marker = new DiskMarker(environment.markerDisk(), environment.markerDirectory(), settings);
    stateFile = new StateFile(environment.disk(), settings, marker);
    int segmentBytes =
        Math.clamp(settings.retainedBytes() / 16, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    try {
      files = new SegmentFiles(environment, settings.directory(), Blocks.roundUp(segmentBytes));
    } catch (IOException e) {
      stateFile.close();
      throw e;
    }
    writer =
        new LogWriter(
            environment,
            files,
            stateFile,
            marker,
            listener,
            settings.kind() == ClusterKind.STANDALONE);
  }

  /**
   * Reads the log from {@code checkpoint} on and opens it for appends. A damaged log keeps its
   * intact prefix and is unverified; on a standalone server, which nobody can repair, it is
   * refused.
   */
  public void recover(LogPosition checkpoint) throws IOException {
    environment.disk().checkDirectIo(settings.directory().resolve(StateFile.FILE_NAME));
    boolean isNew = files.getList().segments().isEmpty() && stateFile.getSegmentSequence() == 0;
    boolean standalone = settings.kind() == ClusterKind.STANDALONE;
    LogScan scan = scanSegments(checkpoint, _ -> standalone);
    boolean isEmpty = tail.getLastIndex() == 0;
    DiskStatus diskStatus = isEmpty ? DiskStatus.JOINING : stateFile.getDiskStatus();
    if (isNew && settings.bootstrap()) {
      if (standalone || !marker.exists()) {
        tail.resetTo(createFoundingPoint(checkpoint, settings.initialMembers()));
        diskStatus = DiskStatus.FOUNDING;
      } else {
        LOG.warn(
            "The data directory of {} is that of a new cluster, but member {} has already run on this"
                + " machine. It counts as an empty disk, and needs the other members' data",
            settings.directory(),
            settings.memberId());
      }
    }
    boolean isFirstStart = isNew && settings.bootstrap() && !isRolledBack(scan);
    // Without any state, a log that begins after the checkpoint may merely be purged.
    boolean intact =
        scan.intact() && (checkpoint.equals(LogPosition.START) || !beginsAfter(checkpoint));
    if (standalone && !isFirstStart) {
      checkIsComplete(scan, checkpoint);
    }
    if (!intact && !isNew) {
      LOG.warn(
          "The log in {} is damaged after index {}; the other servers will supply the rest."
              + " Until then its files are kept in {}",
          settings.directory(),
          getLastIntactIndex(checkpoint),
          files.preserveFiles(settings.directory().resolve(DAMAGED_DIRECTORY)));
    } else if (!isNew && beginsAfter(checkpoint)) {
      LOG.warn(
          "The log in {} begins after index {}, and there is no checkpoint. Until the store is copied, its files are kept in {}",
          settings.directory(),
          getBaseIndex(),
          files.preserveFiles(settings.directory().resolve(DAMAGED_DIRECTORY)));
    }
    boolean proven =
        intact
            && marker.provesDisk(
                stateFile.getIncarnation(), stateFile.getWriteCounter(), scan.writeCounter());
    trustedAtStart = diskStatus == DiskStatus.TRUSTED;
    verifiedAtStart = trustedAtStart || (proven && (standalone || resumeMarker()));
    marker.recordRenewal(renewalTime);
    if (trustedAtStart) {
      skipTerms();
    }
    if (proven) {
      recordUnanimousIndex(marker.readUnanimousIndex());
    }
    Deposit deposit = stateFile.findDeposit();
    if (deposit != null && intact && !isEmpty && scan.writeCounter() >= deposit.logWriteCounter()) {
      recordUnanimousIndex(deposit.unanimousIndex());
    } else if (!proven || !verifiedAtStart) {
      stateFile.saveDiskStatus(
          diskStatus == DiskStatus.TRUSTED ? DiskStatus.MEMBER : diskStatus,
          environment.random().nextLong());
      if (marker.deleteMarker() && !isEmpty && !proven) {
        LOG.warn(
            "The log in {} lacks writes that this machine made: it was rolled back or damaged",
            settings.directory());
      }
    }
    if (standalone && stateFile.getOrigin().equals(DirectoryOrigin.UNRECORDED)) {
      stateFile.saveOrigin(DirectoryOrigin.createOrigin(environment.disk(), settings.directory()));
    }
    commitThroughCheckpoint(checkpoint);
    if (intact) {
      files.repeatPurges(stateFile.getFirstSegmentSequence(), checkpoint.index());
    }
    openForAppends(isEmpty);
    checkpointPoint = LogScan.findCheckpointPoint(files, checkpoint);
    if (verifiedAtStart) {
      markVerified();
    }
  }

  /**
   * A record stores only the commits that preceded it. Without the checkpoint's, the new segment's
   * commit point could stay behind at every start, and no segment could be purged.
   */
  private void commitThroughCheckpoint(LogPosition checkpoint) {
    long index = checkpoint.index();
    if (index > tail.getCommitPoint().index()
        && index <= tail.getLastIndex()
        && tail.getTerm(index) == checkpoint.term()) {
      tail.commitThrough(index);
    }
  }

  /**
   * Returns whether the marker has a time of renewal, and then keeps it, so that the time since
   * counts as a pause. Only a running log renews it, so starts that keep failing do not.
   */
  private boolean resumeMarker() throws IOException {
    HostTime markerTime = marker.findRenewalTime();
    if (markerTime == null) {
      LOG.info("The disk marker of member {} has expired: it has no time", settings.memberId());
      return false;
    }
    renewalTime = markerTime;
    marker.resumeTokens();
    return true;
  }

  /** Throws what {@link #recover} would on a standalone server's restart, and writes nothing. */
  public void checkIsComplete(LogPosition checkpoint) throws IOException {
    checkIsComplete(scanSegments(checkpoint, _ -> true), checkpoint);
  }

  private void checkIsComplete(LogScan scan, LogPosition checkpoint) throws IOException {
    if (isCopy()) {
      throw new IOException(
          ("The log in %s is a copy, or was moved to another file system, so it may lack commits that"
                  + " the standalone server saved in the original. Start the original, or run 'tidemark"
                  + " member recover' to continue from this directory as a new cluster")
              .formatted(settings.directory()));
    }
    if (!isComplete(scan, checkpoint)) {
      throw new IOException(
          ("The log in %s is rolled back, missing or damaged after index %s (the checkpoint is at"
                  + " index %s), and a standalone server has no peer to repair it. Restore a backup, or run"
                  + " 'tidemark member recover' to continue without the later commits")
              .formatted(settings.directory(), getLastIntactIndex(checkpoint), checkpoint.index()));
    }
  }

  /**
   * Moves past the terms that a trusted disk may have forgotten. Raft takes entries of equal index
   * and term for equal, so two histories must share no term, even if both begin with this disk.
   */
  void skipTerms() throws IOException {
    int term = Math.max(stateFile.getTerm(), tail.getTerm(tail.getLastIndex()));
    int skippedCount = environment.random().nextInt(MIN_SKIPPED_TERMS, MAX_SKIPPED_TERMS);
    stateFile.saveVote(Math.addExact(term, skippedCount), StateFile.NO_VOTE);
  }

  /** Returns whether nothing shows that an entry after {@code checkpoint} is lost or damaged. */
  private boolean isComplete(LogScan scan, LogPosition checkpoint) throws IOException {
    return scan.intact()
        && scan.writeCounter() >= stateFile.getLogWriteCounter()
        && !isRolledBack(scan)
        && !isCopy()
        && stateFile.getDiskStatus() != DiskStatus.JOINING
        && !beginsAfter(checkpoint)
        && tail.getLastIndex() >= getCoveredIndex(checkpoint);
  }

  /** Returns whether the segment with the entry that follows {@code checkpoint} is not linked. */
  private boolean beginsAfter(LogPosition checkpoint) {
    return getBaseIndex() > getCoveredIndex(checkpoint);
  }

  private long getLastIntactIndex(LogPosition checkpoint) {
    return beginsAfter(checkpoint) ? checkpoint.index() : tail.getLastIndex();
  }

  /** Returns the last index that a state at {@code checkpoint} need not replay. */
  public static long getCoveredIndex(LogPosition checkpoint) {
    return Math.max(checkpoint.index(), CommitPoint.FOUNDING_INDEX);
  }

  private boolean isRolledBack(LogScan scan) throws IOException {
    return marker.provesLostLogWrite(scan.writeCounter());
  }

  private boolean isCopy() throws IOException {
    return stateFile.getOrigin().excludesDirectory(environment.disk(), settings.directory());
  }

  /**
   * What {@link #inspect} found.
   *
   * @param complete whether a standalone server could start on this log
   * @param lastPoint the last intact entry, committed or not
   * @param markerMembersIndex the last committed membership in a marker of release 0.1, or 0
   */
  public record Inspection(boolean complete, CommitPoint lastPoint, long markerMembersIndex) {}

  /**
   * Reads the log from {@code checkpoint} on into {@link #getTail}, as far as a missing segment,
   * and writes nothing.
   */
  public Inspection inspect(LogPosition checkpoint) throws IOException {
    LogScan scan = scanSegments(checkpoint, _ -> true);
    Inspection inspection =
        new Inspection(
            isComplete(scan, checkpoint), tail.getLatestPoint(), marker.readMembersIndex());
    if (beginsAfter(checkpoint)) {
      scanSegmentsBeforeGap(checkpoint);
    }
    return inspection;
  }

  /** Unlinked files may also hold a history that a store copy has replaced; its terms differ. */
  private void scanSegmentsBeforeGap(LogPosition checkpoint) throws IOException {
    long coveredIndex = getCoveredIndex(checkpoint);
    files.selectSegmentsBefore(coveredIndex + 1, settings.directory().resolve(DAMAGED_DIRECTORY));
    tail.resetTo(CommitPoint.EMPTY);
    try (LogReader reader = createReader()) {
      Batch next = reader.readBatch(coveredIndex + 1, coveredIndex + 1);
      if (next != null
          && next.previousTerm() == Math.max(checkpoint.term(), CommitPoint.FOUNDING_TERM)) {
        scanSegments(checkpoint, _ -> true);
      }
    }
  }

  private static CommitPoint createFoundingPoint(LogPosition checkpoint, List<Member> members) {
    long index = getCoveredIndex(checkpoint);
    int term = Math.toIntExact(Math.max(checkpoint.term(), CommitPoint.FOUNDING_TERM));
    return new CommitPoint(index, term, index, members, RejoinNonces.EMPTY);
  }

  private LogScan scanSegments(LogPosition checkpoint, Predicate<CommitPoint> hasFixedMembers)
      throws IOException {
    return LogScan.scanSegments(
        files, tail, checkpoint, stateFile.getSegmentSequence(), hasFixedMembers);
  }

  private void openForAppends(boolean startsLog) throws IOException {
    int lastTerm = tail.getTerm(tail.getLastIndex());
    if (stateFile.getTerm() < lastTerm) {
      stateFile.saveVote(lastTerm, StateFile.NO_VOTE);
    }
    files.prepareSpareFiles(1);
    writer.continueAfter(tail, startsLog);
  }

  /** Lets the next start count as verified without proof. */
  public void trustDisk() throws IOException {
    if (stateFile.getDiskStatus() == DiskStatus.JOINING) {
      throw new IOException(
          "The log in " + settings.directory() + " is empty or has never caught up");
    }
    marker.deleteMarker();
    stateFile.saveDiskStatus(DiskStatus.TRUSTED, stateFile.getIncarnation());
  }

  /**
   * Returns whether a vote on this log stands for no history: it is empty, or was created by a
   * bootstrap after the first election, which needed the vote of an earlier disk of this member.
   *
   * @param candidateLastTerm the term of the last entry in the candidate's log
   */
  public boolean isEmptyFor(int candidateLastTerm) {
    return tail.getLastIndex() == 0
        || (stateFile.getDiskStatus() == DiskStatus.FOUNDING
            && candidateLastTerm > CommitPoint.FOUNDING_TERM);
  }

  /** Precedes each vote, and durably records one in the cluster's first election. */
  public void recordFoundingVote(int candidateLastTerm) throws IOException {
    if (stateFile.getDiskStatus() == DiskStatus.FOUNDING && !isEmptyFor(candidateLastTerm)) {
      stateFile.saveDiskStatus(DiskStatus.MEMBER, stateFile.getIncarnation());
    }
  }

  /** The marker that proves the disk may have expired; see {@link #getRenewalTime}. */
  public boolean isVerifiedAtStart() {
    return verifiedAtStart;
  }

  /** Returns whether an operator's override has verified this start. */
  public boolean isTrustedAtStart() {
    return trustedAtStart;
  }

  /** Returns the nonces at the end of the log, committed or not. */
  public RejoinNonces getLatestNonces() {
    return tail.getLatestPoint().nonces();
  }

  /** Records that the disk holds all that this server has ever acknowledged. */
  public void markVerified() throws IOException {
    if (stateFile.getDiskStatus() != DiskStatus.MEMBER) {
      stateFile.saveDiskStatus(DiskStatus.MEMBER, stateFile.getIncarnation());
    }
    marker.activate(stateFile.getIncarnation());
    markedVerified = true;
  }

  /** Records that every voter has acknowledged the committed {@code index}, until a reboot. */
  public void recordUnanimousIndex(long index) throws IOException {
    if (index > unanimousIndex) {
      unanimousIndex = index;
      marker.recordUnanimousIndex(index);
    }
  }

  /** Returns the highest index of {@link #recordUnanimousIndex}, or 0. Thread-safe. */
  public long getUnanimousIndex() {
    return unanimousIndex;
  }

  /** Returns the last time at which this member is known to have run, or else that of its start. */
  public HostTime getRenewalTime() {
    return renewalTime;
  }

  /** Records that this member was running at {@code time}. */
  public void renewMarker(HostTime time) throws IOException {
    renewalTime = time;
    marker.recordRenewal(time);
  }

  public boolean isMarkedVerified() {
    return markedVerified;
  }

  /** Drops the peers' tokens. The marker keeps counting writes, and so keeps proving this disk. */
  public void markExpired() throws IOException {
    markedVerified = false;
    marker.retainTokens(Set.of());
  }

  /** Withdraws the proof of this disk, for later starts too, until {@link #markVerified}. */
  public void markUnverified() throws IOException {
    markedVerified = false;
    marker.deleteMarker();
    stateFile.saveDiskStatus(stateFile.getDiskStatus(), environment.random().nextLong());
  }

  /**
   * Replaces the marker with a {@link Deposit}. Peer {@code holderId} must hold {@code token}
   * already, and this server must neither vote nor acknowledge afterwards.
   */
  public void depositMarker(int holderId, long token) throws IOException {
    awaitDurable();
    markedVerified = false;
    stateFile.saveDeposit(
        new Deposit(holderId, token, marker.getLogWriteCounter(), unanimousIndex),
        environment.random().nextLong());
    marker.deleteMarker();
  }

  /**
   * Keeps a peer's {@code token} for as long as this server stays verified, and returns whether it
   * does. Drops the tokens of members that are not in {@code voterIds}.
   */
  public boolean holdToken(int memberId, long token, Set<Integer> voterIds) throws IOException {
    marker.retainTokens(voterIds);
    return markedVerified && marker.holdToken(memberId, token);
  }

  /** Returns whether this server held {@code token}, which it does not afterwards. */
  public boolean removeToken(int memberId, long token) throws IOException {
    return marker.removeToken(memberId, token);
  }

  public StateFile getStateFile() {
    return stateFile;
  }

  public LogTail getTail() {
    return tail;
  }

  /** Any thread may create a reader. */
  public LogReader createReader() {
    return new LogReader(files);
  }

  /** Returns the index that precedes the oldest entry on disk. Thread-safe. */
  public long getBaseIndex() {
    return files.getList().getBaseIndex();
  }

  /** Returns the commit point from which a member with state through {@code stateIndex} resumes. */
  public CommitPoint findCommitPoint(long stateIndex) {
    CommitPoint point =
        Objects.requireNonNullElse(
            files.getList().findCommitPoint(stateIndex), tail.selectCopyPoint(getBaseIndex()));
    // That member needs a copy. This state may reach a later point only with the member's help.
    return checkpointPoint != null
            && checkpointPoint.index() >= getBaseIndex()
            && point.index() > Math.max(stateIndex, checkpointPoint.index())
        ? checkpointPoint
        : point;
  }

  public LatencyRecorder getWriteLatency() {
    return writer.writeLatency;
  }

  /** Returns the duration of the fastest of the last three writes, which one stall cannot raise. */
  public int getRecentWriteMicros() {
    return writer.getRecentWriteMicros();
  }

  public long getDurableIndex() {
    return writer.getDurableIndex();
  }

  /**
   * Returns the index through which entries may be applied. A leader applies what its followers
   * have made durable, but waits for its own disk once that is far behind.
   */
  public long getApplicableIndex() {
    long commitIndex = tail.getCommitPoint().index();
    // Unwritten entries cannot be evicted, and their padding can double their size.
    return writer.getQueuedBytes() > tail.getCapacityBytes() / 2
        ? Math.min(commitIndex, getDurableIndex())
        : commitIndex;
  }

  public void appendEntry(Entry entry) {
    tail.appendEntry(entry);
    unsubmittedEntries.add(entry);
  }

  /** Starts to write the appended entries. */
  public void submitEntries() {
    if (!unsubmittedEntries.isEmpty()) {
      writer.submitEntries(unsubmittedEntries, tail.getCommitPoint());
      unsubmittedEntries.clear();
    }
  }

  public void awaitDurable() throws IOException {
    submitEntries();
    writer.flushEntries();
  }

  public void commitThrough(long index) {
    tail.commitThrough(index);
  }

  /** Saves the entries first, so that the log on which a vote was decided cannot be lost. */
  public void saveVote(int term, int votedFor) throws IOException {
    awaitDurable();
    stateFile.saveVote(term, votedFor);
  }

  public void truncateFrom(long index) throws IOException {
    awaitDurable();
    tail.truncateFrom(index);
    writer.continueAfter(tail, false);
  }

  /** Replaces all entries with {@code point}, which the durable state must cover. */
  public void resetTo(CommitPoint point) throws IOException {
    awaitDurable();
    writer.restartAt(point);
    tail.resetTo(point);
  }

  /** Frees the memory of the entries through {@code consumedIndex}. */
  public void evictEntries(long consumedIndex) {
    tail.evictEntries(consumedIndex, getDurableIndex());
  }

  /** Frees the files of the entries through {@code index}, except for {@code retainedBytes}. */
  public void purgeThrough(long index, long retainedBytes) {
    files.purgeThrough(index, retainedBytes);
  }

  /** Returns the size of the log's files, spare ones included. Thread-safe. */
  public long getSizeBytes() {
    return files.getSizeBytes();
  }

  /** Returns the space of the surplus files, and of those that {@link #purgeThrough} would free. */
  public long computeReleasableBytes(long index, long retainedBytes) {
    return files.computeReleasableBytes(index, retainedBytes);
  }

  /** While set, no spare files are created. Thread-safe. */
  public void setAllocationPaused(boolean paused) {
    files.setAllocationPaused(paused);
  }

  /** Returns whether allocation is paused, and the next segment would need a new file. */
  public boolean isOutOfFiles() {
    return files.isOutOfFiles();
  }

  public long getUsableBytes() throws IOException {
    return environment.disk().getUsableBytes(settings.directory());
  }

  /**
   * Deletes the files that {@link #recover} preserved, once this server is verified and the log
   * continues its durable state, which covers {@code stateIndex}. Until then a forced recovery may
   * replay them. Blocks.
   */
  public void deleteDamagedFiles(long stateIndex) throws IOException {
    if (markedVerified && stateIndex >= getBaseIndex()) {
      environment.disk().deleteTree(settings.directory().resolve(DAMAGED_DIRECTORY));
    }
  }

  /**
   * Makes the purges durable, prepares files for future segments and restores a deleted marker.
   * Blocks; one background thread calls it.
   */
  public void maintainSpareFiles() throws IOException {
    marker.restoreIfMissing();
    savePurgePoint();
    files.maintainSpareFiles();
  }

  private void savePurgePoint() {
    long sequence = files.getFirstSequence();
    try {
      if (sequence != stateFile.getFirstSegmentSequence()) {
        FullDisks.writeWhenSpace(
            settings.directory(),
            () -> {
              stateFile.saveFirstSegmentSequence(sequence);
              return sequence;
            });
      }
    } catch (IOException e) {
      listener.onWriteFailure(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (stateFile;
        marker) {
      writer.close();
    }
  }
}
