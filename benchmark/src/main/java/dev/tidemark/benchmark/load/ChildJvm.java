package dev.tidemark.benchmark.load;

import dev.tidemark.server.command.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process with this JVM's options and class path, which reads lines and prints JSON results. */
public final class ChildJvm implements AutoCloseable {
  private final String name;
  private final Process process;
  private final BufferedReader output;

  /** Starts {@code mainClass}, on {@code cpuList} unless that is null. */
  public ChildJvm(Class<?> mainClass, @Nullable String cpuList, List<String> arguments)
      throws IOException {
    name = mainClass.getSimpleName();
    List<String> command = new ArrayList<>();
    if (cpuList != null) {
      command.addAll(List.of("taskset", "-c", cpuList));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add(mainClass.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    process = builder.start();
    output = process.inputReader(StandardCharsets.UTF_8);
  }

  /** Called in the child; its parent receives {@code result} from {@link #readResult}. */
  public static void printResult(Record result) {
    System.out.println(new String(Json.encode(result), StandardCharsets.UTF_8).replace('\n', ' '));
  }

  public void writeLine(String line) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
  }

  /** Skips other lines, which JVM options can cause. */
  public <T extends Record> T readResult(Class<T> type) throws IOException {
    String json =
        output
            .lines()
            .filter(line -> line.startsWith("{"))
            .findFirst()
            .orElseThrow(() -> new IOException(name + " exited without a result"));
    return Json.decode(json.getBytes(StandardCharsets.UTF_8), type);
  }

  public void awaitExit() throws IOException, InterruptedException {
    output.transferTo(Writer.nullWriter());
    if (process.waitFor() != 0) {
      throw new IOException(name + " exited with code " + process.exitValue());
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
