package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class Lz4LibraryTest {
  @Test
  void runningProcessKeepsNoExtractedFile() throws IOException {
    assertThat(Compression.compress(Envelope.encode(new byte[10_000], new long[0])))
        .hasSizeLessThan(1000);
    List<String> mappedPaths =
        Files.readAllLines(Path.of("/proc/self/maps")).stream()
            .filter(line -> line.contains("liblz4-java-"))
            .map(line -> line.substring(line.indexOf('/')).replace(" (deleted)", ""))
            .toList();

    assumeThat(mappedPaths).as("mappings of an extracted native library").isNotEmpty();
    for (String path : mappedPaths) {
      assertThat(Path.of(path)).doesNotExist();
      assertThat(Path.of(path + ".lck")).doesNotExist();
    }
  }
}
