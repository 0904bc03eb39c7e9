package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.InitCommand;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.segment.SegmentObjectStore;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A successful backup is restorable, and a restore is exact or cannot be started. */
class BackupIntegrityTest {
  @TempDir Path directory;
  private Path backup;
  private Path restored;
  private EmbeddedServer server;
  private TidemarkClient client;

  @BeforeEach
  void startServer() {
    backup = directory.resolve("backup");
    restored = directory.resolve("restored");
    server = EmbeddedServer.start(directory.resolve("cluster"), Map.of());
    client = server.createClientBuilder().connect();
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void backupFailsIfAnyListedFileIsMissingOrDamaged() throws IOException {
    createBaseAndIncrement();
    for (ArchiveFile file : TestBackups.listFiles(backup)) {
      Path path = backup.resolve(file.name());
      byte[] content = Files.readAllBytes(path);
      Files.delete(path);
      runBackup().assertFailure(ExitCode.CORRUPTION, file.name(), "missing", "new directory");
      if (content.length > 0) {
        byte[] damaged = content.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(path, damaged);
        runBackup().assertFailure(ExitCode.CORRUPTION, file.name(), "checksum");
      }
      Files.write(path, content);
    }
    runBackup().assertSuccess();
  }

  @Test
  void restoreRefusesATruncationOfAnyFileThatItNeeds() throws IOException {
    createBaseAndIncrement();
    List<String> names = new ArrayList<>(List.of("manifest.json"));
    TestBackups.listFiles(backup).forEach(file -> names.add(file.name()));
    names.removeIf(name -> name.matches("base/(?!objects/|.*checkpoint).*"));
    for (String name : names) {
      Path path = backup.resolve(name);
      byte[] content = Files.readAllBytes(path);
      if (content.length > 0) {
        Files.write(path, Arrays.copyOf(content, content.length - 1));
        runRestore().assertFailure(ExitCode.CORRUPTION, name, "damaged");
        Files.write(path, content);
      }
    }
    runRestore().assertSuccess();
  }

  @Test
  void everyChangedDigitOfTheManifestIsDetected() throws IOException {
    createBaseAndIncrement();
    Path file = backup.resolve("manifest.json");
    String text = Files.readString(file);
    for (int index = 0; index < text.length(); index++) {
      if (Character.isDigit(text.charAt(index))) {
        char digit = text.charAt(index) == '1' ? '2' : '1';
        Files.writeString(file, text.substring(0, index) + digit + text.substring(index + 1));
        assertThatThrownBy(this::readManifest)
            .isInstanceOf(CommandException.class)
            .hasMessageContaining("damaged");
      }
    }
    Files.writeString(file, text.replace("\n", "\r\n"));
    runRestore().assertSuccess();
  }

  @Test
  void acceptsTheRootOfANewFileSystem() throws IOException {
    Files.createDirectories(backup.resolve("lost+found"));
    Files.createDirectories(restored.resolve("lost+found"));
    runBackup().assertSuccess();
    runRestore().assertSuccess();
  }

  @Test
  void rewindLeavesNoTraceOfLaterCommits() {
    long highOid = 1L << 38;
    client.claimOids(highOid);
    long targetTid = storeByte(highOid, 1);
    storeByte(highOid, 2);
    storeByte(TidemarkClient.ROOT_OID, 3);
    runBackup().assertSuccess();

    runRestore("--to=" + targetTid).assertSuccess();

    Path objects = new ClusterDirectory(restored).getRestoredState().getObjectsDirectory();
    try (ObjectStore store = SegmentObjectStore.open(objects)) {
      assertThat(store.listOids(0, Long.MAX_VALUE, 9)).containsExactly(highOid);
      assertThat(store.getCurrentTid(highOid)).isEqualTo(targetTid);
    }
  }

  @Test
  void incrementKeepsACompleteEmptyReferenceList() {
    runBackup().assertSuccess();
    long tid = client.begin().store(TidemarkClient.ROOT_OID, new byte[1], References.of()).commit();
    runBackup().assertSuccess();

    runRestore().assertSuccess();

    Path objects = new ClusterDirectory(restored).getRestoredState().getObjectsDirectory();
    try (ObjectStore store = SegmentObjectStore.open(objects)) {
      assertThat(store.load(TidemarkClient.ROOT_OID, tid).envelope())
          .isEqualTo(Envelope.encode(new byte[1], new long[0], true));
    }
  }

  @Test
  void noClusterIsCreatedInTheDirectoryOfAFailedRestore() throws IOException {
    createBaseAndIncrement();
    Path increment = backup.resolve(TestBackups.readIncrements(backup).getLast().file().name());
    Path hidden = Files.move(increment, directory.resolve("hidden"));

    runRestore().assertFailure(ExitCode.CORRUPTION, "missing");
    CommandOutcome.runCommand(new InitCommand(), "--directory", restored)
        .assertFailure(ExitCode.USAGE, "unfinished restore");

    Files.move(hidden, increment);
    runRestore().assertSuccess();
    assertThat(new ClusterDirectory(restored).getRestoreStagingDirectory()).doesNotExist();
  }

  @Test
  void failedForcedRestoreLeavesTheDirectoryAsItWas() throws IOException {
    runBackup().assertSuccess();
    Path present = Files.createDirectories(restored.resolve("server-0"));

    runRestore("--force", "--servers=127.0.0.1:1,127.0.0.1:2")
        .assertFailure(ExitCode.USAGE, "--servers");

    assertThat(restored.toFile().listFiles()).containsExactly(present.toFile());
  }

  @Test
  void restoreIssuesCertificatesFromTheGivenAuthority() throws Exception {
    Path authority = directory.resolve("authority");
    CertificateAuthority.create(authority);
    runBackup().assertSuccess();

    runRestore("--authority=" + authority).assertFailure(ExitCode.USAGE, "--servers");
    runRestore("--servers=127.0.0.1:1", "--authority=" + authority).assertSuccess();

    Path certificates =
        new ClusterDirectory(restored).getServerDirectory(0).resolve("certificates");
    assertThat(certificates.resolve("ca.crt")).hasSameTextualContentAs(authority.resolve("ca.crt"));
    Pem.parseCertificates(Files.readString(certificates.resolve("tls.crt")))[0].verify(
        Pem.parseCertificates(Files.readString(authority.resolve("ca.crt")))[0].getPublicKey());
  }

  private void createBaseAndIncrement() {
    storeByte(TidemarkClient.ROOT_OID, 1);
    runBackup().assertSuccess();
    storeByte(TidemarkClient.ROOT_OID, 2);
    runBackup().assertSuccess();
  }

  private long storeByte(long oid, int value) {
    return client.begin().store(oid, new byte[] {(byte) value}).commit();
  }

  private BackupManifest readManifest() throws IOException {
    return TestBackups.readManifest(backup);
  }

  private CommandOutcome runBackup() {
    return CommandOutcome.runCommand(
        new BackupCommand(), "--servers", server.getAddress(), "--output", backup);
  }

  private CommandOutcome runRestore(String... options) {
    List<Object> arguments = new ArrayList<>(List.of("--input", backup, "--directory", restored));
    arguments.addAll(List.of(options));
    return CommandOutcome.runCommand(new RestoreCommand(), arguments.toArray());
  }
}
