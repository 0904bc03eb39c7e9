package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.repository.DirectoryStorage;
import dev.tidemark.operations.repository.EncryptionKey;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptedBackupTest {
  @TempDir Path directory;
  private Path backup;
  private BackupFixture fixture;
  private String key;

  @BeforeEach
  void startServer() throws IOException {
    backup = directory.resolve("backup");
    fixture = new BackupFixture(directory, backup.toString(), List.of());
    key = BackupFixture.createKeyOption(directory.resolve("key"), "0a".repeat(32) + "\n");
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  @Test
  void noFileHoldsPlainTextAndOnlyTheKeyRestores() throws IOException {
    fixture.storeText("secret in the base");
    fixture.runBackup(key).assertSuccess();
    long tid = fixture.storeText("secret in an increment");
    fixture.runBackup(key).assertSuccess();

    for (Path file : FileTrees.listFiles(backup)) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
          .doesNotContain("secret", "databaseId");
    }
    String wrongKey = BackupFixture.createKeyOption(directory.resolve("wrong"), "0b".repeat(32));
    fixture.runRestore(wrongKey).assertFailure(ExitCode.PERMISSION_DENIED, "is not the key of");
    fixture.assertNothingIsRestored();
    fixture.runBackup(wrongKey).assertFailure(ExitCode.PERMISSION_DENIED, "is not the key of");
    fixture.runRestore().assertFailure(ExitCode.USAGE, "is encrypted", "--key-file");
    fixture.runBackup().assertFailure(ExitCode.USAGE, "is encrypted");
    fixture.assertRestores(
        tid,
        BackupFixture.createKeyOption(directory.resolve("typed"), " " + "0A".repeat(32) + "\r\n"));
  }

  @Test
  void keyIsRefusedForAPlainBackupOrIfItIsMalformedOrPublic() throws IOException {
    fixture.runBackup().assertSuccess();

    fixture.runBackup(key).assertFailure(ExitCode.USAGE, "is not encrypted");
    fixture.runRestore(key).assertFailure(ExitCode.USAGE, "is not encrypted");
    fixture
        .runBackup(BackupFixture.createKeyOption(directory.resolve("short"), "password"))
        .assertFailure(ExitCode.USAGE, "64 hexadecimal digits");
    Files.setPosixFilePermissions(
        directory.resolve("key"), PosixFilePermissions.fromString("rw-r--r--"));
    fixture.runBackup(key).assertFailure(ExitCode.USAGE, "chmod 600");
  }

  @Test
  void fileUnderAnotherNameFailsItsAuthenticationDespiteItsChecksum() throws IOException {
    try (Repository repository =
        new Repository(
            new DirectoryStorage(backup), EncryptionKey.readFrom(directory.resolve("key")))) {
      ArchiveFile file = repository.writeFile("first", output -> output.write(new byte[200_000]));
      Files.move(backup.resolve("first"), backup.resolve("second"));

      assertThatThrownBy(
              () -> repository.readFile(new ArchiveFile("second", file.sizeBytes(), file.crc32c())))
          .hasMessageContaining("fails its authentication");
    }
  }
}
