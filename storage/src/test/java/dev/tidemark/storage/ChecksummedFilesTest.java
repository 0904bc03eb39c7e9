package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFilesTest {
  @TempDir Path directory;

  /** A directory opens like a file, and each read of it fails. */
  @Test
  void failedReadIsDamageButFailedOpenIsNot() throws IOException {
    Files.createFile(directory.resolve("entry"));

    assertThatThrownBy(() -> ChecksummedFiles.readFile(Disk.SYSTEM, directory, 1))
        .isInstanceOf(DamagedRecordException.class);
    assertThatThrownBy(
            () -> ChecksummedFiles.readFile(Disk.SYSTEM, directory.resolve("entry/child"), 1))
        .isInstanceOf(IOException.class);
  }
}
