package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.operations.backup.ClockReadings.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TIDs and times are given in seconds. */
class TimeTargetTest {
  @TempDir Path directory;

  @Test
  void refusesOnlyTheTimesNearAJumpBetweenTwoRuns() throws IOException {
    addRun(1000, 1000);
    addSample(2000, 2000);
    addSample(2700, 2100);
    addSample(2700, 2400);
    addSample(3000, 3000);
    addRun(4600, 4600);

    assertThat(findTid(1500)).isEqualTo(1500);
    assertThat(findTid(3500)).isEqualTo(3500);
    for (long time : new long[] {2050, 2200, 2800}) {
      assertThatThrownBy(() -> findTid(time)).hasMessageContaining("clock");
    }
  }

  @Test
  void followsFrequentRunsWhileTheTidsAreAhead() throws IOException {
    for (long time = 1000; time < 1100; time++) {
      addRun(time < 1050 ? time : time + 9000, time);
    }

    assertThat(findTid(1020)).isEqualTo(1020);
    assertThat(findTid(1070)).isEqualTo(10_070);
    assertThatThrownBy(() -> findTid(1200)).hasMessageContaining("clock");
  }

  @Test
  void excludesLaterCommitsOfAPrimaryWhoseClockWasBehind() throws IOException {
    for (long time = 1000; time < 1100; time++) {
      addRun(time - 60, time);
    }

    assertThat(findTid(1020)).isEqualTo(960);
  }

  @Test
  void replacesATornTailAndRefusesOtherDamage() throws IOException {
    addRun(1000, 1000);
    Files.write(getFile(), new byte[70], StandardOpenOption.APPEND);
    assertThat(findTid(900)).isEqualTo(900);
    addRun(9000, 1001);
    assertThat(findTid(1001)).isEqualTo(9000);

    byte[] content = Files.readAllBytes(getFile());
    content[3] ^= 1;
    Files.write(getFile(), content);
    assertThatThrownBy(() -> findTid(1001)).hasMessageContaining("damaged");
  }

  private void addRun(long tid, long time) throws IOException {
    addReading(new Reading(toMicros(tid), toMicros(time), toMicros(time), true));
  }

  private void addSample(long tid, long time) throws IOException {
    addReading(new Reading(toMicros(tid), 0, toMicros(time), true));
  }

  private void addReading(Reading reading) throws IOException {
    new ClockReadings(getFile()).appendReadings(_ -> List.of(reading));
  }

  private long findTid(long time) throws IOException {
    TimeTarget target = new TimeTarget(toMicros(time));
    new ClockReadings(getFile()).forEachReading(target::addReading);
    return TimeUnit.MICROSECONDS.toSeconds(target.findTid());
  }

  private Path getFile() {
    return directory.resolve(ClockReadings.FILE_NAME);
  }

  private static long toMicros(long seconds) {
    return TimeUnit.SECONDS.toMicros(seconds);
  }
}
