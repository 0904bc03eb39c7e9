package dev.tidemark.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.server.command.Commands;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data commands, each in a process whose heap is smaller than the objects that it transfers. */
@StartsProcesses
class SmallHeapTest {
  @TempDir Path directory;

  @Test
  void backupAndExportTransferManyLargeObjects() throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      runCommand("backup", server);
      for (int count = 0; count < 40; count++) {
        client.run(transaction -> transaction.create(new byte[8 << 20]));
      }

      runCommand("backup", server);
      runCommand("export", server);
    }
  }

  @Test
  void exportTransfersLargeObjectsThatFollowSmallOnes() throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long firstOid = client.allocateOids(600);
      for (int index = 0; index < 600; index++) {
        client.begin().store(firstOid + index, new byte[index < 560 ? 10 : 8 << 20]).commit();
      }
      assertThat(runCommand("export", server)).contains("Exported 600 objects");
    }
  }

  @Test
  void backupReadsLargeObjectsInPartsAndRestoreHasEachVersion() throws Exception {
    byte[][] versions = {new byte[5 << 20], new byte[(4 << 20) - 6]};
    long[] tids = new long[versions.length];
    Path restored = directory.resolve("restored");
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      runCommand("backup", server);
      for (int index = 0; index < versions.length; index++) {
        new SplittableRandom(index).nextBytes(versions[index]);
        tids[index] = client.begin().store(TidemarkClient.ROOT_OID, versions[index]).commit();
      }
      runCommand("backup", server);
    }
    runCommand("restore", "--input=" + directory.resolve("backup"), "--directory=" + restored);

    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of())) {
      for (int index = 0; index < versions.length; index++) {
        var version =
            server.getServer().getReplica().getStore().load(TidemarkClient.ROOT_OID, tids[index]);
        assertThat(Envelope.getData(Objects.requireNonNull(version.envelope())))
            .isEqualTo(versions[index]);
      }
    }
  }

  /** As an array, each list takes 31 MiB. */
  @Test
  void exportRetainsOneReferenceListAtATime() throws Exception {
    long[] references = new long[4_000_000];
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      Arrays.fill(references, client.<Long>run(transaction -> transaction.create(new byte[1])));
      for (int count = 0; count < 10; count++) {
        client.run(transaction -> transaction.create(new byte[1], References.of(references)));
      }

      assertThat(runCommand("export", server)).contains("Exported 11 objects");
    }
  }

  /** As an array, the list would take 229 MiB. */
  @Test
  void backupAndRestoreTransferALongReferenceList() throws Exception {
    long[] references = new long[30_000_000];
    Path restored = directory.resolve("restored");
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      references[1] = client.<Long>run(transaction -> transaction.create(new byte[1]));
      runCommand("backup", server);
      client
          .begin()
          .store(TidemarkClient.ROOT_OID, new byte[1], References.of(references))
          .commit();

      runCommand("backup", server);
    }
    runCommand("restore", "--input=" + directory.resolve("backup"), "--directory=" + restored);

    try (EmbeddedServer server = EmbeddedServer.start(restored, Map.of())) {
      var store = server.getServer().getReplica().getStore();
      byte[] envelope =
          Objects.requireNonNull(
              store.load(TidemarkClient.ROOT_OID, store.getLastTid()).envelope());
      var restoredOids = Envelope.streamReferencedOids(Compression.expand(envelope)).iterator();
      assertThat(Arrays.stream(references).allMatch(oid -> oid == restoredOids.nextLong()))
          .isTrue();
      assertThat(restoredOids.hasNext()).isFalse();
    }
  }

  private String runCommand(String name, EmbeddedServer server) throws Exception {
    return runCommand(
        name, "--servers=" + server.getAddress(), "--output=" + directory.resolve(name));
  }

  /** Returns the command's output. */
  private String runCommand(String name, String sourceOption, String targetOption)
      throws Exception {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                name,
                sourceOption,
                targetOption)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }

  public static void main(String[] arguments) {
    Object command =
        switch (arguments[0]) {
          case "backup" -> new BackupCommand();
          case "restore" -> new RestoreCommand();
          default -> new ExportCommand();
        };
    System.exit(
        Commands.createCommandLine(command)
            .execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
  }
}
