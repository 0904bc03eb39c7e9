package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.server.command.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are in seconds, and the present is 10000. */
class TimeTargetTest {
  @TempDir Path directory;

  /**
   * The commits have the TIDs 1, 2 and so on; 0 is an unknown time, a/b a disputed one, and a@b has
   * the client's time b.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          correct clock                     | 100 200 300                 | 250 | 2
          time of a commit                  | 100 200 300                 | 200 | 2
          time of the last commit           | 100 200 300                 | 300 | 3
          after the last commit             | 100 200 300                 | 301 |
          before the first commit           | 100 200 300                 |  99 |
          next to an undated commit         | 100 0 300                   | 250 |
          far from an undated commit        | 100 0 300 400 0             | 350 | 3
          within a forward step             | 100 200/99999 300/99999 400 | 250 | 2
          within a small forward step       | 100 200/600 300/700 400     | 250 |
          after a small forward step        | 100 200/600 300 400         | 350 | 3
          restore with the same slow clock  | 100 9900/10100 9990/10190   | 9950 |
          within a backward step            | 500 600/200 700/300 800     | 650 |
          before a backward step that ended | 100 500 600/200 700         | 250 | 1
          before a backward step that lasts | 100 500 600/200             | 250 |
          start with a clock far ahead      | 100 99999 300 400           | 350 | 3
          start with a clock behind         | 500 200 300 800             | 650 |
          time that the clock passed twice  | 100 500 200 300             | 250 |
          after a clock that was behind     | 500 200 800 900             | 850 | 3
          skew between two primaries        | 100 201 200 300             | 250 | 3
          client agrees                     | 100@101 200@201 300@299     | 200 | 2
          between server and client         | 100 200@260 300             | 250 |
          between client and server         | 100 260@200 300             | 250 |
          beside a client that differs      | 100 200@220 300             | 250 | 2
          later client shares a slow clock  | 100 200@260 210@210 300     | 250 |
          later client disputes earlier     | 100 300@300 310@200 400     | 250 |
          client confirms the earlier time  | 100 200/99999@200 400       | 250 | 2
          client confirms the later time    | 100 200/99999@99999 400     | 250 |
          restore shares a slow client      | 100 99999@200 99999@300     | 250 |
          """)
  void findsTheLastCommitOrRefuses(
      String name, String times, long targetSeconds, Long expectedTid) {
    TimeTarget target = new TimeTarget(toMicros(targetSeconds), toMicros(10_000));
    long tid = 0;
    for (String time : times.split(" ", -1)) {
      String[] clocks = time.split("@", -1);
      String[] values = clocks[0].split("/", -1);
      target.addCommit(
          ++tid,
          new CommitTime(
              toMicros(Long.parseLong(values[0])),
              toMicros(Long.parseLong(values[values.length - 1]))),
          clocks.length == 1 ? 0 : toMicros(Long.parseLong(clocks[1])));
    }

    if (expectedTid == null) {
      assertThatThrownBy(target::findTid, name).isInstanceOf(CommandException.class);
    } else {
      assertThat(target.findTid()).as(name).isEqualTo(expectedTid);
    }
  }

  /**
   * Commits happen every 100 s. In each, the server or the client has the correct time; the other
   * clock and that of the restore have any error.
   */
  @Test
  void oneCorrectClockForEachCommitGivesTheRightStateOrARefusal() {
    long[] errorSeconds = {0, 0, 0, 0, 8, -8, 150, -150, 259_200, -259_200};
    long startSeconds = 1_000_000;
    Random random = new Random(57);
    LongSupplier error = () -> errorSeconds[random.nextInt(errorSeconds.length)];
    int restoreCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      long expectedTid = random.nextInt(1, 5);
      TimeTarget target =
          new TimeTarget(
              toMicros(startSeconds + 100 * expectedTid + random.nextInt(2, 99)),
              toMicros(startSeconds + 1000 + error.getAsLong()));
      for (long tid = 1; tid <= 5; tid++) {
        long seconds = startSeconds + 100 * tid;
        boolean serverCorrect = random.nextBoolean();
        long serverSeconds = seconds + (serverCorrect ? 0 : error.getAsLong());
        long steppedSeconds = serverSeconds + (serverCorrect ? 0 : error.getAsLong());
        target.addCommit(
            tid,
            new CommitTime(toMicros(serverSeconds), toMicros(steppedSeconds)),
            toMicros(seconds + (serverCorrect ? error.getAsLong() : 0)));
      }
      try {
        assertThat(target.findTid()).as("trial %s", trial).isEqualTo(expectedTid);
        restoreCount++;
      } catch (CommandException refusal) {
        assertThat(refusal).hasMessageContaining("A TID can be given instead");
      }
    }
    assertThat(restoreCount).isGreaterThan(2000);
  }

  @Test
  void clockThatIsTwoDaysSlowDoesNotSelectALaterCommit() {
    long lagMicros = TimeUnit.DAYS.toMicros(2);
    TimeTarget target = new TimeTarget(toMicros(250), toMicros(10_000));
    target.addCommit(1, CommitTime.createExact(toMicros(100)), 0);
    // Release 0.3 recorded a client's time as the alternative.
    target.addCommit(2, new CommitTime(toMicros(200), toMicros(200) + lagMicros, true), 0);
    target.addCommit(3, new CommitTime(toMicros(300), toMicros(300) + lagMicros, true), 0);

    assertThat(catchThrowable(target::findTid))
        .as("a target two days before the second commit")
        .isInstanceOf(CommandException.class);
  }

  @Test
  void clientsLowerBoundDoesNotDateACommitOfAServerThatIsDaysAhead() {
    long leadMicros = TimeUnit.DAYS.toMicros(3);
    TimeTarget target = new TimeTarget(toMicros(250), toMicros(10_000));
    target.addCommit(1, new CommitTime(toMicros(260) + leadMicros, toMicros(200), true), 0);
    target.addCommit(2, new CommitTime(toMicros(360) + leadMicros, toMicros(300), true), 0);

    assertThatThrownBy(target::findTid).hasMessageContaining("a clock was wrong");
  }

  @Test
  void version1ReadingsRevealAClockThatWasAhead() throws IOException {
    Path file = writeReadings(1000, 1000, 2000, 2000, 2700, 2100, 2700, 2400, 3000, 3000);

    assertThat(hasDisagreement(file, toMicros(1500))).isFalse();
    assertThat(hasDisagreement(file, toMicros(2200))).isTrue();
    assertThat(hasDisagreement(file, toMicros(2800))).isFalse();
  }

  @Test
  void version1ReadingsRevealAClockThatWasBehind() throws IOException {
    Path file = writeReadings(1000, 1000, 1001, 1100, 1002, 1200, 1300, 1300);

    assertThat(hasDisagreement(file, toMicros(900))).isFalse();
    assertThat(hasDisagreement(file, toMicros(1050))).isTrue();
  }

  @Test
  void version1ReadingsMayOnlyHaveATornTail() throws IOException {
    Path file = writeReadings(1000, 1000, 2000, 2000);
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    assertThat(hasDisagreement(Files.write(file, content), 0)).isFalse();

    content[content.length - 1] ^= 1;
    content[3] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> hasDisagreement(file, 0)).hasMessageContaining("damaged");
  }

  private Path writeReadings(long... tidsAndTimes) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(29 * tidsAndTimes.length / 2);
    for (int index = 0; index < tidsAndTimes.length; index += 2) {
      content
          .putLong(toMicros(tidsAndTimes[index]))
          .putLong(0)
          .putLong(toMicros(tidsAndTimes[index + 1]))
          .put((byte) 1);
      CRC32C checksum = new CRC32C();
      checksum.update(content.array(), content.position() - 25, 25);
      content.putInt((int) checksum.getValue());
    }
    return Files.write(directory.resolve("clock-readings"), content.array());
  }

  private static long toMicros(long seconds) {
    return TimeUnit.SECONDS.toMicros(seconds);
  }

  private static boolean hasDisagreement(Path file, long targetMicros) throws IOException {
    return Version1ClockReadings.hasDisagreement(
        new DirectoryStorage(file.getParent()), targetMicros);
  }
}
