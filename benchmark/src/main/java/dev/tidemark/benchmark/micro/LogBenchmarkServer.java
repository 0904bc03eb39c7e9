package dev.tidemark.benchmark.micro;

import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One process of {@link ReplicatedLogBenchmark}. An entry holds its phase and up to 42 commits,
 * each of which starts with its intended start time; the monotonic clock is common to all
 * processes. The lock of this object guards its state.
 */
public final class LogBenchmarkServer implements LogListener {
  private static final int COMMIT_BYTES = 6 << 10;
  private static final int MAX_ENTRY_COMMITS = 42;
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;
  private static final long CHECKPOINT_INTERVAL_NANOS = 1_000_000_000;
  private static final long RETAINED_BYTES = 128 << 20;

  /** Poisson arrivals at {@code commitsPerSecond}, or else {@code outstanding} in a closed loop. */
  private record Phase(String name, int seconds, int commitsPerSecond, int outstanding) {}

  private static final List<Phase> PHASES =
      List.of(
          new Phase("warm-up", 10, 0, 4),
          new Phase("warm-up", 6, 4_000, 0),
          new Phase("1 outstanding", 5, 0, 1),
          new Phase("1,200/s", 8, 1_200, 0),
          new Phase("12,000/s", 8, 12_000, 0),
          new Phase("peak", 4, 0, 2 * MAX_ENTRIES_IN_FLIGHT * MAX_ENTRY_COMMITS),
          new Phase("end", 1, 0, 1));

