package dev.tidemark.server.site;

import dev.tidemark.server.status.MemberLag;
import dev.tidemark.server.status.ServerStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the primary's position with the last one that each member reported. Thread-safe. */
final class LagTracker {
  /** The {@code primaryTerm} of any other server than the primary. */
  static final long NO_TERM = -1;

  /** A time, in the units of TIDs, at which a member had every commit that this server had. */
  private record Match(long primaryTerm, long micros) {}

  private final Map<Integer, ServerStatus> statusesByMemberId = new HashMap<>();
  private final Map<Integer, Match> matchesByMemberId = new HashMap<>();
  private final Map<Integer, MemberLag> lagsByMemberId = new HashMap<>();

  /**
   * Takes the result of one request.
   *
   * @param status null if the member did not answer
   * @param commitCount the primary's, read after the request
   * @param nowMicros the later of the time and the primary's last TID
   * @param primaryTerm the term that this server leads and has applied an entry of, or {@link
   *     #NO_TERM}
   */
  synchronized void recordStatus(
      int memberId,
      @Nullable ServerStatus status,
      long commitCount,
      long nowMicros,
      long primaryTerm) {
    ServerStatus previous = statusesByMemberId.get(memberId);
    ServerStatus latest = status == null ? previous : status;
    if (latest == null) {
      return;
    }
    statusesByMemberId.put(memberId, latest);
    long lagCommits = Math.max(0, commitCount - latest.commitCount());
    if (lagCommits == 0) {
      matchesByMemberId.put(memberId, new Match(primaryTerm, nowMicros));
    } else if (previous != null && latest.commitCount() < previous.commitCount()) {
      matchesByMemberId.remove(memberId);
    }
    long lagMicros =
        lagCommits == 0 ? 0 : nowMicros - getCurrentMicros(memberId, latest, primaryTerm);
    lagsByMemberId.put(
        memberId,
        new MemberLag(
            memberId, latest.site(), lagCommits, Math.ceilDiv(Math.max(0, lagMicros), 1000)));
  }

  /**
   * Returns a time at which the member had every commit. On an idle cluster, its last TID alone
   * would overstate the age of the next commit. A match counts only within the term in which this
   * server was the primary: otherwise this server may have lacked commits itself.
   */
  private long getCurrentMicros(int memberId, ServerStatus status, long primaryTerm) {
    Match match = matchesByMemberId.get(memberId);
    return match != null && primaryTerm != NO_TERM && match.primaryTerm() == primaryTerm
        ? Math.max(match.micros(), status.lastTid())
        : status.lastTid();
  }

  synchronized MemberLag getLag(int memberId) {
    return lagsByMemberId.getOrDefault(memberId, new MemberLag(memberId, "", null, null));
  }
}
