package dev.tidemark.operations.backup;

import dev.tidemark.operations.backup.Increment.DatedCommit;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Turns the value of {@code restore --to} into a TID, by the commits that a backup holds. */
final class RestoreTarget implements AutoCloseable {
  /** Covers a commit's TID minus one, and the epoch starts that directly follow a commit. */
  private static final long MAX_TID_DISTANCE = 1000;

  private static final String EXPECTED_VALUES =
      "a TID, or a time with its zone such as 2027-01-07T10:00:00Z";

  private final Repository repository;
  private final BackupManifest manifest;
  private final long firstTid;

  /** The last TID for which the base's change log is read. The increments have all later ones. */
  private final long baseTid;

  private final List<Increment> increments;
  private final BaseChangeLog baseChanges;

  /** The last commit that has no time but its TID. */
  private long lastVersion1Tid;

  private RestoreTarget(Repository repository, BackupManifest manifest, Base base)
      throws IOException {
    this.repository = repository;
    this.manifest = manifest;
    firstTid = base.firstTid();
    increments = manifest.readIncrements(repository, base.lastTid());
    long chainStartTid =
        increments.isEmpty() ? manifest.position().tid() : increments.getFirst().afterTid();
    baseTid = Math.max(base.lastTid(), chainStartTid);
    baseChanges = new BaseChangeLog(repository, base);
  }

  /**
   * The oldest base and the increments decide every target from that base's {@code firstTid} on. A
   * later base decides only earlier targets, since its change log may be trimmed or damaged.
   */
  static long resolveTid(Repository repository, BackupManifest manifest, String text)
      throws IOException {
    Base oldestBase = manifest.getOldestBase();
    try (RestoreTarget target = new RestoreTarget(repository, manifest, oldestBase)) {
      return target.findTid(text);
    } catch (CommandException refusal) {
      Base laterBase = manifest.findEarliestHistoryBase();
      if (refusal.getExitCode() != ExitCode.USAGE || laterBase.equals(oldestBase)) {
        throw refusal;
      }
      try (RestoreTarget target = new RestoreTarget(repository, manifest, laterBase)) {
        long tid = target.findTid(text);
        if (tid >= oldestBase.firstTid()) {
          throw refusal;
        }
        return tid;
      }
    }
  }

  @Override
  public void close() {
    baseChanges.close();
  }

  private long findTid(String text) throws IOException {
    if (text.matches("\\d{1,18}")) {
      long tid = Long.parseLong(text);
      checkTid(tid);
      return tid;
    }
    try {
      return findTidAt(Tids.fromInstant(OffsetDateTime.parse(text).toInstant()));
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new CommandException(
          ExitCode.USAGE, "--to: expected " + EXPECTED_VALUES + ", not " + text);
    }
  }

  /**
   * Refuses a number that may have been meant as a time: one that is far from every commit's TID,
   * unless it selects the same state as a time in microseconds.
   */
  private void checkTid(long tid) throws IOException {
    if (tid == manifest.position().tid()) {
      return;
    }
    if (tid < firstTid || tid > manifest.position().tid()) {
      throw createTidRefusal(
          tid, "the backup covers TIDs %s to %s".formatted(firstTid, manifest.position().tid()));
    }
    // StateRestorer explains the refusal of such a TID.
    boolean inexact =
        increments.stream()
            .anyMatch(
                increment ->
                    !increment.exact() && increment.afterTid() < tid && tid <= increment.lastTid());
    if (inexact) {
      return;
    }
    if (baseChanges.hasFirstCommit() && !hasCommit(0, tid)) {
      throw createTidRefusal(tid, "it precedes the database's first commit");
    }
    if (tid - firstTid > MAX_TID_DISTANCE
        && !hasCommit(tid - MAX_TID_DISTANCE, tid + MAX_TID_DISTANCE)
        && !isEquivalentTime(tid)) {
      throw createTidRefusal(tid, "no commit in the backup has that TID");
    }
  }

