package dev.tidemark.benchmark.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.benchmark.promises.Event.Attempt;
import dev.tidemark.benchmark.promises.Event.Begin;
import dev.tidemark.benchmark.promises.Event.Conflict;
import dev.tidemark.benchmark.promises.Event.DiskFull;
import dev.tidemark.benchmark.promises.Event.Failure;
import dev.tidemark.benchmark.promises.Event.Invalidation;
import dev.tidemark.benchmark.promises.Event.Outcome;
import dev.tidemark.benchmark.promises.Event.Reads;
import dev.tidemark.benchmark.promises.Event.Source;
import dev.tidemark.benchmark.promises.Event.Statistics;
import dev.tidemark.benchmark.promises.Event.Version;
import dev.tidemark.benchmark.promises.PromiseChecker.Faults;
import dev.tidemark.benchmark.promises.PromiseChecker.Period;
import dev.tidemark.benchmark.promises.PromiseChecker.Rule;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

@StartsProcesses
class PromiseCheckerTest {
  private static final long SECOND = 1_000_000;
  private static final long OPEN = ObjectVersion.OPEN;
  private static final List<Long> EMPTY = List.of();
  private static final Version OLD = new Version(1, 10, 20, 100, 0);
  private static final Version NEW = new Version(1, 20, OPEN, 200, 0);
  private static final Period FULL_DISK = new Period(130 * SECOND, 140 * SECOND);
  private static final Attempt RESUMED_ATTEMPT =
      new Attempt(700, 141 * SECOND, 20, List.of(2L), EMPTY, EMPTY, EMPTY);
  private static final Outcome RESUMED_OUTCOME = new Outcome(700, 40, 143 * SECOND, "commit");

  /**
   * Object 1 is created at TID 10 and second 1, and changed at TID 20 and second 2. Another
   * workload commits at TIDs 21 and 22.
   */
  private static final List<Event> VALID_EVENTS =
      List.of(
          new Attempt(100, 0, 5, List.of(1L), List.of(1L), EMPTY, EMPTY),
          new Outcome(100, 10, SECOND, "commit"),
          new Attempt(200, SECOND, 10, List.of(1L), EMPTY, EMPTY, EMPTY),
          new Outcome(200, 20, 2 * SECOND, "commit"),
          new Attempt(300, SECOND, 10, List.of(1L), EMPTY, EMPTY, EMPTY),
          new Conflict(300, List.of(1L), 20),
          new Outcome(300, Event.NONE, 2 * SECOND, "commit"),
          new Invalidation(10, 20, List.of(1L)),
          new Invalidation(20, 21, List.of(7L)),
          new Invalidation(21, 22, List.of(7L, 8L)),
          createReads(Source.BEGIN, 4, 10, 10, OLD),
          createReads(Source.BEGIN, 52, 20, 20, NEW),
          createReads(Source.FINAL, 70, 0, 20, NEW),
          createReads(Source.RESTORED, 80, 0, 15, OLD));

  /** Two refusals, a saved commit and a read, each at a time limit of {@link #FULL_DISK}. */
  private static final List<Event> FULL_DISK_EVENTS =
      List.of(
          createAttempt(500, 129 * SECOND),
          new DiskFull(500, 130 * SECOND),
          new Outcome(500, Event.NONE, 130 * SECOND, "commit"),
          createAttempt(600, 141 * SECOND),
          new DiskFull(600, 142 * SECOND),
          new Outcome(600, Event.NONE, 142 * SECOND, "commit"),
          RESUMED_ATTEMPT,
          RESUMED_OUTCOME,
          createReads(Source.LATEST, 137, 0, 20, NEW));

  private static final Set<Rule> FULL_DISK_RULES =
      EnumSet.range(Rule.REFUSED_ONLY_WHILE_DISK_IS_FULL, Rule.COMMITS_RESUME_AFTER_FULL_DISK);

