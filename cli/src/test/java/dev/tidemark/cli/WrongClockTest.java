package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.AmbiguousTimeException;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.admin.CommitListing;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.control.ControlClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every call that takes a time or a duration is right or refuses, while a clock is wrong. */
class WrongClockTest {
  /** How the server's wall clock gets a new offset. */
  enum ClockChange {
    NONE,
    STEP,
    RESTART
  }

  private static final Duration CLOCK_ERROR = Duration.ofHours(2);
  private static final String LABEL = "batch";

  private final EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
  private TidemarkClient client = server.createClientBuilder().connect();
  private final List<Long> tids = new ArrayList<>();

  /** Each commit's time by a correct clock: the server's, or else the client's. */
  private final NavigableMap<Long, Instant> correctTimesByTid = new TreeMap<>();

  @AfterEach
  void closeServer() {
    client.close();
    server.close();
  }

  static Stream<Arguments> generateFaults() {
    List<Arguments> faults = new ArrayList<>();
    for (Duration error : List.of(CLOCK_ERROR, CLOCK_ERROR.negated())) {
      for (ClockChange start : List.of(ClockChange.STEP, ClockChange.RESTART)) {
        for (ClockChange end : ClockChange.values()) {
          faults.add(Arguments.of(error, start, end));
        }
      }
    }
    return faults.stream();
  }

  @ParameterizedTest
  @MethodSource("generateFaults")
  void timesAndDurationsSelectTheRightCommitsOrAreRefused(
      Duration error, ClockChange start, ClockChange end) {
    saveCommits(2);
    changeClock(start, error);
    saveCommits(2);
    changeClock(end, Duration.ZERO);
    saveCommits(2);

    assertThat(runCommand("gc", "--keep=1h", "--dry-run").output()).contains("Would delete 0 of");
    assertThat(findTrimmedTid("--keep=1h").orElseThrow()).isLessThan(tids.getFirst());
    assertThat(client.getHistory().findTidAt(Instant.MAX)).isEqualTo(tids.getLast());
    for (Instant time : correctTimesByTid.values()) {
      findTidAt(time).ifPresent(tid -> assertSnapshot("findTidAt", time, tid));
      findUndoneCount("--since", time)
          .ifPresent(count -> assertPrefix("undo --since", time, tids.size() - count));
      findUndoneCount("--until", time)
          .ifPresent(count -> assertPrefix("undo --until", time, count));
      CommandResult earlier = runCommand("changes", "--until", time);
      if (isAccepted(earlier)) {
        assertPrefix("changes --until", time, earlier.output().lines().count());
      }
      String later = runCommand("changes", "--since", time).output();
      correctTimesByTid.forEach(
          (tid, correctTime) -> {
            if (correctTime.isAfter(time)) {
              assertThat(later).contains("TID " + tid);
            }
          });
    }
    for (Instant time : correctTimesByTid.values()) {
      findTrimmedTid("--before=" + time)
          .ifPresent(tid -> assertSnapshot("history trim --before", time, tid));
    }
  }