  private final ReplicatedLog log;
  private final int memberId;
  private final byte[] payload = new byte[MAX_ENTRY_COMMITS * COMMIT_BYTES];
  private final CompletableFuture<Long> ledTerm = new CompletableFuture<>();
  private final ArrayDeque<Long> waitingStartNanos = new ArrayDeque<>();
  private final Histogram latencyMicros = new Histogram(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private LogPosition appliedPosition = LogPosition.START;
  private int proposedPhase;
  private int appliedPhase;
  private int entriesInFlight;
  private long entryCount;
  private long phaseStartNanos = System.nanoTime();
  private long phaseStartCpuNanos;

  private LogBenchmarkServer(ReplicatedLog log, int memberId) {
    this.log = log;
    this.memberId = memberId;
    random.nextBytes(payload);
  }

  /**
   * Takes the log's class, the directory, the database ID, the member ID and each member's port.
   */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    int memberId = Integer.parseInt(arguments[3]);
    List<Member> members =
        IntStream.range(0, arguments.length - 4)
            .mapToObj(id -> new Member(id, "unused:1", "127.0.0.1:" + arguments[4 + id], true))
            .toList();
    LogSettings settings =
        new LogSettings(
            Path.of(arguments[1], "member-" + memberId),
            UUID.fromString(arguments[2]),
            memberId,
            members,
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[4 + memberId])),
            Duration.ofSeconds(2),
            RETAINED_BYTES,
            true,
            null);
    ReplicatedLog log =
        Class.forName(arguments[0])
            .asSubclass(ReplicatedLog.class)
            .getConstructor(LogSettings.class)
            .newInstance(settings);
    LogBenchmarkServer server = new LogBenchmarkServer(log, memberId);
    log.start(server, LogPosition.START);
    Thread.ofPlatform().daemon().start(server::runCheckpoints);
    server.runPhases();
    log.close();
    System.exit(0);
  }

  private void runCheckpoints() {
    while (true) {
      parkUntil(System.nanoTime() + CHECKPOINT_INTERVAL_NANOS);
      LogPosition position = getAppliedPosition();
      if (position.index() >= 0) {
        log.onCheckpoint(position);
      }
    }
  }

  private void runPhases() {
    ledTerm.join();
    for (int index = 0; index < PHASES.size(); index++) {
      Phase phase = PHASES.get(index);
      long nextNanos = System.nanoTime();
      long endNanos = nextNanos + TimeUnit.SECONDS.toNanos(phase.seconds());
      startPhase(index);
      while (phase.commitsPerSecond() > 0 && nextNanos < endNanos) {
        nextNanos += (long) (random.nextExponential() * 1e9 / phase.commitsPerSecond());
        parkUntil(nextNanos);
        submitCommit(nextNanos);
      }
      parkUntil(endNanos);
    }
  }

  private synchronized LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  private synchronized void startPhase(int index) {
    proposedPhase = index;
    waitingStartNanos.clear();
    waitingStartNanos.addAll(
        Collections.nCopies(PHASES.get(index).outstanding(), System.nanoTime()));
    proposeEntries();
  }

  private synchronized void submitCommit(long startNanos) {
    waitingStartNanos.add(startNanos);
    proposeEntries();
  }

  private void proposeEntries() {
    while (entriesInFlight < MAX_ENTRIES_IN_FLIGHT && !waitingStartNanos.isEmpty()) {
      int commitCount = Math.min(waitingStartNanos.size(), MAX_ENTRY_COMMITS);
      ByteBuffer entry = ByteBuffer.wrap(Arrays.copyOf(payload, commitCount * COMMIT_BYTES));
      for (int index = 0; index < commitCount; index++) {
        entry.putLong(index * COMMIT_BYTES, waitingStartNanos.remove());
      }
      entriesInFlight++;
      log.append(ledTerm.join(), entry.putInt(Long.BYTES, proposedPhase).array());
    }
  }

  @Override
  public synchronized void apply(LogPosition position, byte[] entry) {
    long nowNanos = System.nanoTime();
    ByteBuffer buffer = ByteBuffer.wrap(entry);
    int phase = buffer.getInt(Long.BYTES);
    if (phase != appliedPhase) {
      reportPhase(nowNanos);
      appliedPhase = phase;
    }
    appliedPosition = position;
    entryCount++;
    for (int offset = 0; offset < entry.length; offset += COMMIT_BYTES) {
      latencyMicros.recordValue((nowNanos - buffer.getLong(offset)) / 1000);
    }
    if (ledTerm.isDone()) {
      entriesInFlight--;
      if (phase == proposedPhase && PHASES.get(phase).outstanding() > 0) {
        waitingStartNanos.addAll(Collections.nCopies(entry.length / COMMIT_BYTES, nowNanos));
      }
      proposeEntries();
    }
  }

  private void reportPhase(long nowNanos) {
    long cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    double seconds = (nowNanos - phaseStartNanos) / 1e9;
    System.out.println(
        String.format(
            Locale.ROOT,
            "%-14s %-8s %6.0f commits/s %5.0f entries/s  p50 %6.2f  p99 %7.2f  max %7.1f ms  %.2f"
                + " cores",
            PHASES.get(appliedPhase).name(),
            ledTerm.isDone() ? "leader" : "follower",
            latencyMicros.getTotalCount() / seconds,
            entryCount / seconds,
            latencyMicros.getValueAtPercentile(50) / 1e3,
            latencyMicros.getValueAtPercentile(99) / 1e3,
            latencyMicros.getMaxValue() / 1e3,
            (cpuNanos - phaseStartCpuNanos) / 1e9 / seconds));
    latencyMicros.reset();
    entryCount = 0;
    phaseStartNanos = nowNanos;
    phaseStartCpuNanos = cpuNanos;
  }

  @Override
  public void onLeaderChanged(long term, @Nullable Member leader) {
    if (ledTerm.isDone() && ledTerm.join() != term) {
      onFailure(new IllegalStateException("Leadership was lost during the measurement"));
    } else if (leader != null && leader.id() == memberId) {
      ledTerm.complete(term);
    }
  }

  @Override
  public CompletableFuture<LogPosition> installSnapshot(Member source, long minimumIndex) {
    IllegalStateException failure = new IllegalStateException("A follower lags beyond the log");
    onFailure(failure);
    return CompletableFuture.failedFuture(failure);
  }

  @Override
  public void onFailure(Throwable cause) {
    System.err.println("Member " + memberId + " failed: " + cause);
    Runtime.getRuntime().halt(1);
  }

  private static void parkUntil(long deadlineNanos) {
    while (System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
