package dev.tidemark.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
  private static final int SEED_COUNT = 1000;

  /** Any change reshuffles the runs, and the rarest situation occurs in about one of 200. */
  private static final int MAX_SEED_COUNT = 5 * SEED_COUNT;

  private static final int COLLECTION_SEED_COUNT = 80;
  private static final EnumSet<Coverage> COLLECTION_COVERAGE =
      EnumSet.of(
          Coverage.RETIRED_GARBAGE,
          Coverage.REFUSED_USE_OF_GARBAGE,
          Coverage.UNDO_BESIDE_COLLECTION,
          Coverage.RESUMED_SWEEP);

  @Test
  void collectionRetiresExactlyTheGarbage() {
    Set<Coverage> missing = EnumSet.copyOf(COLLECTION_COVERAGE);
    for (int firstSeed = 0;
        firstSeed < SEED_COUNT && !missing.isEmpty();
        firstSeed += COLLECTION_SEED_COUNT) {
      checkResults(
          LongStream.range(firstSeed, firstSeed + COLLECTION_SEED_COUNT)
              .parallel()
              .mapToObj(seed -> Simulation.runWithCollection(seed, null))
              .toList(),
          missing);
    }
    assertThat(missing).isEmpty();
  }

  @Test
  void plantedLossOfTheRetiredSetIsFound() {
    Optional<AssertionError> violation =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(seed -> Simulation.runWithPlantedRetiredSetLoss(seed).violation())
            .filter(Objects::nonNull)
            .findFirst();
    assertThat(violation.orElseThrow()).hasMessageMatching("G[23]: .*");
  }

  @Test
  void fixedSeedsKeepEveryPromiseAndMeetEverySituation() {
    Set<Coverage> missing = EnumSet.complementOf(COLLECTION_COVERAGE);
    for (int seed = 0; seed < MAX_SEED_COUNT && !missing.isEmpty(); seed += SEED_COUNT) {
      runSeeds(seed, missing);
    }
    assertThat(missing).isEmpty();
  }

  /** Runs {@link #SEED_COUNT} seeds, and removes the situations they meet from {@code missing}. */
  private static void runSeeds(long firstSeed, Set<Coverage> missing) {
    List<Simulation.Result> results =
        LongStream.range(firstSeed, firstSeed + SEED_COUNT)
            .parallel()
            .mapToObj(seed -> Simulation.run(seed, null))
            .toList();
    checkResults(results, missing);
  }

  private static void checkResults(List<Simulation.Result> results, Set<Coverage> missing) {
    for (Simulation.Result result : results) {
      if (result.violation() != null) {
        throw new AssertionError(result.describeViolation(), result.violation());
      }
      missing.removeIf(situation -> result.coverage().get(situation) > 0);
    }
  }

  /**
   * Each of these once stopped all commits, or kept a client on a slow disk, for 8 s
   * (journal/bugs/bug-39-sick-primary.md).
   */
  @ParameterizedTest
  @ValueSource(longs = {8005101, 8091852, 9007291})
  void sickMinorityStopsNoCommits(long seed) {
    Simulation.Result result = Simulation.run(seed, null);

    assertThat(result.violation()).isNull();
    assertThat(result.coverage().get(Coverage.SICK_SERVER)).isPositive();
  }

  /** Bug 610. Any change of the messages may move this seed off that situation. */
  @Test
  void undoMayFailAfterAFullDiskHasShortenedTheHistory() {
    assertThat(Simulation.run(4112137, null).violation()).isNull();
  }

  @Test
  void plantedDeadlockIsFound() {
    Optional<AssertionError> violation =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(seed -> Simulation.runWithPlantedDeadlock(seed).violation())
            .filter(Objects::nonNull)
            .findFirst();

    assertThat(violation.orElseThrow()).hasMessageStartingWith("Deadlock: ");
  }

  @Test
  void pushInstalledWithoutItsPublishedTidIsFound() {
    Optional<AssertionError> violation =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(seed -> Simulation.runWithIgnoredPushTid(seed).violation())
            .filter(Objects::nonNull)
            .findFirst();

    assertThat(violation.orElseThrow().getMessage()).matches("(?s)(I1|P2): .*");
  }

  @Test
  void plantedUndoDefectIsFound() {
    Stream<String> violations =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(seed -> Simulation.runWithPlantedUndoDefect(seed).violation())
            .filter(Objects::nonNull)
            .map(AssertionError::getMessage);

    assertThat(violations.anyMatch(message -> message.startsWith("U1: an undo is saved although")))
        .isTrue();
  }

  @Test
  void plantedMergeDefectIsFound() {
    // Some seeds first report M4, because the defect also makes the servers' merges differ.
    Stream<String> violations =
        LongStream.range(0, SEED_COUNT)
            .mapToObj(seed -> Simulation.runWithPlantedMergeDefect(seed).violation())
            .filter(Objects::nonNull)
            .map(AssertionError::getMessage);

    assertThat(violations.filter(message -> !message.startsWith("M4: ")).findFirst().orElseThrow())
        .startsWith("M3: ");
  }

  @Test
  void sameSeedRepeatsItsTrace() {
    for (long seed = 0; seed < 10; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      Simulation.Result traced = Simulation.run(seed, firstTrace::add);
      Simulation.run(seed, secondTrace::add);

      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
      assertThat(Simulation.run(seed, null)).isEqualTo(traced);
    }
  }

  @Test
  void commandReportsItsRuns() {
    StringWriter output = new StringWriter();

    assertThat(executeCommand("--seed 5 --runs 3", output)).isZero();
    assertThat(output.toString()).contains("3 runs from seed 5", "0 violations");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--runs 0", "--threads 0", "--trace", "--duration soon"})
  void commandRefusesInvalidOptions(String arguments) {
    assertThat(executeCommand(arguments, new StringWriter())).isEqualTo(ExitCode.USAGE.getCode());
  }

  private static int executeCommand(String arguments, StringWriter output) {
    CommandLine command = Commands.createCommandLine(new SimulateCommand());
    return command
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments.split(" ", -1));
  }
}
