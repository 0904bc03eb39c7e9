package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidemark.protocol.Limits;
import dev.tidemark.testkit.EmbeddedServer;
import org.junit.jupiter.api.Test;

class InputLimitsTest {
  @Test
  void nameThatAServerWouldNotDecodeIsRefused() {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      String longestName = "n".repeat(Limits.MAX_STRING_BYTES);
      server.createClientBuilder().name(longestName).connect().close();

      assertThatIllegalArgumentException()
          .isThrownBy(() -> server.createClientBuilder().name(longestName + "n").connect())
          .withMessageContaining("name has 16385 bytes");
    }
  }
}
