package dev.tidemark.server.commit;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Mutation;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.commit.admission.FlowKey;
import dev.tidemark.server.commit.admission.ProposalQueue;
import dev.tidemark.server.commit.clock.ClusterClock;
import dev.tidemark.server.commit.validation.CommitCost;
import dev.tidemark.server.state.Command;
import dev.tidemark.server.state.Entry;
import dev.tidemark.server.state.EntryCodec;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.TidResidue;
import dev.tidemark.server.state.WritesEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs one term's commands into log entries and assigns TIDs in log order. While the window of
 * entries in flight is full, or the {@link EntryPacer} says so, commits accumulate and then share
 * an entry. A large commit adds one part to each entry, so small ones pass it. Commits wait in the
 * {@link ProposalQueue}, and barriers and other commands pass them all. The commit scheduler owns
 * it.
 */
final class Proposer {
  /** Enough that a commit reaches the followers during a slow write, and joins their next one. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 32;

  /** The window's size in bytes, as parts of a large commit. A small commit may wait for these. */
  private static final int MAX_PARTS_IN_FLIGHT = 4;

  /** The party that waits for a command. Exactly one method is called, once. */
  interface Completion {
    /** Gets a saved commit's TID, an allocation's first OID, or else 0. */
    void onApplied(long result);

    /** The term ended. If {@code appended}, the command may have taken effect. */
    void onAbandoned(boolean appended);
  }

  /** The party that waits for a commit. */
  interface CommitCompletion extends Completion {
    /** The commit has left the queue, and enters the log. */
    void onLogged();

    /**
     * The commit is in the log, and will be applied as {@code tid} unless the term ends. There is
     * no such call if a fence may precede it.
     */
    void onAppended(long tid);

    /** Replaces all other calls: the commit has waited too long, and is not logged. */
    void onShed(Refused refusal);
  }

  /** A command that is made when its entry is, which is when its TID is known. */
  private record Queued(Supplier<Command> factory, @Nullable Completion completion) {}

  private record QueuedCommit(
      CommitId commitId,
      List<Mutation> writes,
      CommitRecord record,
      long work,
      boolean isStaged,
      CommitCompletion completion)
      implements ProposalQueue.Commit {}

  /** The large commit whose parts are being logged. */
  private static final class StagedCommit {
    final QueuedCommit commit;
    final WritesEncoder encoder;
    long remainingWork;

    StagedCommit(QueuedCommit commit) {
      this.commit = commit;
      this.encoder = new WritesEncoder(commit.writes(), commit.record());
      this.remainingWork = commit.work();
    }
  }

  private record SentEntry(int sizeBytes, List<@Nullable Completion> completions) {}

  private final long term;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final ClusterClock clock;
  private final Supplier<ReplicatedState> appliedState;
  private final int maxInlineBytes;
  private final Queue<Queued> queue = new ArrayDeque<>();
  private final ProposalQueue<QueuedCommit> commits;
  private final EntryPacer pacer;
  private final Queue<SentEntry> entriesInFlight = new ArrayDeque<>();

  /** The writes of the large commits whose first part is not applied yet, in log order. */
  private final Queue<List<Mutation>> proposedWrites = new ConcurrentLinkedQueue<>();

  private @Nullable StagedCommit staged;
  private long bytesInFlight;
  private long nextSequence;
  private long lastFenceSequence = -1;
  private long loggedCommitFloorTid;
  private TidResidue residue;
  private long lastAssignedTid;
  private boolean flushScheduled;
  private boolean pollScheduled;
  private boolean pacedFlushScheduled;

  /** The time of the entry that is being built. */
  private CommitTime entryTime = CommitTime.UNKNOWN;

  Proposer(long term, CommitContext context) {
    this.term = term;
    this.log = context.environment().log();
    this.clock = context.clock();
    this.appliedState = context.state();
    this.scheduler = context.scheduler();
    this.maxInlineBytes = context.settings().maxInlineCommitBytes();
    this.pacer = new EntryPacer(maxInlineBytes, scheduler.getNanos());
    this.commits =
        new ProposalQueue<>(
            term,
            context.environment().memberId(),
            memberId -> log.listVoterIds().contains(memberId),
            scheduler,
            context.counters().admission,
            (commit, refusal) -> commit.completion().onShed(refusal));
    ReplicatedState state = context.state().get();
    this.residue = state.getTidResidue();
    this.lastAssignedTid = state.getLastTid();
  }

  /** Proposes the commands that precede all others of this term. */
  void proposeEpoch(UUID epochId, ReplicatedState state, Completion completion) {
    continueAfter(state);
    enqueue(() -> new Command.StartEpoch(assignTid(), epochId, state.getRestoredTid()), null);
    propose(new Command.RaiseFormatLevel(FormatLevels.MIN), completion);
  }

