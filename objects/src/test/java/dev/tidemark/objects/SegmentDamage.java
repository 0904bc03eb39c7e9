package dev.tidemark.objects;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Damages records in the data directory of a stopped server. */
final class SegmentDamage {
  private SegmentDamage() {}

  /** Overwrites each occurrence of {@code text} in the segments under {@code directory}. */
  static void overwriteText(Path directory, String text) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".segment")).toList()) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(
            file, content.replace(text, "-".repeat(text.length())), StandardCharsets.ISO_8859_1);
      }
    }
  }
}
