package dev.tidemark.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.OidPools;
import org.junit.jupiter.api.Test;

class PooledOidsTest {
  private static final long LEASE_NANOS = OidPools.LEASE.toNanos();
  private static final long FIRST_CLIENT = 1;
  private static final long SECOND_CLIENT = 2;

  private final PooledOids pools = new PooledOids(1, 0);

  @Test
  void claimWaitsOnlyForThePoolOfAnotherClient() {
    assertThat(pools.recordClaim(FIRST_CLIENT, 100, 0)).isZero();
    pools.recordBlock(FIRST_CLIENT, 101, 32);

    assertThat(pools.recordClaim(FIRST_CLIENT, 200, 0)).isZero();
    assertThat(pools.recordClaim(SECOND_CLIENT, 100, 0)).isZero();
    assertThat(pools.recordClaim(SECOND_CLIENT, 101, 0)).isGreaterThan(LEASE_NANOS);
  }

  @Test
  void seriesOfClaimsWaitsOnce() {
    pools.recordBlock(FIRST_CLIENT, 1, 32);
    pools.recordBlock(SECOND_CLIENT, 33, 32);
    long waitNanos = pools.recordClaim(SECOND_CLIENT, 100, 0);

    assertThat(waitNanos).isGreaterThan(LEASE_NANOS);
    assertThat(pools.recordClaim(SECOND_CLIENT, 100, 5))
        .as("a repetition")
        .isEqualTo(waitNanos - 5);
    assertThat(pools.recordClaim(SECOND_CLIENT, 200, waitNanos)).isZero();
  }

  @Test
  void restOfAPartlyClaimedBlockNeedsAnotherWait() {
    pools.recordBlock(FIRST_CLIENT, 1, 32);
    long waitNanos = pools.recordClaim(SECOND_CLIENT, 10, 0);

    assertThat(pools.recordClaim(SECOND_CLIENT, 11, waitNanos)).isEqualTo(waitNanos);
  }

  @Test
  void newPrimaryAssumesThatAnyIssuedOidIsPooled() {
    PooledOids inherited = new PooledOids(50, 0);
    inherited.recordBlock(FIRST_CLIENT, 50, 32);

    assertThat(inherited.recordClaim(FIRST_CLIENT, 1, 0)).isGreaterThan(LEASE_NANOS);
  }
}
