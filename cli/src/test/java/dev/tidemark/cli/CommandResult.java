package dev.tidemark.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What one run of the command line gave. */
record CommandResult(int exitCode, String output, String errors) {
  /** Runs a command in this JVM. */
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    int exitCode =
        Main.createCommandLine(words)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(words);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Starts a command in a JVM of its own. */
  static Process startProcess(Object... arguments) throws IOException {
    return startProcess(List.of(), arguments);
  }

  static Process startProcess(List<String> jvmOptions, Object... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(1, jvmOptions);
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    // The JVM announces these options on standard error, which the tests compare.
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    return builder.start();
  }

  /** Runs a command with short output in a JVM of its own. */
  static CommandResult runProcess(Object... arguments) throws IOException, InterruptedException {
    Process process = startProcess(arguments);
    try {
      if (!process.waitFor(2, TimeUnit.MINUTES)) {
        throw new AssertionError("The command has not exited: " + Arrays.toString(arguments));
      }
      return new CommandResult(
          process.exitValue(),
          process.inputReader().readAllAsString(),
          process.errorReader().readAllAsString());
    } finally {
      process.destroyForcibly();
    }
  }
}
