package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Confirms that this server is current, for handshakes and leases (P6). A round sends a fresh nonce
 * through the replicated log; when this server applies it, it has applied every commit that was
 * saved before the round began. A deposed primary or an isolated standby completes no round, and no
 * clock is involved. One round serves every request made before it began.
 *
 * <p>Any thread may call it. Rounds start on the commit scheduler.
 */
public final class Barriers {
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Rounds also carry this server's pins and disk state, so they never stop. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than an election, and short enough that clients move before their leases end. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * A primary that hands over learns of its successor within this time. One that does not is cut
   * off from the majority, which is already electing, so its clients gain nothing by waiting.
   */
  private static final long SUCCESSOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Covers the difference between the start times of servers that are started together. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The default lease. A server whose rounds take longer can grant no client a valid one. */
  private static final long MAX_ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * The fastest round rises by this fraction a round, so that it follows a more distant primary.
   */
  private static final int MIN_ROUND_DRIFT_DIVISOR = 256;

  private record OpenRound(long round, long startNanos) {}

  /** Rounds up to {@code round} are complete, and covered by the commits up to {@code tid}. */
  record Confirmation(long round, long tid) {}

  private final Scheduler scheduler;
  private final long nonceBase;
  private final long startNanos;
  private final LongConsumer sender;

  /** The open rounds that started within {@link #MAX_ROUND_NANOS}, and the last one before. */
  private final Deque<OpenRound> openRounds = new ArrayDeque<>();

  private volatile Confirmation confirmation = new Confirmation(0, 0);
  private long startedRound;
  private long requestedRound;
  private long lastStartNanos;
  private long waitingSinceNanos;
  private long lastProposalNanos;
  private long minRoundNanos = MAX_ROUND_NANOS;
  private volatile long lastApplyNanos;
  private boolean startScheduled;
  private boolean deposed;
  private long deposedSinceNanos;

  /** {@code sender} submits a barrier with the given nonce; {@code nonceBase} is random. */
  public Barriers(Scheduler scheduler, long nonceBase, LongConsumer sender) {
    this.scheduler = scheduler;
    this.nonceBase = nonceBase;
    this.sender = sender;
    this.startNanos = scheduler.getNanos();
    this.lastProposalNanos = scheduler.getNanos() - STALL_TIMEOUT_NANOS;
  }

  public void start() {
    request(true);
    scheduler.schedule(ROUND_INTERVAL_NANOS, this::tick);
  }

  /** Returns the round whose completion covers every commit saved before this call. */
  public synchronized long request(boolean urgent) {
    requestedRound = startedRound + 1;
    if (urgent && !startScheduled) {
      startScheduled = true;
      scheduler.execute(this::startRound);
    }
    return requestedRound;
  }

  /** Returns whether {@code nonce} belongs to an incomplete round of this process. */
  public synchronized boolean isOpenRound(long nonce) {
    long round = nonce - nonceBase;
    return round > confirmation.round() && round <= startedRound;
  }

  /**
   * Completes the open round whose nonce was applied, and all earlier ones. Returns by how many
   * nanoseconds the oldest of them was slower than the fastest recent round.
   */
  public synchronized long complete(long nonce, long lastTid) {
    confirmation = new Confirmation(nonce - nonceBase, lastTid);
    waitingSinceNanos = scheduler.getNanos();
    long roundNanos = 0;
    while (!openRounds.isEmpty() && openRounds.getFirst().round() <= confirmation.round()) {
      roundNanos = Math.max(roundNanos, waitingSinceNanos - openRounds.removeFirst().startNanos());
    }
    if (roundNanos > 0) {
      minRoundNanos = Math.min(roundNanos, minRoundNanos + minRoundNanos / MIN_ROUND_DRIFT_DIVISOR);
    }
    return Math.max(0, roundNanos - minRoundNanos);
  }

  Confirmation getConfirmation() {
    return confirmation;
  }

  /** Records that the primary has taken a round, which this server will therefore apply. */
  public synchronized void recordProposedRound() {
    lastProposalNanos = scheduler.getNanos();
  }

  /** Records that this server has applied any entry. */
  public void recordAppliedEntry() {
    lastApplyNanos = scheduler.getNanos();
  }

  /** Sets whether this server has lost the primary role and knows no successor. */
  public synchronized void setDeposed(boolean deposed) {
    this.deposed = deposed;
    deposedSinceNanos = scheduler.getNanos();
  }

  /** Returns whether rounds have stopped completing, so that clients should use another server. */
  public synchronized boolean isStalled() {
    long nowNanos = scheduler.getNanos();
    return (deposed && nowNanos - deposedSinceNanos > SUCCESSOR_TIMEOUT_NANOS)
        || (startedRound > confirmation.round()
            && nowNanos - waitingSinceNanos > STALL_TIMEOUT_NANOS
            && !isApplyingBacklog(nowNanos));
  }

  /** Returns whether this server has just started, and its first round is incomplete. */
  boolean isStarting() {
    return confirmation.round() == 0 && scheduler.getNanos() - startNanos < START_TIMEOUT_NANOS;
  }

  public boolean isCurrent() {
    return confirmation.round() > 0 && !isStalled();
  }

  public boolean canGrantLeases() {
    return isCurrent() && !isLagging();
  }

  /** Returns whether this server applies the log so late that its leases end before they arrive. */
  public synchronized boolean isLagging() {
    return !openRounds.isEmpty()
        && scheduler.getNanos() - openRounds.getFirst().startNanos() > MAX_ROUND_NANOS;
  }

  /**
   * Returns whether the open rounds only wait behind entries that are being applied, and can still
   * complete within a lease. Applied entries alone prove nothing, since the log's port may work
   * while the primary's other port is unreachable.
   */
  private boolean isApplyingBacklog(long nowNanos) {
    return nowNanos - lastProposalNanos <= STALL_TIMEOUT_NANOS
        && nowNanos - lastApplyNanos <= STALL_TIMEOUT_NANOS
        && !isLagging();
  }

  private void tick() {
    if (isRoundDue()) {
      startRound();
    }
    scheduler.schedule(ROUND_INTERVAL_NANOS, this::tick);
  }

  /** A lost round is not resent: the next one replaces it. */
  private synchronized boolean isRoundDue() {
    return Math.max(requestedRound, startedRound) > confirmation.round()
        || scheduler.getNanos() - lastStartNanos >= IDLE_INTERVAL_NANOS;
  }

  private void startRound() {
    long round;
    synchronized (this) {
      startScheduled = false;
      lastStartNanos = scheduler.getNanos();
      if (startedRound == confirmation.round()) {
        waitingSinceNanos = lastStartNanos;
      }
      round = ++startedRound;
      recordRoundStart();
    }
    sender.accept(nonceBase + round);
  }

  private void recordRoundStart() {
    OpenRound lastOverdue = null;
    while (isLagging()) {
      lastOverdue = openRounds.removeFirst();
    }
    if (lastOverdue != null) {
      openRounds.addFirst(lastOverdue);
    }
    openRounds.addLast(new OpenRound(startedRound, lastStartNanos));
  }
}
