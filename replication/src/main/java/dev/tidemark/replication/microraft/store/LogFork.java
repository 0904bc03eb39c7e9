package dev.tidemark.replication.microraft.store;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import java.io.IOException;
import java.util.List;

/**
 * Copies the end of a stopped member's log into a log with other members. Each entry keeps its term
 * and index, so Raft elects the longest of several such logs and replicates it to the others.
 * Rejoins become empty barriers. The copy is unverified.
 *
 * <p>Each former membership keeps its index, but names the new members. A survivor that missed the
 * addition of another, and so has a wrong ID or peer address for it, therefore accepts that one's
 * later membership, and replaces its own when it catches up.
 */
public final class LogFork {
  /** With 32 MiB each, these hold a minute of a fast cluster's log. */
  private static final int MAX_SEGMENTS_BEFORE_CHECKPOINT = 32;

  private static final int READ_BYTES = 1 << 20;
  private static final int READ_COUNT = 1024;

  private final DurableLog source;
  private final DurableLog target;
  private final List<Member> members;

  private LogFork(DurableLog source, DurableLog target, List<Member> members) {
    this.source = source;
    this.target = target;
    this.members = members;
  }

  /**
   * Creates the log of {@code settings}, whose directory must be empty.
   *
   * @param source a log that was inspected from {@code checkpoint} on
   */
  public static void writeFork(
      DurableLog source, LogPosition checkpoint, LogSettings settings, LogEnvironment environment)
      throws IOException {
    try (DurableLog target = new DurableLog(settings, environment, new DurableLog.Listener() {})) {
      target.recover(LogPosition.START);
      new LogFork(source, target, settings.initialMembers()).copyLog(checkpoint);
    }
  }

  private void copyLog(LogPosition checkpoint) throws IOException {
    long coveredIndex = DurableLog.getCoveredIndex(checkpoint);
    int coveredTerm = Math.toIntExact(Math.max(checkpoint.term(), CommitPoint.FOUNDING_TERM));
    CommitPoint base = findBase(coveredIndex);
    if (base.index() > 0 && base.index() < coveredIndex) {
      target.resetTo(createPoint(base.index(), base.term(), base.membersIndex()));
      copyEntries(coveredIndex, coveredIndex);
    }
    LogTail tail = target.getTail();
    // The source may be damaged below the checkpoint, or end before it.
    if (tail.getLastIndex() != coveredIndex || tail.getTerm(coveredIndex) != coveredTerm) {
      long membersIndex = source.getTail().getLatestPoint().membersIndex();
      target.resetTo(createPoint(coveredIndex, coveredTerm, membersIndex));
    }
    copyEntries(source.getTail().getLastIndex(), source.getTail().getCommitPoint().index());
    target.saveVote(source.getStateFile().getTerm(), StateFile.NO_VOTE);
    // The parent may still run behind a partition, and feed a survivor that is recovered later.
    target.skipTerms();
    StateFile stateFile = target.getStateFile();
    stateFile.saveDiskStatus(StateFile.DiskStatus.MEMBER, stateFile.getIncarnation());
  }

  /** Returns the point from which other survivors can catch up without a store copy. */
  private CommitPoint findBase(long coveredIndex) {
    CommitPoint base = source.findCommitPoint(coveredIndex);
    for (int count = 0; count < MAX_SEGMENTS_BEFORE_CHECKPOINT; count++) {
      base = source.findCommitPoint(base.index() - 1);
    }
    return base;
  }

  private CommitPoint createPoint(long index, int term, long membersIndex) {
    long maxMembersIndex = isStandalone() ? CommitPoint.FOUNDING_INDEX : index;
    return new CommitPoint(
        index,
        term,
        Math.clamp(membersIndex, CommitPoint.FOUNDING_INDEX, maxMembersIndex),
        members,
        RejoinNonces.EMPTY);
  }

  /** A standalone server's log has only its founding membership. */
  private boolean isStandalone() {
    return members.size() == 1;
  }

  private Entry convertEntry(Entry entry) {
    if (entry.kind() == Entry.Kind.COMMAND) {
      return entry;
    }
    return entry.kind() == Entry.Kind.MEMBERS && !isStandalone()
        ? new Entry(entry.index(), entry.term(), entry.kind(), MemberCodec.encodeMembers(members))
        : new Entry(
            entry.index(), entry.term(), Entry.Kind.BARRIER, RejoinNonces.EMPTY.encodeNonces());
  }

  /** Continues the target through {@code lastIndex}, or as far as the source continues it. */
  private void copyEntries(long lastIndex, long commitIndex) throws IOException {
    LogTail tail = target.getTail();
    try (LogReader reader = source.createReader()) {
      while (tail.getLastIndex() < lastIndex) {
        long previousIndex = tail.getLastIndex();
        Batch batch = reader.readEntries(previousIndex + 1, lastIndex, READ_BYTES, READ_COUNT);
        if (batch == null || batch.previousTerm() != tail.getTerm(previousIndex)) {
          return;
        }
        for (Entry entry : batch.entries()) {
          target.appendEntry(convertEntry(entry));
        }
        target.commitThrough(Math.min(commitIndex, batch.getLastIndex()));
        target.awaitDurable();
        target.evictEntries(batch.getLastIndex());
      }
    }
  }
}
