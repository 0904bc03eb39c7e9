package dev.tidemark.benchmark.setup;

import dev.tidemark.base.Units;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.TypeConversionException;

/** Option handling that the load-generating commands share. */
public final class Options {
  /** Converts a duration in which a number without a unit means seconds. */
  public static final class SecondsConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      try {
        return Units.parseDuration(text.strip().matches("[0-9.]+") ? text + "s" : text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  private Options() {}

  /** Ends the command with a usage error unless {@code condition} holds. */
  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new CommandException(ExitCode.USAGE, message);
    }
  }

  /** Returns a consumer that prints progress lines on standard error. */
  public static Consumer<String> createLog(CommandSpec command) {
    PrintWriter errors = command.commandLine().getErr();
    return line -> {
      errors.println(line);
      errors.flush();
    };
  }

  public static int getExitCode(boolean violated) {
    return (violated ? ExitCode.VIOLATION : ExitCode.SUCCESS).getCode();
  }
}
