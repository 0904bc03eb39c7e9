package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimedOidsTest {
  @ParameterizedTest
  @ValueSource(longs = {10, 5000})
  void claimReachesOtherClientsWithTheirNextLease(long claimedOid) {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient allocating = server.createClientBuilder().connect();
        TidemarkClient claiming = server.createClientBuilder().connect()) {
      allocating.allocateOids(1);
      claiming.claimOids(claimedOid);

      try (Transaction transaction = allocating.beginLatest()) {
        assertThat(transaction.create(new byte[1])).isGreaterThan(claimedOid);
      }
    }
  }

  /** A lease renewal between the claim and the allocation makes the test pass. */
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
