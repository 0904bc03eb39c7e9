package dev.tidemark.server.commit;

import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.state.ClusterFork;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Logs the commands that precede all others of a term: its epoch, or the start of a {@link
 * ClusterFork}. The commit scheduler owns it.
 */
final class TermStarter {
  private final CommitContext context;
  private final Proposer proposer;
  private final ReplicatedLog log;
  private final UUID epochId;
  private final Proposer.Completion completion;

  TermStarter(CommitContext context, Proposer proposer, Runnable onStarted) {
    this.context = context;
    this.proposer = proposer;
    log = context.environment().log();
    RandomGenerator random = context.environment().random();
    epochId = new UUID(random.nextLong(), random.nextLong());
    completion = CommitCoordinator.whenApplied(onStarted, _ -> {});
  }

  void startTerm() {
    if (ClusterFork.isPending(log, context.state().get())) {
      // The entries of earlier terms decide where the fork is, and may already contain it.
      proposer.propose(
          Command.Confirm.TERM_ONLY, CommitCoordinator.whenApplied(this::proposeStart, _ -> {}));
    } else {
      proposeStart();
    }
  }

  private void proposeStart() {
    ReplicatedState state = context.state().get();
    if (ClusterFork.isPending(log, state)) {
      UUID clusterId = Objects.requireNonNull(log.findClusterId());
      Instant now = context.environment().clock().instant();
      proposer.propose(ClusterFork.createCommand(state, clusterId, epochId, now), null);
      proposer.propose(new Command.RaiseFormatLevel(FormatLevels.MIN), completion);
    } else {
      proposer.proposeEpoch(epochId, state, completion);
    }
  }
}
