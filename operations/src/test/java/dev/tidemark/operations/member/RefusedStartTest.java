package dev.tidemark.operations.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standalone server that refuses its log must not modify its data directory. */
@StartsProcesses
class RefusedStartTest {
  private static final String VALUE = "committed after the checkpoint";

  @Test
  void refusedStartKeepsStoreRecordsAfterTheCheckpoint(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        TestCluster.configure(directory)
            .setting("storage.checkpoint_interval", "1h")
            .serverCount(1)
            .create()) {
      commitValue(cluster.start(), "committed before the checkpoint");
      cluster.stop();
      commitValue(cluster.start(), VALUE);
      Path storeDirectory = cluster.getDataDirectory(0).resolve("state/objects");
      TestCluster.waitUntil(
          "the store writes the value", () -> !findFilesWithValue(storeDirectory).isEmpty());
      cluster.killServer(0);
      List<Path> storeFiles = findFilesWithValue(storeDirectory);
      List<Path> logFiles = findFilesWithValue(cluster.getDataDirectory(0).resolve("log"));
      assertThat(logFiles).hasSize(1);
      Files.delete(logFiles.getFirst());

      assertThatThrownBy(cluster::start).hasMessageContaining("missing or damaged");

      assertThat(findFilesWithValue(storeDirectory))
          .as("store files with the value after the refused start")
          .isEqualTo(storeFiles);
    }
  }

  private static void commitValue(LocalCluster cluster, String value) {
    // The store writes its buffer in chunks of 512 KiB, which incompressible padding fills.
    byte[] padding = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(padding);
    try (TidemarkClient client = CheckedLoad.connect(cluster.getServers())) {
      client.run(
          (Transaction transaction) -> transaction.create(value.getBytes(StandardCharsets.UTF_8)));
      client.run((Transaction transaction) -> transaction.create(padding));
    }
  }

  private static List<Path> findFilesWithValue(Path directory) throws IOException {
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(directory, "*segment*")) {
      List<Path> matchingFiles = new ArrayList<>();
      for (Path file : segments) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(VALUE)) {
          matchingFiles.add(file);
        }
      }
      return matchingFiles;
    }
  }
}
