package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.readLog;
import static dev.tidemark.operations.member.TestCluster.restartServer;
import static dev.tidemark.operations.member.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.server.admin.RangeVerifier;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.state.FormatLevels;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.storage.Patch;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.transport.control.ControlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@StartsProcesses
class DamagedBaseTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"8MiB", "0B"})
  void aMemberAppliesDeltasOnADamagedBaseAndRepairsTheObjectWithoutALoad(String scrubRate)
      throws IOException {
    byte[] data = Arrays.copyOf(DiskFaultTest.createData(0), 8000);
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.scrub_rate", scrubRate)
            .create()
            .start()) {
      waitUntil(
          "the log may hold deltas",
          () -> fetchStatus(cluster, 0).formatLevel() >= FormatLevels.RELEASE_0_5);
      int target = (TestCluster.waitForPrimary(cluster) + 1) % 3;
      long oid;
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
        oid =
            client.run(
                (Transaction transaction) -> {
                  return transaction.create(data);
                });
        long createTid = client.getLastTid();
        waitUntil("the base is applied", () -> fetchStatus(cluster, target).lastTid() >= createTid);
      }
      cluster.stopServer(target);
      DiskFaultTest.damageObject(cluster, target, 0);
      try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
        // The last delta finds the chain full.
        for (int count = 0; count <= Patch.MAX_CHAIN_LENGTH; count++) {
          data[count]++;
          client.run(
              (Transaction transaction) -> {
                transaction.store(oid, data);
              });
        }
      }

      restartServer(cluster, target);

      // A repair may come between the deltas, or after the last has left a damaged record.
      long lastTid = fetchStatus(cluster, (target + 1) % 3).lastTid();
      waitUntil("the deltas are applied", () -> fetchStatus(cluster, target).lastTid() >= lastTid);
      waitUntil("the object is repaired", () -> isObjectIntact(cluster, target, oid, lastTid));
      waitUntil(
          "the repair is logged",
          () -> readLog(cluster, target).contains("Replaced object " + oid));
      cluster.killServer((target + 1) % 3);
      cluster.killServer((target + 2) % 3);
      byte[] envelope = DiskFaultTest.loadObject(cluster, target, oid);
      assertThat(Envelope.getData(Compression.expand(envelope))).isEqualTo(data);
    }
  }

  /** Unlike a load, it repairs nothing. */
  private static boolean isObjectIntact(LocalCluster cluster, int index, long oid, long tid) {
    byte[] request = Json.encode(new RangeVerifier.Request(tid, oid, oid + 1, false));
    try (ControlClient server = cluster.connect(index, Duration.ofSeconds(20))) {
      byte[] reply = server.runCommand(RangeVerifier.COMMAND, request);
      return Json.decode(reply, RangeVerifier.Result.class).objectCount() == 1;
    }
  }

  private static ServerStatus fetchStatus(LocalCluster cluster, int index) {
    try (ControlClient server = cluster.connect(index, Duration.ofSeconds(20))) {
      return ServerStatus.fetch(server);
    }
  }
}
