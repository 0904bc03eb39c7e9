package dev.tidemark.operations.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.transport.ControlClient;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.Json;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VerifyRangeTest {
  @Test
  void rangeOfLargeObjectsEndsEarlyAndContinuesWithoutGap() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect();
        ControlClient control = ControlClient.connect(server.getAddress(), Duration.ofMinutes(1))) {
      long firstOid = client.allocateOids(10);
      long endOid = firstOid + 10;
      long tid = 0;
      for (long oid = firstOid; oid < endOid; oid++) {
        tid = client.begin().create(oid, new byte[8 << 20]).commit();
      }

      RangeVerifier.Result first =
          verifyRange(control, new RangeVerifier.Request(tid, firstOid, endOid));
      RangeVerifier.Result second =
          verifyRange(control, new RangeVerifier.Request(tid, first.endOid(), endOid));

      assertThat(first.entries()).hasSize(8);
      assertThat(second.entries())
          .extracting(RangeVerifier.Entry::oid)
          .containsExactly(firstOid + 8, firstOid + 9);
      assertThat(second.endOid()).isEqualTo(endOid);
    }
  }

  private static RangeVerifier.Result verifyRange(
      ControlClient control, RangeVerifier.Request request) {
    return Json.decode(
        control.runCommand(RangeVerifier.COMMAND, Json.encode(request)),
        RangeVerifier.Result.class);
  }
}
