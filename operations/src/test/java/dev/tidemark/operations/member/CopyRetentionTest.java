package dev.tidemark.operations.member;

import static dev.tidemark.operations.member.TestCluster.readLog;
import static dev.tidemark.operations.member.TestCluster.waitUntil;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import dev.tidemark.testkit.LocalClusterBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store copy that cannot succeed must not stop the purge of the voters' logs. */
@StartsProcesses
class CopyRetentionTest {
  private static final int RECEIVER_ID = 3;

  @TempDir Path directory;

  /** Its bytes must occur in none of the objects of {@link DiskFaultTest#createObjects}. */
  private final SplittableRandom random = new SplittableRandom(1_000_000);

  @Test
  void receiverWithoutDiskSpaceHoldsNoLog() throws IOException {
    try (LocalCluster cluster =
        configureCluster()
            .setting("storage.min_free_space", id -> id == RECEIVER_ID ? "1000000GiB" : "16MiB")
            .create()) {
      startCopy(cluster, "more bytes of disk space");

      waitUntilNewEntryIsPurged(cluster);
    }
  }

  @Test
  void receiverThatIsRemovedDuringItsCopyHoldsNoLog() throws IOException {
    try (LocalCluster cluster =
        configureCluster().setting("replication.copy_rate", "1MiB").create()) {
      startCopy(cluster, "bytes remain from an earlier attempt");
      TestCluster.runMember(
          ExitCode.SUCCESS, "remove", RECEIVER_ID, "--servers", cluster.getServers());

      waitUntilNewEntryIsPurged(cluster);
    }
  }

  private LocalClusterBuilder configureCluster() {
    return TestCluster.configure(directory).readReplicaCount(1);
  }

  private void startCopy(LocalCluster cluster, String expectedLogText) throws IOException {
    cluster.getServerIndexes().subList(0, RECEIVER_ID).forEach(cluster::startServer);
    cluster.getServerIndexes().subList(0, RECEIVER_ID).forEach(cluster::awaitServing);
    DiskFaultTest.createObjects(cluster, 4);
    waitUntilNewEntryIsPurged(cluster);
    FileTrees.deleteTree(cluster.getDataDirectory(RECEIVER_ID));
    cluster.startServer(RECEIVER_ID);
    waitUntil(
        "the copy is attempted", () -> readLog(cluster, RECEIVER_ID).contains(expectedLogText));
  }

  private void waitUntilNewEntryIsPurged(LocalCluster cluster) {
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      String pattern = new String(commitRandomData(client), 0, 32, StandardCharsets.ISO_8859_1);
      for (int voterId : cluster.getServerIndexes().subList(0, RECEIVER_ID)) {
        Path logDirectory = cluster.getDataDirectory(voterId).resolve("log");
        waitUntil(
            "the entry is overwritten in " + logDirectory,
            () -> {
              commitRandomData(client);
              return !containsPattern(logDirectory, pattern);
            });
      }
    }
  }

  private byte[] commitRandomData(TidemarkClient client) {
    byte[] data = new byte[64 << 10];
    random.nextBytes(data);
    client.run(
        (Transaction transaction) -> {
          transaction.store(TidemarkClient.ROOT_OID, data);
        });
    return data;
  }

  private static boolean containsPattern(Path logDirectory, String pattern) throws IOException {
    for (Path file : Disk.SYSTEM.listDirectory(logDirectory)) {
      try {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(pattern)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // The server has deleted a spare file.
      }
    }
    return false;
  }
}
