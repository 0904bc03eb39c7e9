package dev.tidemark.server.site;

import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the primary's position with the last one that each member reported. Thread-safe. */
final class LagTracker {
  /**
   * @param currentMicros a time at which the member had every commit, in the units of TIDs
   */
  private record Report(String site, long commitCount, long currentMicros) {}

  private final Map<Integer, Report> reportsByMemberId = new HashMap<>();
  private final Map<Integer, MemberLag> lagsByMemberId = new HashMap<>();

  /**
   * Takes the result of one request.
   *
   * @param status null if the member did not answer
   * @param commitCount the primary's, read after the request
   * @param nowMicros the later of the time and the primary's last TID
   */
  synchronized void recordStatus(
      int memberId, @Nullable ServerStatus status, long commitCount, long nowMicros) {
    Report report = reportsByMemberId.get(memberId);
    if (status != null) {
      // On an idle cluster, the last TID alone would overstate the age of the next commit.
      long earlierMicros =
          report == null || status.commitCount() < report.commitCount()
              ? 0
              : report.currentMicros();
      report =
          new Report(
              status.site(), status.commitCount(), Math.max(earlierMicros, status.lastTid()));
    }
    if (report != null) {
      long lagCommits = Math.max(0, commitCount - report.commitCount());
      long currentMicros = lagCommits == 0 ? nowMicros : report.currentMicros();
      long lagMillis = Math.ceilDiv(Math.max(0, nowMicros - currentMicros), 1000);
      reportsByMemberId.put(
          memberId, new Report(report.site(), report.commitCount(), currentMicros));
      lagsByMemberId.put(memberId, new MemberLag(memberId, report.site(), lagCommits, lagMillis));
    }
  }

  synchronized MemberLag getLag(int memberId) {
    return lagsByMemberId.getOrDefault(memberId, new MemberLag(memberId, "", null, null));
  }
}