  /** Takes the last TID and the residue, which are final once the epoch is applied. */
  void continueAfter(ReplicatedState state) {
    residue = state.getTidResidue();
    lastAssignedTid = state.getLastTid();
  }

  void propose(Command command, @Nullable Completion completion) {
    enqueue(() -> command, completion);
  }

  /** Proposes a commit. Its time is added to {@code record} when its TID is assigned. */
  void proposeCommit(
      FlowKey flow,
      long work,
      CommitId commitId,
      List<Write> votedWrites,
      CommitRecord record,
      CommitCompletion completion) {
    List<Mutation> writes = Write.viewMutations(votedWrites);
    long sizeBytes = (long) EntryCodec.getSize(writes) + EntryCodec.getSize(record);
    boolean isStaged = sizeBytes > maxInlineBytes;
    pacer.recordQueuedCommit(flow, sizeBytes, scheduler.getNanos());
    commits.addCommit(
        flow,
        new QueuedCommit(commitId, writes, record, work, isStaged, completion),
        scheduler.getNanos());
    scheduleFlush();
  }

  /**
   * Removes a large commit that waits while another client's is being staged. If this returns true,
   * no part of it is logged, and its completion is not called.
   */
  boolean withdrawQueuedCommit(FlowKey flow, CommitId commitId) {
    return staged != null
        && staged.commit.commitId().clientId() != commitId.clientId()
        && commits.removeCommit(
            flow, queued -> queued.isStaged() && queued.commitId().equals(commitId));
  }

  /** Returns the queue of validated commits, whose length limits the admission of further ones. */
  ProposalQueue<?> getProposalQueue() {
    return commits;
  }

  long getLastAssignedTid() {
    return lastAssignedTid;
  }

  void recordProgress(ApplyProgress progress) {
    commits.recordProgress(progress, scheduler.getNanos());
    if (hasWaitingCommit()) {
      scheduleFlush();
    }
  }

  /** Returns the writes of the next large commit that is applied. The apply thread calls it. */
  List<Mutation> takeProposedWrites() {
    List<Mutation> writes = proposedWrites.poll();
    return writes == null ? List.of() : writes;
  }

  /** Completes the oldest entry in flight; the state machine accepts them only in sequence. */
  void onEntryApplied(Entry entry, long[] results, ApplyProgress progress) {
    long expectedSequence = nextSequence - entriesInFlight.size();
    Invariant.check(
        entry.sequence() == expectedSequence,
        "entries are applied in sequence",
        entry.sequence(),
        expectedSequence);
    SentEntry sent = entriesInFlight.remove();
    bytesInFlight -= sent.sizeBytes();
    commits.recordOwnProgress(progress, scheduler.getNanos());
    List<@Nullable Completion> completions = sent.completions();
    for (int index = 0; index < completions.size(); index++) {
      Completion completion = completions.get(index);
      if (completion != null) {
        completion.onApplied(results[index]);
      }
    }
    flush();
  }

  void close() {
    entriesInFlight.forEach(
        sent -> sent.completions().forEach(completion -> abandon(completion, true)));
    queue.forEach(queued -> abandon(queued.completion(), false));
    commits.removeAllCommits().forEach(commit -> abandon(commit.completion(), false));
    if (staged != null) {
      abandon(staged.commit.completion(), false);
    }
    entriesInFlight.clear();
    queue.clear();
    staged = null;
    proposedWrites.clear();
  }

  private static void abandon(@Nullable Completion completion, boolean appended) {
    if (completion != null) {
      completion.onAbandoned(appended);
    }
  }

  private long assignTid() {
    long clusterMicros = entryTime.isKnown() ? entryTime.micros() : clock.getClusterMicros();
    lastAssignedTid = residue.alignTid(Math.max(lastAssignedTid + 1, clusterMicros));
    return lastAssignedTid;
  }

  private void enqueue(Supplier<Command> factory, @Nullable Completion completion) {
    queue.add(new Queued(factory, completion));
    scheduleFlush();
  }

  /** Flushes behind the tasks already submitted, so that their commands share the entry. */
  private void scheduleFlush() {
    if (!flushScheduled && isWindowOpen()) {
      flushScheduled = true;
      scheduler.execute(
          () -> {
            flushScheduled = false;
            flush();
          });
    }
  }

  private boolean isWindowOpen() {
    return entriesInFlight.size() < MAX_ENTRIES_IN_FLIGHT
        && bytesInFlight < (long) MAX_PARTS_IN_FLIGHT * maxInlineBytes;
  }

  private boolean hasWaitingCommit() {
    return staged != null || !commits.isEmpty();
  }

