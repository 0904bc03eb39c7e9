package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles and runs the documents' Java snippets, and compares the output with their comments. */
@StartsProcesses
class DocumentationTest {
  private static final String DOCUMENTED_ADDRESS = "127.0.0.1:7400";
  private static final Pattern JAVA_SNIPPET = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);
  private static final Pattern TABLE_LINK = Pattern.compile("\\| \\[.*?]\\((.*?)\\)");
  private static final Pattern EXPECTED_LINE = Pattern.compile("// prints (.*)");

  @TempDir Path directory;

  @Test
  void readmeExampleRuns() throws Exception {
    runProgram(extractSnippets("README.md").getFirst());
  }

  @Test
  void readmeListsEveryPage() throws IOException {
    String readme = Files.readString(Path.of("../README.md"));
    try (Stream<Path> pages = Files.list(Path.of("../docs"))) {
      assertThat(pages.map(page -> "docs/" + page.getFileName()))
          .isSubsetOf(findGroups(TABLE_LINK, readme));
    }
  }

  @Test
  void guideRunsAsOneProgram() throws Exception {
    Map<Boolean, String> parts =
        extractSnippets("docs/guide.md").stream()
            .collect(
                Collectors.partitioningBy(
                    snippet -> snippet.startsWith("import "), Collectors.joining()));
    runProgram(parts.get(true) + "void main() {\n" + parts.get(false) + "}\n");
  }

  private static List<String> extractSnippets(String document) throws IOException {
    return findGroups(JAVA_SNIPPET, Files.readString(Path.of("..", document)));
  }

  private static List<String> findGroups(Pattern pattern, String text) {
    return pattern.matcher(text).results().map((MatchResult match) -> match.group(1)).toList();
  }

  private void runProgram(String source) throws Exception {
    assertThat(source).contains(DOCUMENTED_ADDRESS);
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    try (EmbeddedServer server = EmbeddedServer.start()) {
      Files.writeString(
          directory.resolve("Example.java"),
          source.replace(DOCUMENTED_ADDRESS, server.getAddress()));
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  "Example.java")
              .directory(directory.toFile())
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile())
              .start();
      try {
        assertThat(process.waitFor(Duration.ofMinutes(3))).as("the program ends").isTrue();
      } finally {
        process.destroyForcibly();
      }
      assertThat(process.exitValue()).as(Files.readString(errors)).isZero();
    }
    assertThat(Files.readAllLines(output))
        .isNotEmpty()
        .isEqualTo(findGroups(EXPECTED_LINE, source));
  }
}
