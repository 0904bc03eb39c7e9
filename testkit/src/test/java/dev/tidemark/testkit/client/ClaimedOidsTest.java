package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimedOidsTest {
  @ParameterizedTest
  @ValueSource(longs = {10, 5000})
  void noClientAllocatesAnOidBelowAClaim(long claimedOid) {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient allocating = server.createClientBuilder().connect();
        TidemarkClient claiming = server.createClientBuilder().connect()) {
      allocating.allocateOids(1);
      claiming.claimOids(claimedOid);

      assertThat(allocating.allocateOids(1)).isGreaterThan(claimedOid);
    }
  }

  @Test
  void onlyAClaimBeforeTheFirstCommitMayExceedTheMargin() {
    long firstOid = 1L << 38;
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      client.claimOids(firstOid - 1);
      long createdOid = client.run(tx -> tx.create(new byte[1]));
      assertThat(createdOid).isEqualTo(firstOid);
      client.claimOids(firstOid + 500_000_000);

      // Neither steps nor a new term gain another margin.
      server.restart();
      assertThatThrownBy(() -> client.claimOids(firstOid + 1_000_000_000))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("a restore of an earlier backup would issue");
      assertThat(client.allocateOids(1)).isGreaterThan(firstOid + 500_000_000);
    }
  }
}
