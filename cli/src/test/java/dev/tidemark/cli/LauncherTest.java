package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
      ../../bin/tidemark init --directory cluster
      ls cluster/server-0/tidemark.toml
      """;

  @Test
  void relativePathsNeedNoLocale(@TempDir Path directory) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                SCRIPT,
                "bash",
                Path.of("../bin").toAbsolutePath().toString(),
                System.getProperty("java.class.path"))
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
