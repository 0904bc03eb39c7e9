package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.StartsProcesses;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@StartsProcesses
class LauncherTest {
  /** Installs the launcher with this test's class path, and runs it in a non-ASCII directory. */
  private static final String SCRIPT =
      """
      set -e
      cp -r "$1" bin
      mkdir lib
      IFS=: read -r -a entries <<<"$2"
      for index in "${!entries[@]}"; do ln -s "${entries[index]}" "lib/$index.jar"; done
      mkdir -p parent/$'donn\\xc3\\xa9es'
      cd parent/*
      unset LANG LC_ALL LC_CTYPE
      env $3 ../../bin/tidemark init --directory cluster >../../standard-output
      ls cluster/server-0/tidemark.toml
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void relativePathsNeedNoLocale(String variables, @TempDir Path directory) throws Exception {
    runLauncher(variables, directory);
  }

  @Test
  void jvmWarningsGoToStandardError(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("options"), "-XX:+UseG1GC -XX:NewSize=64m -XX:MaxNewSize=32m");

    assertThat(runLauncher("TIDEMARK_JAVA_OPTIONS=@../../options", directory))
        .contains("[warning][gc");
    assertThat(directory.resolve("standard-output")).content().doesNotContain("[warning]");
  }

  /** Returns the script's output, without the launcher's standard output. */
  @Test
  void theClassPathHasTheClientAndNoServerLibrary() throws Exception {
    Process process = new ProcessBuilder("../bin/tidemark", "classpath").start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("tidemark-tree", "jackson-dataformat-cbor")
        .doesNotContain("tidemark-storage", "raft", "picocli", "netty");
  }

  private static String runLauncher(String variables, Path directory) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                SCRIPT,
                "bash",
                Path.of("../bin").toAbsolutePath().toString(),
                System.getProperty("java.class.path"),
                variables)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
