package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class EndedTermTest {
  private static final Duration TERM_DURATION = Duration.ofMinutes(2);

  /** A pending timer would retain its term's primary, with all recently written keys. */
  @Test
  void endedTermsLeaveNoTimers() {
    ScriptedServer server = new ScriptedServer();
    server.scheduler.runFor(TERM_DURATION);
    int expectedTaskCount = server.scheduler.getPendingTaskCount();

    for (int termIndex = 0; termIndex < 10; termIndex++) {
      server.startNextTerm();
      server.scheduler.runFor(TERM_DURATION);
    }

    assertThat(server.scheduler.getPendingTaskCount()).isEqualTo(expectedTaskCount);
  }
}
