package dev.tidemark.storage;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.ListCommits;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes every call to another change log. */
public abstract class ForwardingChangeLog implements ChangeLog {
  private final ChangeLog changeLog;

  protected ForwardingChangeLog(ChangeLog changeLog) {
    this.changeLog = changeLog;
  }

  @Override
  public long getLastTid() {
    return changeLog.getLastTid();
  }

  @Override
  public long getExactFloorTid() {
    return changeLog.getExactFloorTid();
  }

  @Override
  public long getSummaryFloorTid() {
    return changeLog.getSummaryFloorTid();
  }

  @Override
  public void append(
      long tid, @Nullable CommitId commitId, byte[] invalidation, CommitRecord record) {
    changeLog.append(tid, commitId, invalidation, record);
  }

  @Override
  public @Nullable Invalidations read(long afterTid, long maxTid, int maxBytes) {
    return changeLog.read(afterTid, maxTid, maxBytes);
  }

  @Override
  public @Nullable Invalidations readFromPeers(long afterTid, long maxTid, int maxBytes) {
    return changeLog.readFromPeers(afterTid, maxTid, maxBytes);
  }

  @Override
  public @Nullable CommitRecord findRecordOnPeers(long tid) {
    return changeLog.findRecordOnPeers(tid);
  }

  @Override
  public @Nullable CommitList listCommitsOnPeers(ListCommits request) {
    return changeLog.listCommitsOnPeers(request);
  }

  @Override
  public boolean visitCommits(long afterTid, long maxTid, Predicate<Commit> visitor) {
    return changeLog.visitCommits(afterTid, maxTid, visitor);
  }

  @Override
  public @Nullable Summary readSummary(long afterTid, long maxTid) {
    return changeLog.readSummary(afterTid, maxTid);
  }

  @Override
  public long findCommit(CommitId commitId) {
    return changeLog.findCommit(commitId);
  }

  @Override
  public void compact(long exactTid, long summaryTid) {
    changeLog.compact(exactTid, summaryTid);
  }

  @Override
  public void sync() {
    changeLog.sync();
  }

  @Override
  public void exportTo(Path directory) {
    changeLog.exportTo(directory);
  }

  @Override
  public void close() {
    changeLog.close();
  }
}