  @Test
  void keptDurationEndsByTheMonotonicClockOfAServerThatIsAhead() {
    changeClock(ClockChange.RESTART, CLOCK_ERROR);
    saveCommits(1);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> runCommand("gc", "--keep=1s", "--dry-run").output().contains("delete 1 of"));
  }

  @Test
  void timeAfterALongRunWithAFastClockIsRefusedWhileTidsLead() {
    Instant time = saveCommitsAroundBackwardStep();

    assertThat(findTidAt(time)).isEmpty();
  }

  @Test
  void undoRefusesAnOutOfOrderCommitThatTheSearchMisses() {
    Instant time = saveCommitsAroundBackwardStep();
    saveCommitAfterTidsStopLeading();

    assertThat(findUndoneCount("--since", time)).isEmpty();
    assertThat(findUndoneCount("--until", time)).isEmpty();
  }

  @Test
  void timeAfterALongRunWithAFastClockIsRightOrRefusedAfterTidsStopLeading() {
    Instant time = saveCommitsAroundBackwardStep();
    saveCommitAfterTidsStopLeading();

    findTidAt(time).ifPresent(tid -> assertSnapshot("findTidAt", time, tid));
    assertThat(isAccepted(runCommand("changes", "--until", time))).isFalse();
    assertThat(findTrimmedTid("--before=" + time)).isEmpty();
  }

  @Test
  void timesOutsideABackwardStepAreAccepted() {
    Instant time = saveCommitsAroundBackwardStep();
    saveCommitAfterTidsStopLeading();

    assertThat(findTidAt(correctTimesByTid.firstEntry().getValue())).hasValue(tids.getFirst());
    assertThat(findTidAt(time.plus(CLOCK_ERROR.multipliedBy(3)))).hasValue(tids.getLast());
  }

  @Test
  void timeOfARunWithASlowClockIsRightOrRefusedAfterACollection() {
    saveCommits(1);
    changeClock(ClockChange.RESTART, CLOCK_ERROR.negated());
    saveCommits(2);
    Instant time = correctTimesByTid.lowerEntry(tids.getLast()).getValue();
    assertThat(runCommand("gc", "--keep=0s").exitCode()).isZero();
    changeClock(ClockChange.RESTART, Duration.ZERO);
    saveCommits(1);

    findTidAt(time).ifPresent(tid -> assertSnapshot("findTidAt", time, tid));
  }

  /** Saves more than a page of commits with a fast clock, and returns a later commit's time. */
  private Instant saveCommitsAroundBackwardStep() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.getServer().getCore().getState().getFormatLevel() == FormatLevels.MAX);
    saveCommits(1);
    changeClock(ClockChange.RESTART, CLOCK_ERROR);
    for (int index = 0; index < 3; index++) {
      client.run(tx -> tx.setMetadata(new byte[200 << 10]).create(new byte[1]));
    }
    changeClock(ClockChange.RESTART, Duration.ZERO);
    saveCommits(2);
    return correctTimesByTid.lowerEntry(tids.getLast()).getValue();
  }

  /** A forward step stands in for the hours in which the clock catches up with the TIDs. */
  private void saveCommitAfterTidsStopLeading() {
    changeClock(ClockChange.RESTART, CLOCK_ERROR.multipliedBy(2));
    saveCommits(1);
  }

  private void changeClock(ClockChange change, Duration offset) {
    if (change != ClockChange.NONE) {
      server.setClockOffset(offset);
    }
    if (change == ClockChange.RESTART) {
      client.close();
      server.restart();
      client = server.createClientBuilder().connect();
    }
  }

  /** Each commit creates an unreachable object. The first also creates the root. */
  private void saveCommits(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      try (Transaction transaction = client.beginLatest()) {
        if (tids.isEmpty()) {
          transaction.store(TidemarkClient.ROOT_OID, new byte[1], References.of());
        }
        transaction.setLabel(LABEL).create(new byte[1], References.of());
        tids.add(transaction.commit());
      }
      recordCorrectTime(tids.getLast());
    }
  }

  private void recordCorrectTime(long tid) {
    try (ControlClient control =
        ControlClient.connect(server.getAddress(), Duration.ofMinutes(1))) {
      CommitListing.Commit commit =
          CommitListing.fetchPage(control, tid - 1, tid, 1).commits().getFirst();
      CommitTime time = commit.time();
      // The server's readings come last, and so replace the client's if one is correct.
      LongStream.of(commit.clientMicros(), time.micros(), time.alternativeMicros())
          .mapToObj(Tids::toInstant)
          .filter(reading -> Duration.between(reading, Instant.now()).abs().toHours() == 0)
          .forEach(reading -> correctTimesByTid.put(tid, reading));
    }
  }

  private OptionalLong findTidAt(Instant time) {
    try {
      return OptionalLong.of(client.getHistory().findTidAt(time));
    } catch (AmbiguousTimeException _) {
      return OptionalLong.empty();
    }
  }

  private OptionalLong findUndoneCount(String option, Instant time) {
    CommandResult result = runCommand("undo", "--dry-run", "--label", LABEL, option, time);
    if (result.errors().contains("No retained commit matches")) {
      return OptionalLong.of(0);
    }
    return isAccepted(result)
        ? OptionalLong.of(parseLastNumber("Would undo (\\d+)", result.output()))
        : OptionalLong.empty();
  }

  /** Returns the requested horizon, even if a recently closed snapshot still delays it. */
  private OptionalLong findTrimmedTid(String option) {
    CommandResult result = runCommand("history", "trim", "--wait=0s", option);
    return result.errors().contains("instead of") || isAccepted(result)
        ? OptionalLong.of(
            parseLastNumber("(?:at TID|instead of) (\\d+)", result.output() + result.errors()))
        : OptionalLong.empty();
  }

  private static long parseLastNumber(String pattern, String text) {
    return Long.parseLong(
        Pattern.compile(pattern).matcher(text).results().toList().getLast().group(1));
  }

  /** Fails unless the command succeeded or refused an ambiguous time. */
  private static boolean isAccepted(CommandResult result) {
    if (result.exitCode() != 0) {
      assertThat(result.errors()).contains("clock was wrong");
      assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    }
    return result.exitCode() == 0;
  }

  private void assertPrefix(String call, Instant time, long commitCount) {
    assertSnapshot(call, time, commitCount == 0 ? 0 : tids.get((int) commitCount - 1));
  }

  private void assertSnapshot(String call, Instant time, long snapshotTid) {
    correctTimesByTid.forEach(
        (tid, correctTime) ->
            assertThat(tid <= snapshotTid)
                .as("%s at %s includes the commit at %s", call, time, correctTime)
                .isEqualTo(!correctTime.isAfter(time)));
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--servers", server.getAddress())).toArray());
  }
}
