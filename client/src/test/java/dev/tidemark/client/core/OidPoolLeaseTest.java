package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.core.ScriptedConnection.Request;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.OidPools;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A claim waits only for {@link OidPools#LEASE}, so a longer lease must not extend the pool's. */
class OidPoolLeaseTest extends ScriptedSession {
  @Override
  Duration getLease() {
    return Duration.ofMinutes(1);
  }

  @Test
  void clientWithoutARecentPongAsksTheServerForEachOid() {
    assertThat(allocateFromServer(100).count()).isGreaterThan(2);
    assertThat(getResult(core.allocateOids(1))).isEqualTo(101);

    scheduler.pause(OidPools.LEASE);

    assertThat(allocateFromServer(5001).count()).isEqualTo(1);
  }

  private AllocateOids allocateFromServer(long firstOid) {
    CompletableFuture<Long> allocation = core.allocateOids(1);
    Request<AllocateOids> request = server.expect(AllocateOids.class);
    server.reply(request, new OidBlock(firstOid, request.message().count()));
    assertThat(getResult(allocation)).isEqualTo(firstOid);
    return request.message();
  }
}
