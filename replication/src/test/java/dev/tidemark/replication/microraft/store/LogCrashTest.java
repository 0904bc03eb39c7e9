package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogPosition;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random work that a kill or a power loss ends at a random system call, many times over. */
class LogCrashTest {
  private static final int SEGMENT_BYTES = 64 << 10;

  private SimulatedLog simulation;
  private SplittableRandom random;
  private LogPosition checkpoint = LogPosition.START;
  private int savedTerm = 1;

  /** The terms of the entries that were reported durable, and that no truncation has touched. */
  private final Map<Long, Integer> durableTerms = new HashMap<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("tidemark.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryDurableEntryAndVote(long seed) throws IOException {
    random = new SplittableRandom(seed);
    simulation = new SimulatedLog(seed, seed % 2 == 0 ? 1 : 3, SEGMENT_BYTES);
    for (int crash = 0; crash < 15; crash++) {
      simulation.disk.haltAfter(random.nextInt(60));
      assertThatThrownBy(this::runOperations).hasStackTraceContaining("has halted");
      boolean reboots = random.nextBoolean();
      if (reboots) {
        simulation.rebootMachine();
      }
      if (random.nextInt(4) == 0) {
        reboots = true;
        interruptRecovery();
      }

      simulation.recoverLog(checkpoint);

      assertThat(simulation.log.isVerifiedAtStart()).isEqualTo(!reboots);
      assertThat(simulation.disk.fileExists(SimulatedLog.DIRECTORY.resolve("damaged"))).isFalse();
      assertThat(simulation.log.getStateFile().getTerm()).isGreaterThanOrEqualTo(savedTerm);
      checkEntries();
      simulation.log.markVerified();
    }
  }

  @Test
  void writesOneBatchPerStepOfTheExecutor() throws IOException {
    simulation = new SimulatedLog(1, 3, SEGMENT_BYTES);
    simulation.appendCommand(1, 40_000);
    simulation.appendCommand(1, 40_000);
    simulation.log.submitEntries();

    for (long index = 1; index <= 2; index++) {
      assertThat(simulation.log.getDurableIndex()).isEqualTo(index);
      simulation.steps.remove().run();
    }

    assertThat(simulation.log.getDurableIndex()).isEqualTo(3);
    assertThat(simulation.steps).isEmpty();
  }

  @Test
  void reportsNothingDurableAfterFailedSync() throws IOException {
    simulation = new SimulatedLog(1, 1, SEGMENT_BYTES);
    simulation.commitCommand(100);
    simulation.disk.failSyncAfter(0);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> simulation.commitCommand(100))
          .hasRootCauseMessage("Input/output error");
    }

    assertThat(simulation.log.getDurableIndex()).isEqualTo(2);
    assertThat(simulation.recoverLog(checkpoint)).as("the cached record is ignored").isEqualTo(2);
  }

  private void interruptRecovery() throws IOException {
    DurableLog log = simulation.openLog(false);
    simulation.disk.haltAfter(random.nextInt(5));
    assertThatThrownBy(() -> log.recover(checkpoint)).hasStackTraceContaining("has halted");
    simulation.rebootMachine();
  }

  private void runOperations() throws IOException {
    DurableLog log = simulation.log;
    LogTail tail = log.getTail();
    while (true) {
      switch (random.nextInt(10)) {
        case 0 -> {
          int term = log.getStateFile().getTerm() + 1;
          log.saveVote(term, 0);
          savedTerm = term;
          long commitIndex = Math.max(tail.getCommitPoint().index(), checkpoint.index());
          long firstIndex = random.nextLong(commitIndex, tail.getLastIndex() + 1) + 1;
          durableTerms.keySet().removeIf(index -> index >= firstIndex);
          log.truncateFrom(firstIndex);
        }
        case 1 -> {
          log.commitThrough(log.getDurableIndex());
          checkpoint = new LogPosition(tail.getCommitPoint().term(), tail.getCommitPoint().index());
          log.purgeThrough(checkpoint.index(), 0);
        }
        case 2 -> log.maintainSpareFiles();
        case 3, 4, 5 -> {
          if (!simulation.steps.isEmpty()) {
            simulation.steps.remove().run();
          }
        }
        default -> {
          simulation.appendCommand(
              log.getStateFile().getTerm(), random.nextInt(1 << random.nextInt(16)));
          log.submitEntries();
        }
      }
      for (long index = tail.getBaseIndex() + 1; index <= log.getDurableIndex(); index++) {
        durableTerms.put(index, tail.getTerm(index));
      }
    }
  }

  private void checkEntries() throws IOException {
    durableTerms.keySet().removeIf(index -> index <= checkpoint.index());
    LogTail tail = simulation.log.getTail();
    assertThat(tail.getLastIndex()).isGreaterThanOrEqualTo(checkpoint.index());
    durableTerms.forEach((index, term) -> assertThat(tail.getTerm(index)).isEqualTo(term));
    simulation.checkCommands(Math.max(checkpoint.index(), CommitPoint.FOUNDING_INDEX) + 1);
  }
}
