package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import org.junit.jupiter.api.Test;

class ClaimedOidsTest {
  /** A reconnection discards the client's block of OIDs, and then the test passes. */
  @Test
  @ExpectedFailure(bug = 74, message = "OID allocated after another client's claim", race = true)
  void noClientAllocatesAnOidBelowAClaim() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient allocating = server.createClientBuilder().connect();
        TidemarkClient claiming = server.createClientBuilder().connect()) {
      allocating.allocateOids(1);
      claiming.claimOids(5000);

      assertThat(allocating.allocateOids(1))
          .as("OID allocated after another client's claim")
          .isGreaterThan(5000);
    }
  }
}
