package dev.tidemark.server.commit;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Write;
import dev.tidemark.replication.ReplicatedLog;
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
 * entries in flight is full, commands accumulate and then share an entry: that is group commit. A
 * large commit adds one part to each entry, so small ones pass it. The commit scheduler owns it.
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

  /** A command that is made when its entry is, which is when its TID is known. */
  private record Queued(Supplier<Command> factory, @Nullable Completion completion) {}

  private record LargeCommit(CommitId commitId, WritesEncoder writes, Completion completion) {}

  private record SentEntry(int sizeBytes, List<@Nullable Completion> completions) {}

  private final long term;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private final ClusterClock clock;
  private final int maxInlineBytes;
  private final TidResidue residue;
  private final Queue<Queued> queue = new ArrayDeque<>();
  private final Queue<LargeCommit> largeCommits = new ArrayDeque<>();
  private final Queue<SentEntry> entriesInFlight = new ArrayDeque<>();

  /** The writes of the large commits whose first part is not applied yet, in log order. */
  private final Queue<List<Write>> proposedWrites = new ConcurrentLinkedQueue<>();

  private long bytesInFlight;
  private long nextSequence;
  private long lastAssignedTid;
  private boolean flushScheduled;

  /** The time of the entry that is being built. */
  private CommitTime entryTime = CommitTime.UNKNOWN;

  Proposer(long term, CommitContext context) {
    this.term = term;
    this.log = context.environment().log();
    this.clock = context.clock();
    this.scheduler = context.scheduler();
    this.maxInlineBytes = context.settings().maxInlineCommitBytes();
    ReplicatedState state = context.state().get();
    this.residue = state.getTidResidue();
    this.lastAssignedTid = state.getLastTid();
  }

  /** Proposes the commands that precede all others of this term. */
  void proposeEpoch(UUID epochId, long restoredTid, Completion completion) {
    enqueue(() -> new Command.StartEpoch(assignTid(), epochId, restoredTid), null);
    propose(new Command.RaiseFormatLevel(FormatLevels.MIN), completion);
  }

  /** Sets the TID that commits must exceed, which is known once the epoch is applied. */
  void continueAfter(long epochTid) {
    lastAssignedTid = epochTid;
  }

  void propose(Command command, @Nullable Completion completion) {
    enqueue(() -> command, completion);
  }

  /** Proposes a commit. Its time is added to {@code record} when its TID is assigned. */
  void proposeCommit(
      CommitId commitId, List<Write> writes, CommitRecord record, Completion completion) {
    int size = EntryCodec.getSize(writes) + EntryCodec.getSize(record);
    if (size <= maxInlineBytes) {
      enqueue(
          () -> new Command.Commit(assignTid(), commitId, writes, record.withTime(entryTime)),
          completion);
      return;
    }
    proposedWrites.add(writes);
    largeCommits.add(new LargeCommit(commitId, new WritesEncoder(writes, record), completion));
    scheduleFlush();
  }

  /** Returns the writes of the next large commit that is applied. The apply thread calls it. */
  List<Write> takeProposedWrites() {
    List<Write> writes = proposedWrites.poll();
    return writes == null ? List.of() : writes;
  }

  /** Completes the oldest entry in flight; the state machine accepts them only in sequence. */
  void onEntryApplied(Entry entry, long[] results) {
    long expectedSequence = nextSequence - entriesInFlight.size();
    Invariant.check(
        entry.sequence() == expectedSequence,
        "entries are applied in sequence",
        entry.sequence(),
        expectedSequence);
    SentEntry sent = entriesInFlight.remove();
    bytesInFlight -= sent.sizeBytes();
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
    largeCommits.forEach(commit -> abandon(commit.completion(), false));
    entriesInFlight.clear();
    queue.clear();
    largeCommits.clear();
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

  private void flush() {
    while (isWindowOpen() && !(queue.isEmpty() && largeCommits.isEmpty())) {
      entryTime = clock.readCommitTime();
      List<Command> commands = new ArrayList<>();
      List<@Nullable Completion> completions = new ArrayList<>();
      for (int size = 0; size < maxInlineBytes && !queue.isEmpty(); ) {
        Queued queued = queue.remove();
        commands.add(queued.factory().get());
        completions.add(queued.completion());
        size += EntryCodec.getSize(commands.getLast());
      }
      addNextPart(commands, completions);
      byte[] entry = EntryCodec.encode(new Entry(term, nextSequence++, commands));
      entriesInFlight.add(new SentEntry(entry.length, completions));
      bytesInFlight += entry.length;
      log.append(term, entry);
    }
  }

  /** An entry never starts a commit after ending one, so a checkpoint fits between any two. */
  private void addNextPart(List<Command> commands, List<@Nullable Completion> completions) {
    LargeCommit commit = largeCommits.peek();
    if (commit == null) {
      return;
    }
    commands.add(new Command.Stage(commit.writes().encodePart(maxInlineBytes)));
    completions.add(null);
    if (!commit.writes().hasRemaining()) {
      largeCommits.remove();
      commands.add(
          new Command.CommitStaged(
              assignTid(), commit.commitId(), CommitRecord.EMPTY.withTime(entryTime)));
      completions.add(commit.completion());
    }
  }
}
