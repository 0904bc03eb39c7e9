package dev.tidemark.server.copy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.transport.control.ControlException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the attempts at one store copy from taking less history because a member is briefly
 * unavailable. A copy's floor is permanent. One thread uses it.
 */
public final class CopyHistoryGuard {
  /** Covers a reboot. A member that is gone for good must not block a copy forever. */
  static final Duration HOLDER_TIMEOUT = Duration.ofMinutes(5);

  private @Nullable Long waitStartNanos;
  private boolean needsAllHistory;

  /**
   * Throws {@code UNAVAILABLE} while the attempt should wait for a source with more history.
   *
   * @param lastTid the end of the receiver's own state
   * @param receiverIsVerifiedVoter whether the installed copy would count toward a majority
   */
  public void checkSources(
      HistorySurvey survey,
      List<Member> members,
      long lastTid,
      boolean receiverIsVerifiedVoter,
      long minFreeBytes,
      long nowNanos) {
    needsAllHistory |= survey.needsAllHistory();
    List<Member> holders = survey.listUnavailableHolders(members, lastTid, minFreeBytes);
    if (holders.isEmpty()) {
      waitStartNanos = null;
      return;
    }
    if (waitStartNanos == null) {
      waitStartNanos = nowNanos;
    }
    boolean isClusterWaiting = receiverIsVerifiedVoter && !survey.hasMajority();
    if (!isClusterWaiting && nowNanos - waitStartNanos < HOLDER_TIMEOUT.toNanos()) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          ("The servers %s may have history that the available sources lack. The copy waits up to"
                  + " %s minutes for one of them to serve, or for their removal")
              .formatted(holders.stream().map(Member::id).toList(), HOLDER_TIMEOUT.toMinutes()));
    }
  }

  /** Returns whether any survey of this copy has found a member that lacks history. */
  public boolean needsAllHistory() {
    return needsAllHistory;
  }
}
