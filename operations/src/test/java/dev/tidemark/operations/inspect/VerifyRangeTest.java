package dev.tidemark.operations.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.Json;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@StartsProcesses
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
          verifyRange(control, new RangeVerifier.Request(tid, firstOid, endOid, true));
      RangeVerifier.Result second =
          verifyRange(control, new RangeVerifier.Request(tid, first.endOid(), endOid, true));

      assertThat(first.entries()).hasSize(8);
      assertThat(second.entries())
          .extracting(RangeVerifier.Entry::oid)
          .containsExactly(firstOid + 8, firstOid + 9);
      assertThat(second.endOid()).isEqualTo(endOid);
    }
  }

  /** The scan reads by address, and only records that a checkpoint has synced. */
  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "shuffled"})
  void rangeOfCompressedObjectsIsFullInEveryOrderOfRecords(String order) {
    int objectCount = 640;
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstOid = client.allocateOids(objectCount);
      long endOid = firstOid + objectCount;
      List<Long> oids = new ArrayList<>(LongStream.range(firstOid, endOid).boxed().toList());
      if (order.equals("shuffled")) {
        Collections.shuffle(oids, new Random(1));
      }
      long tid = 0;
      for (long oid : order.equals("descending") ? oids.reversed() : oids) {
        tid = client.begin().create(oid, new byte[256 << 10]).commit();
      }
      server.restart();

      List<Long> objectCounts = new ArrayList<>();
      try (ControlClient control =
          ControlClient.connect(server.getAddress(), Duration.ofMinutes(1))) {
        for (long oid = firstOid; oid < endOid && objectCounts.size() < 4; ) {
          RangeVerifier.Result result =
              verifyRange(control, new RangeVerifier.Request(tid, oid, endOid, false));
          objectCounts.add(result.objectCount());
          oid = result.endOid();
        }
      }
      assertThat(objectCounts).containsExactly(256L, 256L, 128L);
    }
  }

  /** Members store versions differently, and a range that any of them cuts short is read twice. */
  @Test
  void plannedRangeIsAnsweredWholeAfterItsObjectsHaveGrown() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect();
        ControlClient control = ControlClient.connect(server.getAddress(), Duration.ofMinutes(1))) {
      byte[] data = new byte[256 << 10];
      new Random(1).nextBytes(data);
      long firstOid = client.allocateOids(20);
      for (long oid = firstOid; oid < firstOid + 20; oid++) {
        client.begin().create(oid, data).commit();
      }
      byte[] plan =
          control.runCommand(
              RangeVerifier.PLAN_COMMAND,
              Json.encode(new RangeVerifier.PlanRequest(firstOid, firstOid + 20)));
      long plannedEndOid = Json.decode(plan, Long[].class)[0];
      byte[] grownData = new byte[1 << 20];
      new Random(2).nextBytes(grownData);
      long tid = client.begin().store(firstOid, grownData).commit();

      RangeVerifier.Result result =
          verifyRange(control, new RangeVerifier.Request(tid, firstOid, plannedEndOid, false));

      assertThat(plannedEndOid).isLessThan(firstOid + 20);
      assertThat(result.endOid()).isEqualTo(plannedEndOid);
    }
  }

  @Test
  void longReferenceListDoesNotExhaustTheServersHeap(@TempDir Path directory) {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .serverCount(1)
                .jvmOptions(_ -> List.of("-Xmx384m", "-XX:+UseSerialGC"))
                .setting("network.event_loops", "1")
                .setting("storage.min_free_space", "16MiB")
                .create()
                .start();
        TidemarkClient client =
            TidemarkClient.builder()
                .servers(cluster.getServers())
                .inMemoryCache()
                .cacheSizeBytes(32 << 20)
                .connect()) {
      // This array exceeds the server's old generation of 256 MiB.
      long[] references = new long[34_000_000];
      Arrays.fill(references, client.<Long>run(transaction -> transaction.create(new byte[1])));
      client.run(transaction -> transaction.create(new byte[1], references));

      CommandOutcome.runCommand(
              new VerifyCommand(), "--servers=" + cluster.getServers(), "--timeout=1m")
          .assertSuccess("Verified 2 objects");
    }
  }

  private static RangeVerifier.Result verifyRange(
      ControlClient control, RangeVerifier.Request request) {
    return Json.decode(
        control.runCommand(RangeVerifier.COMMAND, Json.encode(request)),
        RangeVerifier.Result.class);
  }
}
