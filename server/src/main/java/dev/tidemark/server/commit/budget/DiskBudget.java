package dev.tidemark.server.commit.budget;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Admits a commit only if it fits on the disks of a majority of the voters. A minority that is full
 * falls behind, as if it were down. A report of available space lags behind the commits, so the
 * bytes that it may not include yet are subtracted from it. The commit scheduler owns it.
 */
public final class DiskBudget {
  /** Servers report every second. One that has stopped is no help to a majority. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A voter has room until {@code admittedBytes} reaches {@code limitBytes}. */
  private record Report(long limitBytes, long nanos) {}

  private final Map<Integer, Report> reportsByMemberId = new TreeMap<>();

  private final Supplier<List<Integer>> voterIds;
  private final long startNanos;
  private long lowestLimitBytes = Long.MAX_VALUE;

  // Totals of this term.
  private long admittedBytes;
  private long appliedBytes;
  private long appliedBytesAtLastTick;

  /** What was applied at least one tick ago, which every report from now on includes. */
  private long writtenBytes;

  public DiskBudget(Supplier<List<Integer>> voterIds, long nowNanos) {
    this.voterIds = voterIds;
    startNanos = nowNanos;
  }

  public void recordReport(int memberId, long availableBytes, long nowNanos) {
    // A read replica reports Long.MAX_VALUE, and may become a voter before its next report.
    long limitBytes = writtenBytes + Math.min(availableBytes, Long.MAX_VALUE - writtenBytes);
    reportsByMemberId.put(memberId, new Report(limitBytes, nowNanos));
    lowestLimitBytes =
        reportsByMemberId.values().stream().mapToLong(Report::limitBytes).min().orElseThrow();
  }

  /**
   * Returns the refusal for a commit that writes {@code sizeBytes} to each disk, or null if it
   * fits.
   */
  public @Nullable Refused findRefusal(long sizeBytes, long nowNanos) {
    long requiredBytes = admittedBytes + sizeBytes;
    if (requiredBytes <= lowestLimitBytes) {
      return null;
    }
    List<Integer> ids = voterIds.get();
    List<Integer> fullIds = new ArrayList<>();
    int roomCount = 0;
    for (int id : ids) {
      // A voter counts as having room until its first report of this term is overdue.
      Report report = reportsByMemberId.getOrDefault(id, new Report(Long.MAX_VALUE, startNanos));
      if (nowNanos - report.nanos() >= REPORT_LIFETIME_NANOS) {
        continue;
      }
      if (requiredBytes > report.limitBytes()) {
        fullIds.add(id);
      } else {
        roomCount++;
      }
    }
    return fullIds.isEmpty() || roomCount > ids.size() / 2
        ? null
        : new Refused(
            ErrorCode.DISK_FULL,
            "The disk of server %s is nearly full, and only %s of %s voters have room; commits resume when a majority has space"
                .formatted(
                    fullIds.stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(" and of server ")),
                    roomCount,
                    ids.size()));
  }

  public void recordAdmitted(long sizeBytes) {
    admittedBytes += sizeBytes;
  }

  /** Replaces the {@code estimatedBytes} that were admitted with the {@code actualBytes}. */
  public void recordApplied(long estimatedBytes, long actualBytes) {
    admittedBytes += actualBytes - estimatedBytes;
    appliedBytes += actualBytes;
  }

  public void advanceTick() {
    writtenBytes = appliedBytesAtLastTick;
    appliedBytesAtLastTick = appliedBytes;
  }
}
