package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.Member;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FormatLevelReportsTest {
  private static final List<Member> MEMBERS =
      List.of(new Member(0, "a", "b", true), new Member(1, "c", "d", false));

  @Test
  void commonLevelNeedsARecentReportFromEveryMemberAndReadReplica() {
    FormatLevelReports reports = new FormatLevelReports();
    reports.recordReport(0, 5, 0);
    reports.recordReport(7, 3, 0);
    assertThat(reports.findCommonLevel(MEMBERS, 0)).isZero();

    reports.recordReport(1, 4, 0);
    assertThat(reports.findCommonLevel(MEMBERS, 0)).isEqualTo(4);

    long laterNanos = TimeUnit.SECONDS.toNanos(4);
    reports.recordReport(0, 5, laterNanos);
    assertThat(reports.findCommonLevel(MEMBERS, laterNanos)).isZero();
  }
}
