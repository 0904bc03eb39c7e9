package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.server.ServerCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A model of the replicated log that takes every liberty its contract allows. A leader commits its
 * entries while it reaches a quorum. An election keeps a random prefix of the uncommitted ones. A
 * deposed leader may go on believing that it leads, and an entry proposed for an old term may be
 * logged in a new one. Committed entries are never lost, except by {@link #truncateAfter}.
 */
final class SimulatedConsensus {
  private static final long TICK_NANOS = SeededRandom.toNanos(100);

  /** An entry without bytes establishes a membership, and the state machine never sees it. */
  private record LoggedEntry(LogPosition position, byte[] bytes) {
    boolean isMembership() {
      return bytes.length == 0;
    }
  }

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final List<Member> members;
  private final List<Replica> replicas = new ArrayList<>();
  private final List<LoggedEntry> committed = new ArrayList<>();
  private final Queue<byte[]> uncommitted = new ArrayDeque<>();
  private @Nullable Replica leader;
  private long term;
  private long firstIndex;
  private boolean commitScheduled;

  SimulatedConsensus(Simulator simulator, SimulatedNetwork network, List<Member> members) {
    this.simulator = simulator;
    this.network = network;
    this.members = members;
    simulator.schedule(0, this::tick);
  }

  Replica createReplica(Member member, SimulatedProcess process) {
    return new Replica(member, process);
  }

  /** Loses the entries after {@code position}, as the rollback of a single server does. */
  void truncateAfter(LogPosition position) {
    committed.removeIf(entry -> entry.position().index() > position.index());
    uncommitted.clear();
    leader = null;
  }

  /** Replaces the log with an empty one that continues after {@code position}. */
  void restartAfter(LogPosition position) {
    truncateAfter(LogPosition.START);
    firstIndex = position.index() + 1;
    term = Math.max(term, position.term());
  }

  /** Logs a membership with the same voters, as the addition or removal of a read replica does. */
  void appendMembership() {
    if (leader != null) {
      uncommitted.add(new byte[0]);
      scheduleCommit();
    }
  }

  void holdElection() {
    List<Replica> candidates = replicas.stream().filter(this::hasQuorum).toList();
    if (candidates.isEmpty()) {
      return;
    }
    for (int count = simulator.random.nextInt(uncommitted.size() + 1); count > 0; count--) {
      commitNextEntry();
    }
    simulator.count(Coverage.ELECTION);
    simulator.count(Coverage.DROPPED_ENTRY, uncommitted.size());
    uncommitted.clear();
    term++;
    Replica elected = simulator.random.choose(candidates);
    leader = elected;
    simulator.trace(() -> elected.process.name + " leads term " + term);
    replicas.forEach(Replica::scheduleCatchUp);
  }

  private void tick() {
    replicas.removeIf(replica -> !replica.process.isAlive());
    if ((leader == null || !hasQuorum(leader)) && simulator.random.isHit(term == 0 ? 1 : 0.3)) {
      holdElection();
    }
    scheduleCommit();
    for (Replica replica : replicas) {
      if (replica.isLeaderReachable()) {
        replica.scheduleCatchUp();
      } else if (simulator.random.isHit(0.05)) {
        replica.reportLeader(replica.knownTerm, null);
      }
    }
    simulator.schedule(TICK_NANOS, this::tick);
  }

  private boolean hasQuorum(Replica candidate) {
    int voteCount = 0;
    for (Replica replica : replicas) {
      voteCount += replica.canReach(candidate) ? 1 : 0;
    }
    return voteCount > members.size() / 2;
  }

  private void scheduleCommit() {
    if (commitScheduled || uncommitted.isEmpty()) {
      return;
    }
    commitScheduled = true;
    simulator.schedule(
        simulator.nextDelayNanos(simulator.scenario.latencyNanos()),
        () -> {
          commitScheduled = false;
          if (leader != null && hasQuorum(leader) && !uncommitted.isEmpty()) {
            commitNextEntry();
            replicas.forEach(Replica::scheduleCatchUp);
            scheduleCommit();
          }
        });
  }

  private void commitNextEntry() {
    committed.add(
        new LoggedEntry(
            new LogPosition(term, firstIndex + committed.size()), uncommitted.remove()));
  }

  /** One process's view of the log. */
  final class Replica implements ReplicatedLog {
    private final Member member;
    private final SimulatedProcess process;
    private final SimulatedThread applyThread;
    private final long verifiedNanos;
    private @Nullable ServerCore core;
    private int nextIndex;
    private long knownTerm;
    private @Nullable Member knownLeader;
    private boolean catchUpScheduled;

    private Replica(Member member, SimulatedProcess process) {
      this.member = member;
      this.process = process;
      applyThread = process.createThread();
      verifiedNanos =
          simulator.getNanos() + (term == 0 ? 0 : simulator.random.nextDurationNanos(1, 500));
    }

    void attach(ServerCore server, LogPosition checkpoint) {
      core = server;
      nextIndex = Math.toIntExact(checkpoint.index() + 1 - firstIndex);
      replicas.add(this);
    }

    @Override
    public void append(long proposedTerm, byte[] entry) {
      if (!equals(leader) || !process.isAlive()) {
        simulator.count(Coverage.DROPPED_ENTRY);
        return;
      }
      if (proposedTerm != term) {
        simulator.count(Coverage.ENTRY_IN_LATER_TERM);
      }
      simulator.clockMonitor.checkEntry(member.id(), entry);
      uncommitted.add(entry);
      scheduleCommit();
    }

    @Override
    public boolean isVerified() {
      return simulator.getNanos() >= verifiedNanos;
    }

    @Override
    public List<Member> getMembers() {
      return members;
    }

    @Override
    public void onCheckpoint(LogPosition checkpoint) {}

    @Override
    public Runnable retainFrom(long index) {
      return () -> {};
    }

    @Override
    public void start(LogListener listener, LogPosition checkpoint) {
      throw new UnsupportedOperationException("The simulation attaches a ServerCore instead");
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<Member> newMembers) {
      throw new UnsupportedOperationException("Only the simulation changes the membership");
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int memberId) {
      throw new UnsupportedOperationException("Only the simulation chooses leaders");
    }

    @Override
    public void close() {}

    private boolean canReach(Replica other) {
      return process.isRunning()
          && other.process.isRunning()
          && network.isReachable(process.name, other.process.name);
    }

    private boolean isLeaderReachable() {
      return leader != null && canReach(leader);
    }

    private void scheduleCatchUp() {
      if (catchUpScheduled || (nextIndex == committed.size() && isLeaderKnown())) {
        return;
      }
      catchUpScheduled = true;
      simulator.schedule(
          simulator.nextDelayNanos(simulator.scenario.latencyNanos()), this::catchUp);
    }

    private boolean isLeaderKnown() {
      return knownTerm == term && knownLeader != null;
    }

    private void catchUp() {
      catchUpScheduled = false;
      if (leader == null || !isLeaderReachable()) {
        return;
      }
      reportLeader(term, leader.member);
      ServerCore server = Objects.requireNonNull(core);
      for (; nextIndex < committed.size(); nextIndex++) {
        LoggedEntry entry = committed.get(nextIndex);
        if (!entry.isMembership()) {
          applyThread.execute(() -> server.apply(entry.position(), entry.bytes()));
        }
      }
    }

    private void reportLeader(long newTerm, @Nullable Member newLeader) {
      // A leader that steps down ends its term, so it learns of no leader until the next election.
      if (newLeader == null && equals(leader)) {
        leader = null;
      }
      if (newTerm != knownTerm || !Objects.equals(newLeader, knownLeader)) {
        knownTerm = newTerm;
        knownLeader = newLeader;
        Objects.requireNonNull(core).onLeaderChanged(newTerm, newLeader);
      }
    }
  }
}
