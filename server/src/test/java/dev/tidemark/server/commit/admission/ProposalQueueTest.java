package dev.tidemark.server.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.server.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue and its {@link ApplyWindow}, with three modelled members in virtual time. */
class ProposalQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long TERM = 1;
  private static final int EDIT_WORK = 25;

  private record Commit(long work, boolean isStaged, Runnable onApplied)
      implements ProposalQueue.Commit {}

  /** Applies one entry at a time, and reports each. */
  private final class Member {
    final int id;
    long nanosPerWork = 1000;
    long freeNanos;
    long busyNanos;
    long maxLagNanos;
    long lastLagNanos;

    /** Added once, to the apply time of the next entry. */
    long stallNanos;

    boolean serving = true;
    ApplyProgress lastReport;

    Member(int id) {
      this.id = id;
      lastReport = new ApplyProgress(id, TERM, 0, 0, true);
      sendHeartbeats();
    }

    private void sendHeartbeats() {
      queue.recordProgress(lastReport, scheduler.getNanos());
      scheduler.schedule(100 * MILLISECOND, this::sendHeartbeats);
    }

    void applyEntry(long sequence, Commit commit) {
      long applyNanos = nanosPerWork * commit.work() + stallNanos;
      stallNanos = 0;
      long arrivalNanos = logEndNanos + roundTripNanos;
      lastLagNanos = Math.max(0, freeNanos - arrivalNanos);
      maxLagNanos = Math.max(maxLagNanos, lastLagNanos);
      freeNanos = arrivalNanos + lastLagNanos + applyNanos;
      busyNanos += applyNanos;
      ApplyProgress report = new ApplyProgress(id, TERM, sequence + 1, busyNanos, serving);
      scheduler.schedule(
          freeNanos - scheduler.getNanos() + (id == 0 ? 0 : roundTripNanos),
          () -> {
            lastReport = report;

            if (id == 0) {
              queue.recordOwnProgress(report, scheduler.getNanos());
              commit.onApplied().run();
            } else {
              queue.recordProgress(report, scheduler.getNanos());
            }
            logCommits();
          });
    }
  }

  /** Threads of one client that commit in a loop. */
  private final class Writer {
    long savedWork;
    long maxLatencyNanos;
    final List<Long> latenciesNanos = new ArrayList<>();

    Writer(long clientId, boolean batch, int threadCount, long work, long pauseNanos) {
      FlowKey flow = new FlowKey(clientId, batch, false, false);
      for (int index = 0; index < threadCount; index++) {
        commit(flow, work, pauseNanos);
      }
    }

    private void commit(FlowKey flow, long work, long pauseNanos) {
      long startNanos = scheduler.getNanos();
      Runnable onApplied =
          () -> {
            savedWork += work;
            maxLatencyNanos = Math.max(maxLatencyNanos, scheduler.getNanos() - startNanos);
            latenciesNanos.add(scheduler.getNanos() - startNanos);
            scheduler.schedule(pauseNanos, () -> commit(flow, work, pauseNanos));
          };
      queue.addCommit(flow, new Commit(work, false, onApplied), startNanos);
      logCommits();
    }
  }

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdmissionStatistics statistics = new AdmissionStatistics();
  private final ProposalQueue<Commit> queue =
      new ProposalQueue<>(TERM, 0, memberId -> memberId < 3, scheduler, statistics, (_, _) -> {});
  private final List<Member> members =
      new ArrayList<>(List.of(new Member(0), new Member(1), new Member(2)));
  private final List<Writer> writers = new ArrayList<>();
  private long roundTripNanos = MILLISECOND;
  private long logNanosPerWork;
  private long logEndNanos;

  /** The stores write in the background. While they are over 200 ms behind, log writes are late. */
  private long storeNanosPerWork;

  private long storeEndNanos;

  /** Each member's apply stalls for 20 ms after this much work. */
  private long workPerStall = Long.MAX_VALUE;

  private long workSinceStall;
  private long nextSequence;
  private boolean pollScheduled;

  @ParameterizedTest
  @ValueSource(ints = {100, 2_000, 60_000})
  void jobKeepsMostOfTheTimeAndDelaysEditsByOneOfItsCommits(int commitWork) {
    Writer editor = addEditor();
    Writer job = addJob(commitWork);
    measureFor(Duration.ofSeconds(10));

    assertThat(job.savedWork).isGreaterThan(6_000_000);
    assertThat(editor.maxLatencyNanos).isLessThan(1000L * commitWork + 8 * MILLISECOND);
    assertThat(statistics.shedCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void jobThatSaturatesTheLogLeavesItIdleForOthers(int roundTripMillis) {
    roundTripNanos = roundTripMillis * MILLISECOND;
    logNanosPerWork = 5_000;
    Writer job = addJob(1_500);
    measureFor(Duration.ofSeconds(5));
    long workAlone = job.savedWork;
    assertThat(workAlone).isGreaterThan(900_000);

    Writer editor = addEditor();
    // This model has no limit on the bytes in flight, so the job's earlier backlog is long.
    runFor(Duration.ofSeconds(3));
    measureFor(Duration.ofSeconds(5));

    assertThat(job.savedWork).isGreaterThan(workAlone / 2);
    assertThat(editor.maxLatencyNanos).isLessThan(roundTripNanos + 12 * MILLISECOND);
  }

  @Test
  void jobYieldsWhileItsBackgroundWritesDelayTheLog() {
    logNanosPerWork = 2_000;
    storeNanosPerWork = 6_000;
    Writer editor = addEditor();
    Writer job = addJob(1_500);
    runFor(Duration.ofSeconds(3));
    measureFor(Duration.ofSeconds(30));

    assertThat(editor.latenciesNanos.stream().filter(nanos -> nanos > 20 * MILLISECOND).count())
        .isLessThan(editor.latenciesNanos.size() / 50);
    assertThat(job.savedWork * storeNanosPerWork).isGreaterThan(15_000 * MILLISECOND);

    storeNanosPerWork = 0;
    runFor(Duration.ofSeconds(5));
    measureFor(Duration.ofSeconds(10));
    assertThat(job.savedWork * logNanosPerWork).isGreaterThan(5_000 * MILLISECOND);
  }

  @Test
  void jobYieldsWhileEditsAreLateBehindItsApply() {
    List<Writer> editors = addEditors(20);
    Writer job = addJob(18_000);
    measureFor(Duration.ofSeconds(5));

    assertThat(computeLateFraction(editors)).isLessThan(0.04);
    assertThat(job.savedWork).isGreaterThan(550_000);
  }

  /** Small commits are late too when they install merges, for which apply may have to wait. */
  @Test
  void clientThatOutweighsManyOthersYieldsWithSmallCommitsToo() {
    workPerStall = 50_000;
    List<Writer> editors = addEditors(20);
    Writer job = addJob(100);
    measureFor(Duration.ofSeconds(5));

    assertThat(computeLateFraction(editors)).isLessThan(0.04);
    assertThat(job.savedWork)
        .isGreaterThan(editors.stream().mapToLong(editor -> editor.savedWork).sum());
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "3, 20"})
  void busyClientsWithSmallCommitsAreNoJobsUnlessOneOutweighsManyOthers(
      int busyClientCount, int editorCount) {
    workPerStall = 50_000;
    addEditors(editorCount);
    for (int clientId = 1; clientId <= busyClientCount; clientId++) {
      writers.add(new Writer(clientId, false, 96, 100, 0));
    }
    measureFor(Duration.ofSeconds(2));

    assertThat(writers.stream().mapToLong(writer -> writer.savedWork).sum())
        .isGreaterThan(1_200_000);
  }

  @Test
  void coldStandbysPaceTheJob() {
    addEditor();
    runFor(Duration.ofSeconds(1));
    members.get(1).nanosPerWork = 60_000;
    members.get(2).nanosPerWork = 80_000;
    Writer job = addJob(4_000);
    runFor(Duration.ofSeconds(5));
    assertThat(members).allMatch(member -> member.maxLagNanos < 1_500 * MILLISECOND);

    measureFor(Duration.ofSeconds(30));

    assertThat(members).allMatch(member -> member.maxLagNanos < 400 * MILLISECOND);
    assertThat(job.savedWork * 80_000).isGreaterThan(18_000 * MILLISECOND);
  }

  @Test
  void oneSlowMemberDoesNotThrottleTheOthers() {
    members.get(2).nanosPerWork = 10_000;
    Writer job = addJob(500);
    measureFor(Duration.ofSeconds(10));

    assertThat(job.savedWork).isGreaterThan(7_500_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void slowReadReplicasDoNotThrottleTheVoters(int replicaCount) {
    for (int index = 0; index < replicaCount; index++) {
      members.add(new Member(members.size()));
      members.getLast().nanosPerWork = 10_000;
    }
    Writer job = addJob(500);
    measureFor(Duration.ofSeconds(10));

    assertThat(job.savedWork).isGreaterThan(7_500_000);
  }

  @Test
  void pausedMemberDelaysCommitsBrieflyAndCatchesUpUnderFullLoad() {
    Writer editor = addEditor();
    Writer job = addJob(500);
    measureFor(Duration.ofSeconds(1));

    members.get(2).freeNanos += 1_000 * MILLISECOND;
    runFor(Duration.ofSeconds(8));

    assertThat(editor.maxLatencyNanos).isLessThan(10 * MILLISECOND);
    assertThat(job.maxLatencyNanos).isLessThan(300 * MILLISECOND);
    assertThat(members.get(2).lastLagNanos).isLessThan(10 * MILLISECOND);
  }

  @ParameterizedTest
  @CsvSource({"3, 200", "40, 200", "40, 5000"})
  void roundTripIsNotTakenForABacklog(int roundTripMillis, int commitWork) {
    roundTripNanos = roundTripMillis * MILLISECOND;
    Writer job = new Writer(1, false, 500, commitWork, 0);
    writers.add(job);
    measureFor(Duration.ofSeconds(10));

    assertThat(job.savedWork).isGreaterThan(7_000_000);
  }

  @Test
  void jobsGetEqualTimeWhateverTheirThreadsAndCommits() {
    Writer small = new Writer(1, false, 200, 300, 0);
    Writer large = new Writer(2, false, 4, 6_000, 0);
    writers.addAll(List.of(small, large));
    measureFor(Duration.ofSeconds(10));

    assertThat((double) small.savedWork / large.savedWork).isBetween(0.9, 1.1);
  }

  @Test
  void batchJobYieldsOnlyWhileOthersCommit() {
    Writer job = new Writer(1, true, 16, 1_000, 0);
    writers.add(job);
    measureFor(Duration.ofSeconds(4));
    assertThat(job.savedWork).isGreaterThan(3_000_000);

    Writer ownEditor = new Writer(1, false, 1, EDIT_WORK, 3 * MILLISECOND);
    writers.add(ownEditor);
    measureFor(Duration.ofSeconds(4));

    assertThat(job.savedWork).isBetween(800_000L, 1_050_000L);
    assertThat(ownEditor.maxLatencyNanos).isLessThan(4 * MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallInTheApplyOfAnEditDoesNotStopALaterJob(boolean batch) {
    addEditor();
    stallMembersInOneEntry();

    Writer job = new Writer(1, batch, 2, 10_000, 0);
    runFor(Duration.ofSeconds(2));

    assertThat(job.savedWork).isGreaterThan(300_000);
    assertThat(job.maxLatencyNanos).isLessThan(200 * MILLISECOND);
  }

  @Test
  void stallInTheApplyOfAnEditDoesNotStopLaterEditsWhileAMemberIsNotWaitedFor() {
    members.get(2).serving = false;
    Writer editor = addEditor();
    stallMembersInOneEntry();
    editor.savedWork = 0;

    runFor(Duration.ofSeconds(2));

    assertThat(editor.savedWork).isGreaterThan(200 * EDIT_WORK);
  }

  /** Cold edits make the estimate for the job's first commit 100 times too high. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseAfterAnOverestimatedCommitFollowsItsRealDuration(boolean allMembersServe) {
    members.get(2).serving = allMembersServe;
    members.forEach(member -> member.nanosPerWork = 100_000);
    addEditor();
    runFor(Duration.ofSeconds(5));
    members.forEach(member -> member.nanosPerWork = 1000);

    Writer job = new Writer(1, true, 1, 100_000, 0);
    runFor(Duration.ofSeconds(2));

    assertThat(job.savedWork).isGreaterThanOrEqualTo(300_000);
  }

  /** Returns once every member has reported an entry whose application took 1 s. */
  private void stallMembersInOneEntry() {
    runFor(Duration.ofSeconds(2));
    members.forEach(member -> member.stallNanos = 1_000 * MILLISECOND);
    runFor(Duration.ofMillis(1_012));
  }

  @Test
  void batchCommitDoesNotHoldItsLocksThroughoutAnOverload() {
    for (int clientId = 10; clientId < 110; clientId++) {
      writers.add(new Writer(clientId, false, 4, 500, 0));
    }
    runFor(Duration.ofSeconds(1));
    Writer job = new Writer(1, true, 1, 1_000, 0);
    runFor(Duration.ofSeconds(2));

    assertThat(job.savedWork).isPositive();
  }

  private Writer addEditor() {
    writers.add(new Writer(100, false, 1, EDIT_WORK, 7 * MILLISECOND));
    return writers.getLast();
  }

  private List<Writer> addEditors(int count) {
    List<Writer> editors = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      editors.add(new Writer(100 + index, false, 1, EDIT_WORK, (10 + index) * MILLISECOND));
    }
    writers.addAll(editors);
    return editors;
  }

  /** Returns the fraction of the commits of {@code editors} that took over 15 ms. */
  private static double computeLateFraction(List<Writer> editors) {
    return editors.stream()
        .flatMap(editor -> editor.latenciesNanos.stream())
        .mapToInt(nanos -> nanos > 15 * MILLISECOND ? 1 : 0)
        .average()
        .orElseThrow();
  }

  private Writer addJob(long commitWork) {
    writers.add(new Writer(1, false, 96, commitWork, 0));
    return writers.getLast();
  }

  /** Discards the figures of a warm-up of 2 s. */
  private void measureFor(Duration duration) {
    runFor(Duration.ofSeconds(2));
    for (Writer writer : writers) {
      writer.savedWork = 0;
      writer.maxLatencyNanos = 0;
      writer.latenciesNanos.clear();
    }
    members.forEach(member -> member.maxLagNanos = 0);
    runFor(duration);
  }

  private void runFor(Duration duration) {
    scheduler.runFor(duration);
  }

  private void logCommits() {
    long nowNanos = scheduler.getNanos();
    for (Commit commit; (commit = queue.pollCommit(true, nowNanos)) != null; nextSequence++) {
      queue.recordEntry(nextSequence, nowNanos);
      logEndNanos = Math.max(logEndNanos, nowNanos) + logNanosPerWork * commit.work();
      storeEndNanos = Math.max(storeEndNanos, nowNanos) + storeNanosPerWork * commit.work();
      if (storeEndNanos - nowNanos > 200 * MILLISECOND) {
        storeEndNanos = nowNanos + 200 * MILLISECOND;
        logEndNanos = Math.max(logEndNanos, nowNanos + 30 * MILLISECOND);
      }
      workSinceStall += commit.work();
      if (workSinceStall >= workPerStall) {
        workSinceStall = 0;
        members.forEach(member -> member.stallNanos = 20 * MILLISECOND);
      }
      for (Member member : members) {
        member.applyEntry(nextSequence, commit);
      }
    }
    if (!queue.isEmpty() && !pollScheduled) {
      pollScheduled = true;
      scheduler.schedule(
          queue.getPollDelayNanos(nowNanos),
          () -> {
            pollScheduled = false;
            logCommits();
          });
    }
  }
}
