package dev.tidemark.server.command;

import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin for {@code --format}. */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class OutputOptions {
  private enum Format {
    TEXT,
    JSON
  }

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--format",
      paramLabel = "text|json",
      defaultValue = "text",
      description = "Output format. Default: text.")
  private Format format;

  public boolean isJson() {
    return format == Format.JSON;
  }

  /** Prints a command's result on standard output, as JSON or as {@code text}. */
  public void printResult(Object result, Supplier<String> text) {
    PrintWriter out = spec.commandLine().getOut();
    out.println(isJson() ? Json.format(result) : text.get());
    Commands.checkOutput(out);
  }
}
