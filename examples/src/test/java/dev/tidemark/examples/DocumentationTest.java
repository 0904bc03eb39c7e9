package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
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
  void readmeExampleRunsInANamedModule() throws Exception {
    Files.writeString(
        directory.resolve("module-info.java"),
        "module example { requires dev.tidemark.objects; opens example to dev.tidemark.objects; }");
    String source =
        extractSnippets("README.md")
            .getFirst()
            .replace("record Visits", "import module java.base;\nclass Example {\nrecord Visits");
    runProgram(
        "package example;\n" + source + "}\n",
        "--module-path=" + getClientModulePath(),
        "example/Example.java");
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

  /** Returns the objects module and its dependencies, as jars or as directories of classes. */
  private static String getClientModulePath() throws IOException {
    String jarNames;
    try (InputStream list =
        ObjectDatabase.class.getResourceAsStream("/META-INF/tidemark/client-dependencies.txt")) {
      jarNames = new String(list.readAllBytes(), StandardCharsets.UTF_8);
    }
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(Path::of)
        .filter(
            entry ->
                Files.isDirectory(entry)
                    ? Files.exists(entry.resolve("module-info.class"))
                    : jarNames.contains("/" + entry.getFileName())
                        || entry.getFileName().toString().startsWith("tidemark-objects-"))
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static List<String> extractSnippets(String document) throws IOException {
    return findGroups(JAVA_SNIPPET, Files.readString(Path.of("..", document)));
  }

  private static List<String> findGroups(Pattern pattern, String text) {
    return pattern.matcher(text).results().map((MatchResult match) -> match.group(1)).toList();
  }

  private void runProgram(String source) throws Exception {
    runProgram(source, "--class-path=" + System.getProperty("java.class.path"), "Example.java");
  }

  private void runProgram(String source, String pathOption, String fileName) throws Exception {
    Path sourceFile = directory.resolve(fileName);
    Files.createDirectories(sourceFile.getParent());
    assertThat(source).contains(DOCUMENTED_ADDRESS);
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    try (EmbeddedServer server = EmbeddedServer.start()) {
      Files.writeString(sourceFile, source.replace(DOCUMENTED_ADDRESS, server.getAddress()));
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  pathOption,
                  fileName)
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
