package dev.tidemark.server.commit;

import dev.tidemark.replication.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The format levels that the members have reported to one primary. The commit scheduler owns it.
 */
final class FormatLevelReports {
  /** Members report every second. One that is down may start again with an earlier release. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Report(int maxLevel, long receivedNanos) {}

  private final Map<Integer, Report> reportsByMemberId = new HashMap<>();

  void recordReport(int memberId, int maxLevel, long nowNanos) {
    reportsByMemberId.put(memberId, new Report(maxLevel, nowNanos));
  }

  /**
   * Returns the highest level that all {@code members} support, or 0 if one has no recent report.
   */
  int findCommonLevel(List<Member> members, long nowNanos) {
    return members.stream()
        .map(member -> reportsByMemberId.get(member.id()))
        .mapToInt(
            report ->
                report == null || nowNanos - report.receivedNanos() > REPORT_LIFETIME_NANOS
                    ? 0
                    : report.maxLevel())
        .min()
        .orElse(0);
  }
}
