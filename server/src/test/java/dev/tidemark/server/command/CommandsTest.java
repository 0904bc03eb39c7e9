package dev.tidemark.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

class CommandsTest {
  @Command(name = "print", mixinStandardHelpOptions = true)
  static final class PrintCommand {
    @Command(name = "result")
    void printResult(@Mixin OutputOptions output) {
      output.printResult("result", () -> "result");
    }

    @Command(name = "direct")
    void printDirectly() {
      System.out.println("text");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "direct", "--help"})
  void failsIfStandardOutputIsFull(String argument) throws IOException {
    PrintStream original = System.out;
    StringWriter errors = new StringWriter();
    try (PrintStream fullDevice =
        new PrintStream(new FileOutputStream("/dev/full"), false, StandardCharsets.UTF_8)) {
      System.setOut(fullDevice);
      int exitCode =
          Commands.createCommandLine(new PrintCommand())
              .setErr(new PrintWriter(errors))
              .execute(argument);

      assertThat(exitCode).isEqualTo(ExitCode.FAILURE.getCode());
      assertThat(errors.toString()).contains("output is incomplete");
    } finally {
      System.setOut(original);
    }
  }
}