  @Test
  void acceptsValidRecord() {
    assertThat(findViolatedRulesOnFullDisk(List.of())).isEmpty();
    assertThat(findViolatedRules(List.of())).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void findsPlantedViolation(Rule rule) {
    for (List<Event> events : createViolations(rule)) {
      assertThat(
              findViolatedRules(
                  events, FULL_DISK_RULES.contains(rule) ? List.of(FULL_DISK) : List.of()))
          .as("%s", events)
          .containsExactly(rule);
    }
  }

  @Test
  void findsRefusedCommitInHistory() {
    Version refusedVersion = new Version(1, 20, OPEN, 500, 0);
    assertThat(
            findViolatedRulesOnFullDisk(
                List.of(createReads(Source.BEGIN, 135, 0, 20, refusedVersion))))
        .containsExactly(Rule.P2_READ_MATCHES_SNAPSHOT);
    assertThat(
            findViolatedRulesOnFullDisk(
                List.of(createReads(Source.FINAL, 70, 0, 20, refusedVersion))))
        .containsExactly(Rule.P1_SAVED_COMMIT_SURVIVES);
    assertThat(findViolatedRulesOnFullDisk(List.of(new Invalidation(22, 23, List.of(1L)))))
        .containsExactly(Rule.INVALIDATIONS_MATCH_COMMITS);
    assertThat(
            findViolatedRulesOnFullDisk(
                List.of(new Outcome(500, 23, 199 * SECOND, "resolveCommit"))))
        .containsExactly(Rule.P7_ONE_TRUE_OUTCOME);
    // The client was killed before it recorded the outcome.
    assertThat(
            findViolatedRulesOnFullDisk(
                List.of(
                    createAttempt(400, 135 * SECOND),
                    new DiskFull(400, 135 * SECOND),
                    new Outcome(400, 23, 199 * SECOND, "resolveCommit"))))
        .containsExactly(Rule.P7_ONE_TRUE_OUTCOME);
  }

  @Test
  void checksReadsWhileDiskIsFull() {
    assertThat(findViolatedRulesOnFullDisk(List.of(createReads(Source.BEGIN, 135, 0, 10, OLD))))
        .containsExactly(Rule.P6_SNAPSHOT_WITHIN_LEASE);
    assertThat(
            findViolatedRulesOnFullDisk(
                List.of(new Failure("RefusedException", 135 * SECOND, "DISK_FULL"))))
        .containsExactly(Rule.ONLY_EXPECTED_EXCEPTIONS);
  }

  @Test
  void marksPayloadWithWrongByte() {
    byte[] data = Accounts.encodePayload(1, 100, 7);
    ObjectVersion version = new ObjectVersion(1, 10, OPEN, data, new long[0], false);
    assertThat(Accounts.decodeVersion(version)).isEqualTo(new Version(1, 10, OPEN, 100, 7));
    data[data.length - 1] ^= 1;
    assertThat(Accounts.decodeVersion(version).attemptId()).isEqualTo(-1);
  }

  @Test
  void acceptsRecordOfRealServerAndRejectsItWithPlantedOutage(@TempDir Path directory) {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      for (String step :
          List.of("create", "load --clients 2 --duration PT2S", "resolve", "read", "check")) {
        assertThat(runStep(server, directory, step)).as(step).isZero();
      }
      assertThat(runStep(server, directory, "check --outage 0=9e9")).isEqualTo(8);
      assertThat(runStep(server, directory, "check --full-disk 0=1")).isEqualTo(8);
    }
  }

