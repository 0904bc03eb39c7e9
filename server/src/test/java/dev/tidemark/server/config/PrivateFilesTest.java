package dev.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  private static final int OTHER_ID = 65_534;

  @TempDir Path directory;

  @Test
  void aNewFileIsPrivateAndAReplacementKeepsItsPermissions() throws IOException {
    Path file = directory.resolve("tls.key");
    PrivateFiles.writeText(file, "old");
    assertThat(formatPermissions(file)).isEqualTo("rw-------");

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    PrivateFiles.writeText(file, "new");
    assertThat(file).hasContent("new");
    assertThat(formatPermissions(file)).isEqualTo("rw-r-----");
  }

  @Test
  void anotherUsersFileAndDirectoryStayTheirs() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root changes an owner");
    Path file = Files.writeString(directory.resolve("tls.key"), "old");
    Files.setAttribute(file, "unix:uid", OTHER_ID);
    Files.setAttribute(file, "unix:gid", OTHER_ID);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwx---"));
    Files.setAttribute(directory, "unix:uid", OTHER_ID);

    PrivateFiles.createDirectory(directory);
    PrivateFiles.writeText(file, "new");

    assertThat(formatPermissions(directory)).isEqualTo("rwxrwx---");
    assertThat(Files.readAttributes(file, "unix:uid,gid").values()).containsOnly(OTHER_ID);
  }

  private static String formatPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
