package dev.tidemark.replication.microraft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs MicroRaft's tasks in scaled time on the Raft thread, which owns this class. */
final class LibraryExecutor implements RaftNodeExecutor {
  private final RaftContext context;
  private final RaftThread thread;
  private final ScaledClock clock;
  private final Elections elections;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  LibraryExecutor(RaftContext context, RaftThread thread, ScaledClock clock, Elections elections) {
    this.context = context;
    this.thread = thread;
    this.clock = clock;
    this.elections = elections;
  }

  /** Only the node's API calls this, which the Raft thread uses between the library's tasks. */
  @Override
  public void execute(Runnable task) {
    task.run();
  }

  /** A flush task would count entries that are not yet durable; see {@link Leadership}. */
  @Override
  public void submit(Runnable task) {
    if (!(task instanceof FlushTask)) {
      thread.execute(task::run);
    }
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    int term = context.getNode().state().term();
    if (task instanceof LeaderElectionTimeoutTask) {
      scheduleCandidacyTimeout(term);
    } else if (task instanceof HeartbeatTask) {
      scheduleWithJitter(() -> runHeartbeat(task, delay, unit), clock.toRealNanos(delay, unit));
    } else {
      scheduleWithJitter(task::run, clock.toRealNanos(delay, unit));
    }
  }

  private void scheduleCandidacyTimeout(int term) {
    scheduleWithJitter(
        () -> {
          if (elections.isAwaitingTransfer()) {
            scheduleCandidacyTimeout(term);
          } else {
            elections.onCandidacyTimeout(term);
          }
        },
        elections.getTimeoutNanos());
  }

  /**
   * A server that is catching up knows only an old membership. The library would drop a leader that
   * is not in it, and elect this server if it was then the only voter.
   */
  private void runHeartbeat(Runnable task, long delay, TimeUnit unit) {
    RaftNodeImpl node = context.getNode();
    stepDownWithoutMajority(node);
    boolean followsLeader =
        node.state().leaderState() == null
            && node.state().leader() != null
            && !node.isLeaderHeartbeatTimeoutElapsed();
    if (followsLeader || !context.hasValidMembership()) {
      schedule(task, delay, unit);
    } else {
      task.run();
    }
  }

  /** The library keeps a leader that reaches half of the voters, which cannot commit. */
  private void stepDownWithoutMajority(RaftNodeImpl node) {
    LeaderState leaderState = node.state().leaderState();
    if (leaderState != null) {
      long nowMillis = clock.millis();
      long majorityMillis =
          leaderState.quorumResponseTimestamp(node.state().leaderElectionQuorumSize(), nowMillis);
      if (nowMillis - majorityMillis >= TimeUnit.SECONDS.toMillis(ScaledClock.TIMEOUT_SECONDS)) {
        node.toFollower(node.state().term());
      }
    }
  }

  /** The library's own jitter is too small in scaled time to prevent split votes. */
  private void scheduleWithJitter(IoTask task, long delayNanos) {
    thread.schedule(task, (long) (delayNanos * random.nextDouble(0.5, 1.5)));
  }
}