  private void flush() {
    while (isWindowOpen() && (!queue.isEmpty() || hasWaitingCommit())) {
      long nowNanos = scheduler.getNanos();
      long delayNanos = queue.isEmpty() && staged == null ? pacer.getDelayNanos(nowNanos) : 0;
      if (delayNanos > 0) {
        schedulePacedFlush(delayNanos);
        return;
      }
      if (!appendEntry(nowNanos)) {
        schedulePoll(nowNanos);
        return;
      }
    }
  }

  private void schedulePacedFlush(long delayNanos) {
    if (!pacedFlushScheduled) {
      pacedFlushScheduled = true;
      scheduler.schedule(
          delayNanos,
          () -> {
            pacedFlushScheduled = false;
            flush();
          });
    }
  }

  /** The members' backlog also shrinks between their reports. */
  private void schedulePoll(long nowNanos) {
    if (!pollScheduled) {
      pollScheduled = true;
      scheduler.schedule(
          commits.getPollDelayNanos(nowNanos),
          () -> {
            pollScheduled = false;
            flush();
          });
    }
  }

  /** Returns false if nothing may be logged now. */
  private boolean appendEntry(long nowNanos) {
    entryTime = clock.readCommitTime();
    List<Command> commands = new ArrayList<>();
    List<@Nullable Completion> completions = new ArrayList<>();
    for (int size = 0; size < maxInlineBytes; size += EntryCodec.getSize(commands.getLast())) {
      Queued queued = queue.isEmpty() ? pollInlineCommit(nowNanos) : queue.remove();
      if (queued == null) {
        break;
      }
      commands.add(queued.factory().get());
      completions.add(queued.completion());
    }
    addNextPart(commands, completions, nowNanos);
    if (commands.isEmpty()) {
      return false;
    }
    commits.recordEntry(nextSequence, nowNanos);
    byte[] entry = EntryCodec.encode(new Entry(term, nextSequence++, commands));
    entriesInFlight.add(new SentEntry(entry.length, completions));
    pacer.recordEntry(commits.isEmpty(), nowNanos);
    bytesInFlight += entry.length;
    log.append(term, entry);
    reportAppendedCommits(commands, completions);
    return true;
  }

  private void reportAppendedCommits(
      List<Command> commands, List<@Nullable Completion> completions) {
    for (int index = 0; index < commands.size(); index++) {
      Completion completion = completions.get(index);
      switch (commands.get(index)) {
        case Command.Fence _ -> lastFenceSequence = nextSequence - 1;
        case Command.Tick tick ->
            loggedCommitFloorTid = Math.max(loggedCommitFloorTid, tick.commitFloorTid());
        case Command.Commit commit -> reportAppended(commit.commitId(), commit.tid(), completion);
        case Command.CommitStaged commit ->
            reportAppended(commit.commitId(), commit.tid(), completion);
        default -> {}
      }
    }
  }

  private void reportAppended(CommitId commitId, long tid, @Nullable Completion completion) {
    if (completion instanceof CommitCompletion commit
        && lastFenceSequence < nextSequence - entriesInFlight.size()
        && commitId.baseTid() >= loggedCommitFloorTid
        && appliedState.get().acceptsCommit(commitId)) {
      commit.onAppended(tid);
    }
  }

  /** Starts to stage a large commit if its turn comes first. */
  private @Nullable Queued pollInlineCommit(long nowNanos) {
    QueuedCommit commit = commits.pollCommit(staged == null, nowNanos);
    if (commit == null) {
      return null;
    }
    commit.completion().onLogged();
    if (commit.isStaged()) {
      proposedWrites.add(commit.writes());
      staged = new StagedCommit(commit);
      return pollInlineCommit(nowNanos);
    }
    return new Queued(
        () ->
            new Command.Commit(
                assignTid(),
                commit.commitId(),
                commit.writes(),
                commit.record().withTime(entryTime)),
        commit.completion());
  }

  /** An entry never starts a commit after ending one, so a checkpoint fits between any two. */
  private void addNextPart(
      List<Command> commands, List<@Nullable Completion> completions, long nowNanos) {
    StagedCommit current = staged;

    if (current == null || !commits.acceptsPart(!commands.isEmpty(), nowNanos)) {
      return;
    }
    commands.add(new Command.Stage(current.encoder.encodePart(maxInlineBytes)));
    completions.add(null);
    boolean isLast = !current.encoder.hasRemaining();
    long work =
        isLast
            ? current.remainingWork
            : Math.min(current.remainingWork, CommitCost.computeByteWork(maxInlineBytes));
    current.remainingWork -= work;
    commits.addStagedWork(work, nowNanos);
    if (isLast) {
      staged = null;
      commands.add(
          new Command.CommitStaged(
              assignTid(), current.commit.commitId(), CommitRecord.EMPTY.withTime(entryTime)));
      completions.add(current.commit.completion());
    }
  }
}
