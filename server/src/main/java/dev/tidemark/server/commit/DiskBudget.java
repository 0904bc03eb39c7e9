package dev.tidemark.server.commit;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits a commit only if it fits on every voter's disk. A report of available space lags behind
 * the commits, so the bytes that it may not include yet are subtracted from it. The commit
 * scheduler owns it.
 */
final class DiskBudget {
  /** A commit is written to the log and to the store. */
  private static final int COPIES_PER_DISK = 2;

  /** Servers report every second. One that has stopped must not block commits. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A voter has room until {@code admittedBytes} reaches {@code limitBytes}. */
  private record Report(long limitBytes, long nanos) {}

  private final Map<Integer, Report> reportsByMemberId = new TreeMap<>();

  // Totals of this term.
  private long admittedBytes;
  private long appliedBytes;
  private long appliedBytesAtLastTick;

  /** What was applied at least one tick ago, which every report from now on includes. */
  private long writtenBytes;

  void recordReport(int memberId, long availableBytes, long nowNanos) {
    reportsByMemberId.put(
        memberId, new Report(writtenBytes + availableBytes / COPIES_PER_DISK, nowNanos));
  }

  /** Returns the refusal for a commit of {@code sizeBytes}, or null if it fits. */
  @Nullable Refused findRefusal(long sizeBytes, long nowNanos) {
    for (Map.Entry<Integer, Report> entry : reportsByMemberId.entrySet()) {
      Report report = entry.getValue();
      if (admittedBytes + sizeBytes > report.limitBytes()
          && nowNanos - report.nanos() < REPORT_LIFETIME_NANOS) {
        return new Refused(
            ErrorCode.DISK_FULL,
            "The disk of server %s is nearly full; commits resume when it has space"
                .formatted(entry.getKey()));
      }
    }
    return null;
  }

  void recordAdmitted(long sizeBytes) {
    admittedBytes += sizeBytes;
  }

  void recordApplied(long sizeBytes) {
    appliedBytes += sizeBytes;
  }

  void advanceTick() {
    writtenBytes = appliedBytesAtLastTick;
    appliedBytesAtLastTick = appliedBytes;
  }
}
