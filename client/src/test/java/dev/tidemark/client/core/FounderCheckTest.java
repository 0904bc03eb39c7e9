package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Message.Verdict;
import dev.tidemark.protocol.Message.Welcome;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FounderCheckTest {
  private static final UUID UNPROVEN_EPOCH = new UUID(1, HistoryPosition.UNPROVEN_FOUNDER_BIT);

  private final FounderCheck check = new FounderCheck(List.of("a:1", "b:1"));

  @ParameterizedTest
  @EnumSource
  void unprovenFounderIsAcceptedOnlyWithACacheOfItsHistory(Verdict verdict) {
    assertThat(check.acceptWelcome("a:1", createWelcome(verdict, UNPROVEN_EPOCH)))
        .isEqualTo(verdict == Verdict.RESUME);
  }

  @Test
  void unprovenFounderIsAcceptedOnceEveryAddressHasLedToIt() {
    Welcome welcome = createWelcome(Verdict.RESET, UNPROVEN_EPOCH);

    assertThat(check.acceptWelcome("a:1", welcome)).isFalse();
    assertThat(check.acceptWelcome("a:1", welcome)).isFalse();
    assertThat(check.getLastRefusal()).contains("before [b:1] joined");
    assertThat(check.acceptWelcome("b:1", welcome)).isTrue();
    assertThat(check.getLastRefusal()).isNull();
  }

  @Test
  void twoUnprovenFoundersDoNotPassForAliases() {
    UUID otherEpoch = new UUID(1, HistoryPosition.UNPROVEN_FOUNDER_BIT | 1);

    assertThat(check.acceptWelcome("a:1", createWelcome(Verdict.RESET, UNPROVEN_EPOCH))).isFalse();
    assertThat(check.acceptWelcome("b:1", createWelcome(Verdict.RESET, otherEpoch))).isFalse();
  }

  @Test
  void provenFounderAndRandomEpochIdAreAccepted() {
    assertThat(check.acceptWelcome("a:1", createWelcome(Verdict.RESET, new UUID(1, 1)))).isTrue();
    assertThat(check.acceptWelcome("a:1", createWelcome(Verdict.RESET, new UUID(-1, -1)))).isTrue();
  }

  private static Welcome createWelcome(Verdict verdict, UUID epochId) {
    return new Welcome(
        verdict, new HistoryPosition(ScriptedSession.DATABASE, epochId, 10), List.of("a:1"));
  }
}
