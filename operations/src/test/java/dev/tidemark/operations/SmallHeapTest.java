package dev.tidemark.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.server.command.Commands;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data commands, each in a process whose heap is smaller than the objects that it transfers. */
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

  /** Returns the command's output. */
  private String runCommand(String name, EmbeddedServer server) throws Exception {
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
                "--servers=" + server.getAddress(),
                "--output=" + directory.resolve(name))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    return Files.readString(output);
  }

  public static void main(String[] arguments) {
    Object command = arguments[0].equals("backup") ? new BackupCommand() : new ExportCommand();
    System.exit(
        Commands.createCommandLine(command)
            .execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
  }
}
