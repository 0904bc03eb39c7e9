package dev.tidemark.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The exit code and the combined output of a command that ran in this process. */
public record CommandOutcome(int exitCode, String output) {
  public static CommandOutcome runCommand(Object command, Object... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        Commands.createCommandLine(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandOutcome(exitCode, output.toString());
  }

  public void assertSuccess(String... expectedTexts) {
    assertFailure(ExitCode.SUCCESS, expectedTexts);
  }

  public void assertFailure(ExitCode expectedCode, String... expectedTexts) {
    assertThat(exitCode).as(output).isEqualTo(expectedCode.getCode());
    for (String text : expectedTexts) {
      assertThat(output).contains(text);
    }
  }
}
