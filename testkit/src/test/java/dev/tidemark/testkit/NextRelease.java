package dev.tidemark.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.state.FormatLevels;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A server with one more format level, built from this one's sources as docs/compatibility.md
 * prescribes. At that level it writes log entries in a format that this release cannot decode.
 */
public final class NextRelease {
  static final int FORMAT_LEVEL = FormatLevels.MAX + 1;

  /** Starts each entry of the new format. The inverted bytes of the old format follow. */
  static final String ENTRY_HEADER = "entry of the next release";

  private static final byte[] HEADER_BYTES = ENTRY_HEADER.getBytes(StandardCharsets.US_ASCII);
  private static final Path SOURCE_DIRECTORY = Path.of("../server/src/main/java");
  private static final String CLASS_NAME = NextRelease.class.getName();

  private static final Map<String, Map<String, String>> REPLACEMENTS_BY_FILE =
      Map.of(
          "FormatLevels.java",
          Map.of("int MAX = " + FormatLevels.MAX, "int MAX = " + FORMAT_LEVEL),
          "EntryCodec.java",
          Map.of(
              "Entry decode(byte[] bytes) {",
              "Entry decode(byte[] stored) { byte[] bytes = "
                  + CLASS_NAME
                  + ".decodeEntry(stored);"),
          "Proposer.java",
          Map.of(
              "Proposer(long term, CommitContext context) {",
              "final CommitContext levelContext; Proposer(long term, CommitContext context) { levelContext = context;",
              "log.append(term, entry);",
              "log.append(term, "
                  + CLASS_NAME
                  + ".encodeEntry(entry, levelContext.state().get().getFormatLevel()));"));

  private NextRelease() {}

  /**
   * Compiles the changed classes into {@code directory}, and returns the JVM option that selects
   * them.
   */
  static String compileServer(Path directory) throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", directory.toString(), "-cp", classPath));
    try (Stream<Path> files = Files.walk(SOURCE_DIRECTORY)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String fileName = file.getFileName().toString();
        String source = Files.readString(file);
        Map<String, String> replacements = REPLACEMENTS_BY_FILE.getOrDefault(fileName, Map.of());
        for (Map.Entry<String, String> replacement : replacements.entrySet()) {
          assertThat(source).as(fileName).containsOnlyOnce(replacement.getKey());
          source = source.replace(replacement.getKey(), replacement.getValue());
        }
        // javac copies a constant into each class that uses it.
        if (!replacements.isEmpty() || source.contains("FormatLevels.MAX")) {
          arguments.add(Files.writeString(directory.resolve(fileName), source).toString());
        }
      }
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    String option = "-cp \"" + directory + File.pathSeparator + classPath + "\"";
    return "@" + Files.writeString(directory.resolve("jvm-options"), option);
  }

  public static byte[] encodeEntry(byte[] entry, int formatLevel) {
    return formatLevel < FORMAT_LEVEL
        ? entry
        : ByteBuffer.allocate(HEADER_BYTES.length + entry.length)
            .put(HEADER_BYTES)
            .put(invertBytes(entry))
            .array();
  }

  public static byte[] decodeEntry(byte[] stored) {
    return stored[0] == HEADER_BYTES[0]
        ? invertBytes(Arrays.copyOfRange(stored, HEADER_BYTES.length, stored.length))
        : stored;
  }

  private static byte[] invertBytes(byte[] bytes) {
    byte[] inverted = new byte[bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      inverted[index] = (byte) ~bytes[index];
    }
    return inverted;
  }
}
