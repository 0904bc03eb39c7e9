package dev.tidemark.cli;

import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the part of this program's class path that an application needs. */
@Command(
    name = "classpath",
    description = "Print the class path of the client and the typed object layer.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class ClasspathCommand implements Callable<Integer> {
  /** The build of the objects module writes the file names of its dependencies here. */
  private static final String DEPENDENCY_LIST = "/META-INF/tidemark/client-dependencies.txt";

  @Mixin private OutputOptions output;

  @Option(
      names = "--testkit",
      description = "Include the server, for tests that use EmbeddedServer or LocalCluster.")
  private boolean testkit;

  @Override
  public Integer call() throws IOException {
    Set<String> dependencies = readDependencies();
    List<String> entries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath())
            .filter(
                entry -> testkit || isClientJar(String.valueOf(entry.getFileName()), dependencies))
            .map(Path::toString)
            .sorted()
            .toList();
    output.printResult(entries, () -> String.join(File.pathSeparator, entries));
    return ExitCode.SUCCESS.getCode();
  }

  private static boolean isClientJar(String name, Set<String> dependencies) {
    // Without a logging provider, SLF4J warns at every start and drops the client's warnings.
    return dependencies.contains(name)
        || name.startsWith("tidemark-objects-")
        || name.startsWith("slf4j-simple-");
  }

  private static Set<String> readDependencies() throws IOException {
    try (InputStream list =
        Objects.requireNonNull(
            ClasspathCommand.class.getResourceAsStream(DEPENDENCY_LIST), DEPENDENCY_LIST)) {
      return Set.copyOf(
          List.of(
              new String(list.readAllBytes(), StandardCharsets.UTF_8)
                  .replace("./", "")
                  .strip()
                  .split(",")));
    }
  }
}