  private boolean isEquivalentTime(long tid) throws IOException {
    long timeTid;
    try {
      timeTid = findTidAt(tid);
    } catch (CommandException refusal) {
      if (refusal.getExitCode() != ExitCode.USAGE) {
        throw refusal;
      }
      return false;
    }
    return !hasCommit(Math.min(tid, timeTid), Math.max(tid, timeTid));
  }

  private static CommandException createTidRefusal(long tid, String reason) {
    return new CommandException(
        ExitCode.USAGE,
        "--to: cannot restore to %s: %s. Expected %s; not a Unix time or a compact date"
            .formatted(tid, reason, EXPECTED_VALUES));
  }

  /** Returns whether the backup has a commit in {@code (afterTid, maxTid]}. */
  private boolean hasCommit(long afterTid, long maxTid) throws IOException {
    AtomicBoolean found = new AtomicBoolean();
    // Servers tolerate damage in their change log, so it must not prevent a restore to a TID.
    if (!baseChanges.visitCommits(afterTid, maxTid, _ -> found.getAndSet(true))) {
      return maxTid >= Tids.MIN_CLOCK_TID;
    }
    for (Increment increment : increments) {
      if (!found.get() && increment.lastTid() > afterTid && increment.afterTid() < maxTid) {
        increment.forEachCommit(
            repository,
            commit ->
                found.compareAndSet(false, afterTid < commit.tid() && commit.tid() <= maxTid));
      }
    }
    return found.get();
  }

  private long findTidAt(long targetMicros) throws IOException {
    long nowMicros = Math.max(Tids.fromInstant(Instant.now()), manifest.updateTimeMicros());
    TimeTarget target = new TimeTarget(targetMicros, nowMicros);
    boolean intact =
        baseChanges.visitCommits(
            0,
            baseTid,
            commit -> {
              target.addCommit(
                  commit.tid(),
                  getTime(commit.tid(), commit.record()),
                  commit.record().getClientMicros());
              return true;
            });
    if (!intact || !baseChanges.reachesTid(baseTid)) {
      target.addCommit(baseTid, CommitTime.UNKNOWN, 0);
    }
    for (Increment increment : increments) {
      addIncrement(target, increment);
    }
    long tid = target.findTid();
    if (tid <= lastVersion1Tid
        && Version1ClockReadings.hasDisagreement(repository.getStorage(), targetMicros)) {
      throw target.createRefusal("the TIDs near it disagree with the backup's clock");
    }
    // No commit lies between the two, so an idle database has the same state at firstTid.
    boolean idle = target.getFirstAfterTid() == 0 || target.getFirstAfterTid() > firstTid;
    if (tid < firstTid && !idle) {
      throw target.createRefusal("the backup covers only TIDs from " + firstTid);
    }
    return Math.max(tid, firstTid);
  }

  private void addIncrement(TimeTarget target, Increment increment) throws IOException {
    List<DatedCommit> ends = increment.datedEnds();
    if (!ends.isEmpty()
        && increment.afterTid() >= baseTid
        && target.tryAddRange(ends.getFirst(), ends.getLast())) {
      return;
    }
    increment.forEachCommit(
        repository,
        commit -> {
          if (commit.tid() > baseTid) {
            if (!increment.exact()) {
              // It lacks the commits whose versions were all superseded.
              target.addCommit(commit.tid() - 1, CommitTime.UNKNOWN, 0);
            }
            CommitRecord record = CommitRecord.wrapBytes(commit.record());
            target.addCommit(commit.tid(), getTime(commit.tid(), record), record.getClientMicros());
          }
        });
  }

  private CommitTime getTime(long tid, CommitRecord record) {
    CommitTime time = record.getTime();
    if (time != null) {
      return time;
    }
    lastVersion1Tid = tid;
    return CommitTime.createExact(tid);
  }
}
