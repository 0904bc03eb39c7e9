package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyDirectoriesTest {
  @TempDir Path directory;

  /** Each row is what a crash leaves between two renames. */
  @ParameterizedTest
  @CsvSource({
    "state, copy/incoming, old",
    "state, copy/complete, new",
    "copy/replaced, copy/complete, new",
    "copy/replaced, state, new"
  })
  void opensOldOrNewStateAfterCrash(String oldPath, String newPath, String expected)
      throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve(oldPath)).resolve("file"), "old");
    Files.writeString(Files.createDirectories(directory.resolve(newPath)).resolve("file"), "new");

    new CopyDirectories(directory.resolve("copy"), directory.resolve("state")).finishInstallation();

    assertThat(directory.resolve("state/file")).hasContent(expected);
    assertThat(directory.resolve("copy/complete")).doesNotExist();
    assertThat(directory.resolve("copy/replaced")).doesNotExist();
  }
}
