package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientClocksTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;

  private final ClientClocks clocks = new ClientClocks();
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(longs = {2_000_000, -2_000_000, HOUR_MICROS})
  void clientOnTheServersMachineDoesNotConfirmItsClock(long offsetMicros) {
    recordReading("backup", 0, true);
    recordReading("application", offsetMicros, false);
    assertThat(findAlternativeOffset()).isEqualTo(offsetMicros);

    advanceTime(Duration.ofHours(24));
    recordReading("job", 0, true);
    assertThat(findAlternativeOffset()).isEqualTo(offsetMicros);

    advanceTime(Duration.ofHours(2));
    assertThat(findAlternativeOffset()).isZero();
  }

  @Test
  void oneAgreeingMachineOverrulesWrongClientsUntilTheNextNightlyBackup() {
    recordReading("first", HOUR_MICROS, false);
    recordReading("second", HOUR_MICROS, true);
    advanceTime(Duration.ofSeconds(1));
    recordReading("backup", 0, false);
    advanceTime(Duration.ofHours(24));
    recordReading("first", HOUR_MICROS, false);
    recordReading("second", HOUR_MICROS, true);
    assertThat(findAlternativeOffset()).isZero();

    advanceTime(Duration.ofHours(2));
    recordReading("first", HOUR_MICROS, false);
    assertThat(findAlternativeOffset()).isEqualTo(HOUR_MICROS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"connected", "new"})
  void confirmationBeforeAPauseDoesNotOverruleALaterReading(String address) {
    recordReading("connected", 0, false);
    advanceTime(Duration.ofSeconds(1));
    recordReading("departed", 0, false);
    advanceTime(Duration.ofSeconds(1));

    recordReading(address, 12_000_000, false);

    assertThat(findAlternativeOffset()).isEqualTo(12_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationDoesNotOverruleALagThatExceedsTheToleranceLater(boolean beforeCommit) {
    recordReading("connected", 900_000, false);
    advanceTime(Duration.ofSeconds(1));
    recordReading("departed", 900_000, false);
    advanceTime(Duration.ofSeconds(1));

    if (beforeCommit) {
      clocks.recordCommitReading(
          "connected", new ClientClocks.Reading(getServerMicros() + 1_350_000, -1, 0, nowNanos));
    } else {
      recordReading("connected", 1_350_000, false);
    }

    assertThat(findAlternativeOffset()).isEqualTo(1_350_000);
  }

  @Test
  void confirmationOverrulesAClientThatHasDriftedBeyondTheTolerance() {
    recordReading("drifting", 900_000, false);
    advanceTime(Duration.ofSeconds(1));
    recordReading("drifting", 1_100_000, false);
    assertThat(findAlternativeOffset()).isEqualTo(1_100_000);

    advanceTime(Duration.ofSeconds(1));
    recordReading("correct", 0, false);
    advanceTime(Duration.ofSeconds(1));
    recordReading("drifting", 1_100_000, false);
    assertThat(findAlternativeOffset()).isZero();
  }

  @Test
  void olderQueuedReadingsDoNotOverruleTheLatestAfterAPause() {
    advanceTime(Duration.ofMillis(1));
    clocks.recordCommitReading(
        "late", new ClientClocks.Reading(START_MICROS + 4_000_000, -1, 0, nowNanos));
    advanceTime(Duration.ofMillis(1));
    clocks.recordCommitReading(
        "early", new ClientClocks.Reading(START_MICROS + 2_000_000, -1, 0, nowNanos));
    assertThat(findAlternativeOffset()).isEqualTo(3_999_000);

    clocks.recordReading(
        "before the pause", new ClientClocks.Reading(START_MICROS, -1, 0, nowNanos));
    assertThat(findAlternativeOffset()).isEqualTo(3_999_000);
  }

  @Test
  void commitReadingDoesNotReplaceAConfirmation() {
    recordReading("wrong", HOUR_MICROS, false);
    recordReading("correct", 0, false);
    advanceTime(Duration.ofSeconds(2));

    clocks.recordCommitReading(
        "correct", new ClientClocks.Reading(getServerMicros(), -1, 0, nowNanos));

    assertThat(findAlternativeOffset()).isZero();
  }

  @Test
  void stepDiscardsTheReadingsOfClientsThatHaveLeft() {
    recordReading("departed", -HOUR_MICROS, true);
    advanceTime(Duration.ofMinutes(10));
    clocks.discardOldReadings(nowNanos);
    assertThat(findAlternativeOffset()).isZero();
  }

  @Test
  void delayedReplyNeitherDisputesNorConfirms() {
    advanceTime(Duration.ofSeconds(5));
    clocks.recordReading("delayed", new ClientClocks.Reading(START_MICROS, -1, 0, nowNanos));
    assertThat(findAlternativeOffset()).isZero();

    recordReading("prompt", 5_000_000, false);
    assertThat(findAlternativeOffset()).isEqualTo(5_000_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, HOUR_MICROS, Long.MAX_VALUE})
  void implausibleReadingIsIgnored(long wallMicros) {
    clocks.recordReading("unset", new ClientClocks.Reading(wallMicros, -1, 0, 0));
    assertThat(findAlternativeOffset()).isZero();
  }

  private void recordReading(String address, long offsetMicros, boolean sameHost) {
    clocks.recordReading(
        address,
        new ClientClocks.Reading(
            getServerMicros() + offsetMicros, sameHost ? nowNanos : -1, nowNanos, nowNanos));
  }

  private long findAlternativeOffset() {
    return clocks.findAlternativeMicros(getServerMicros(), nowNanos) - getServerMicros();
  }

  private long getServerMicros() {
    return START_MICROS + nowNanos / 1000;
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }
}