  @Test
  void acceptsRefusalsOfRealServerOnlyInDeclaredPeriod(@TempDir Path directory)
      throws InterruptedException {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      assertThat(runStep(server, directory, "create")).isZero();
      long startMicros = RecordFile.getTimeMicros();
      server.setDiskFull(true);
      String loadStep = "load --clients 2 --duration PT9S --think-time PT0.02S";
      CompletableFuture<Integer> loadExitCode =
          CompletableFuture.supplyAsync(() -> runStep(server, directory, loadStep));
      Thread.sleep(Duration.ofSeconds(5));
      server.setDiskFull(false);
      String period = startMicros / 1e6 + "=" + RecordFile.getTimeMicros() / 1e6;
      assertThat(loadExitCode.join()).isZero();
      for (String step : List.of("resolve", "read", "check --full-disk " + period)) {
        assertThat(runStep(server, directory, step)).as(step).isZero();
      }
      assertThat(runStep(server, directory, "check")).isEqualTo(8);
    }
  }

  private static int runStep(EmbeddedServer server, Path directory, String step) {
    Stream<String> options =
        Stream.of("--record", directory.toString(), "--servers", server.getAddress());
    return new CommandLine(new PromiseCheck())
        .execute(Stream.concat(options, Stream.of(step.split(" "))).toArray(String[]::new));
  }

  private static List<List<Event>> createViolations(Rule rule) {
    return switch (rule) {
      case P1_SAVED_COMMIT_SURVIVES -> listEach(createReads(Source.FINAL, 70, 0, 25, OLD));
      case P2_READ_MATCHES_SNAPSHOT ->
          listEach(
              createReads(Source.BEGIN, 3, 0, 20, new Version(1, 10, OPEN, 100, 0)),
              createReads(Source.BEGIN, 3, 0, 10, NEW),
              createReads(Source.BEGIN, 3, 0, 20, new Version(1, 20, OPEN, 300, 0)),
              createReads(Source.BEGIN, 3, 0, 10, new Version(1, 10, 21, 100, 0)));
      case P2_BALANCES_ADD_UP ->
          listEach(createReads(Source.BEGIN, 3, 0, 10, new Version(1, 10, 20, 100, 1)));
      case P3_SNAPSHOT_INCLUDES_KNOWN_COMMITS ->
          listEach(createReads(Source.BEGIN, 3, 20, 10, OLD));
      case P4_NO_LOST_UPDATE -> createCommit(30, 10, List.of(1L), EMPTY, EMPTY);
      case P4_CONFLICT_HAS_RECEIVED_WINNER -> listEach(new Conflict(300, List.of(1L), 19));
      case P5_NO_READ_WITHOUT_LEASE ->
          listEach(
              createReads(Source.BEGIN, 54, 0, 20, NEW),
              new Reads(
                  new Begin(Source.BEGIN, SECOND, 0, 10),
                  6 * SECOND,
                  6 * SECOND,
                  10,
                  List.of(OLD)));
      case P6_SNAPSHOT_WITHIN_LEASE -> listEach(createReads(Source.BEGIN, 6, 0, 10, OLD));
      case P6_LATEST_INCLUDES_ALL -> listEach(createReads(Source.LATEST, 3, 0, 10, OLD));
      case P7_ONE_TRUE_OUTCOME ->
          listEach(
              new Outcome(300, 30, 9 * SECOND, "resolveCommit"),
              new Outcome(200, 30, 9 * SECOND, "resolveCommit"),
              new Attempt(400, SECOND, 10, List.of(1L), EMPTY, EMPTY, EMPTY));
      case TIDS_INCREASE -> createCommit(8, 5, List.of(2L), EMPTY, EMPTY);
      case OIDS_ARE_NEW -> createCommit(30, 20, List.of(1L), List.of(1L), EMPTY);
      case CHECKED_OBJECTS_UNCHANGED -> createCommit(30, 10, List.of(2L), EMPTY, List.of(1L));
      case BEGIN_AT_IS_EXACT -> listEach(createReads(Source.AT, 3, 10, 20, NEW));
      case INVALIDATIONS_MATCH_COMMITS ->
          listEach(
              new Invalidation(5, 20, List.of(1L)),
              new Invalidation(20, 20, List.of(1L)),
              new Invalidation(10, 20, EMPTY),
              new Invalidation(20, 22, List.of(7L, 8L)),
              new Invalidation(21, 22, List.of(7L)),
              new Invalidation(20, 30, List.of(1L)));
      case RESTORE_IS_EXACT -> listEach(createReads(Source.RESTORED, 80, 0, 15, NEW));
      case CACHE_IS_KEPT ->
          listEach(new Statistics(0, 0, 0, 0, 0, 1, 0), new Statistics(0, 0, 0, 0, 0, 0, 1));
      case REFUSED_ONLY_WHILE_DISK_IS_FULL ->
          List.of(
              addFullDiskEvents(createRefusal(130 * SECOND - 1)),
              addFullDiskEvents(createRefusal(141 * SECOND + 1)));
      case FULL_DISK_REFUSES_COMMITS -> List.of(replaceFullDiskEvents(DiskFull.class::isInstance));
      case READS_CONTINUE_ON_FULL_DISK ->
          Stream.of(
                  createReads(Source.BEGIN, 137, 0, 20, NEW),
                  createReads(Source.LATEST, 136, 0, 20, NEW),
                  createReads(Source.LATEST, 141, 0, 20, NEW))
              .map(reads -> replaceFullDiskEvents(Reads.class::isInstance, reads))
              .toList();
      case COMMITS_RESUME_AFTER_FULL_DISK ->
          List.of(
              replaceFullDiskEvents(
                  RESUMED_OUTCOME::equals, new Outcome(700, 40, 143 * SECOND + 1, "commit")),
              replaceFullDiskEvents(
                  RESUMED_OUTCOME::equals, new Outcome(700, Event.NONE, 142 * SECOND, "commit")),
              replaceFullDiskEvents(RESUMED_ATTEMPT::equals, createAttempt(700, 140 * SECOND)));
      case ONLY_EXPECTED_EXCEPTIONS -> listEach(new Failure("HistoryDivergedException", 0, ""));
    };
  }

  private static List<Event> addFullDiskEvents(List<Event> events) {
    return Stream.concat(FULL_DISK_EVENTS.stream(), events.stream()).toList();
  }

  private static List<Event> replaceFullDiskEvents(Predicate<Event> isReplaced, Event... events) {
    return Stream.concat(FULL_DISK_EVENTS.stream().filter(isReplaced.negate()), Stream.of(events))
        .toList();
  }

  private static Set<Rule> findViolatedRulesOnFullDisk(List<Event> plantedEvents) {
    return findViolatedRules(addFullDiskEvents(plantedEvents), List.of(FULL_DISK));
  }

  private static Attempt createAttempt(long attemptId, long commitMicros) {
    return new Attempt(attemptId, commitMicros, 20, List.of(1L), EMPTY, EMPTY, EMPTY);
  }

  private static List<Event> createRefusal(long micros) {
    return List.of(
        createAttempt(400, micros),
        new DiskFull(400, micros),
        new Outcome(400, Event.NONE, micros, "commit"));
  }

  private static List<List<Event>> listEach(Event... events) {
    return Stream.of(events).map(List::of).toList();
  }

  private static List<List<Event>> createCommit(
      long tid,
      long snapshotTid,
      List<Long> storedOids,
      List<Long> createdOids,
      List<Long> checkedOids) {
    return List.of(
        List.of(
            new Attempt(400, 90 * SECOND, snapshotTid, storedOids, createdOids, EMPTY, checkedOids),
            new Outcome(400, tid, 91 * SECOND, "commit")));
  }

  private static Reads createReads(
      Source source, long second, long minimumTid, long snapshotTid, Version version) {
    long micros = second * SECOND;
    return new Reads(
        new Begin(source, micros, minimumTid, snapshotTid), micros, micros, 20, List.of(version));
  }

  private static Set<Rule> findViolatedRules(List<Event> plantedEvents) {
    return findViolatedRules(plantedEvents, List.of());
  }

  private static Set<Rule> findViolatedRules(List<Event> plantedEvents, List<Period> fullDisks) {
    return new PromiseChecker(
            consumer ->
                Stream.concat(VALID_EVENTS.stream(), plantedEvents.stream()).forEach(consumer),
            new Faults(List.of(new Period(50 * SECOND, 60 * SECOND)), fullDisks))
        .getViolatedRules();
  }
}
