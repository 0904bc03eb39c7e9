package dev.tidemark.server.command;

import dev.tidemark.base.Units;
import dev.tidemark.base.io.PathNames;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Gives every command the same parsing, logging and error reporting. */
public final class Commands {
  /**
   * Converts an option such as {@code 4GiB}. Options of type {@code Duration} need no converter.
   */
  public static final class SizeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return convertText(text, Units::parseBytes);
    }
  }

  private static final Map<String, String> LOGGING_DEFAULTS =
      Map.of(
          "showDateTime",
          "true",
          "dateTimeFormat",
          "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "showThreadName",
          "false",
          "showShortLogName",
          "true",
          "log.io.microraft",
          "error");

  private Commands() {}

  /** Sets the log format. Call it before any class creates a logger. */
  public static void configureLogging() {
    LOGGING_DEFAULTS.forEach(
        (key, value) -> System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value));
  }

  /** Returns the parser for a picocli command, or command class, with its subcommands. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        // Unlike picocli's default writer, this one reports the write errors of System.out.
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setExecutionStrategy(Commands::executeAndCheckOutput)
        .registerConverter(Duration.class, text -> convertText(text, Units::parseDuration))
        .registerConverter(Path.class, Commands::convertPath)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, commandLine, _) -> reportFailure(failure, commandLine.getErr()));
  }

  /** Flushes {@code out}, and throws if any write to it has failed. */
  static void checkOutput(PrintWriter out) {
    if (out.checkError()) {
      throw new CommandException(
          ExitCode.FAILURE, "A write to standard output failed, so the output is incomplete");
    }
  }

  private static int executeAndCheckOutput(ParseResult arguments) {
    int exitCode = new CommandLine.RunLast().execute(arguments);
    CommandLine commandLine = arguments.commandSpec().commandLine();
    if (exitCode == ExitCode.SUCCESS.getCode()) {
      try {
        checkOutput(commandLine.getOut());
      } catch (CommandException failure) {
        return reportFailure(failure, commandLine.getErr());
      }
    }
    return exitCode;
  }

  /** Prints one line for an expected failure, or else a stack trace, and returns the exit code. */
  public static int reportFailure(Throwable failure, PrintWriter errors) {
    CommandException expected = Failures.classify(failure);
    if (expected == null) {
      errors.print("tidemark: unexpected failure: ");
      failure.printStackTrace(errors);
    } else {
      errors.println("tidemark: " + Text.escapeLines(String.valueOf(expected.getMessage())));
    }
    errors.flush();
    return (expected == null ? ExitCode.FAILURE : expected.getExitCode()).getCode();
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine commandLine = failure.getCommandLine();
    PrintWriter errors = commandLine.getErr();
    errors.println("tidemark: " + Text.escape(String.valueOf(failure.getMessage())));
    UnmatchedArgumentException.printSuggestions(failure, errors);
    errors.println("See '" + commandLine.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE.getCode();
  }

  private static Path convertPath(String text) {
    try {
      return PathNames.resolveLinksBeforeParents(
          Path.of(convertText(text, PathNames::checkNotUrl)));
    } catch (IOException failure) {
      throw new TypeConversionException(
          "cannot resolve a link in '%s': %s".formatted(text, failure));
    }
  }

  private static <T> T convertText(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException invalid) {
      throw new TypeConversionException(invalid.getMessage());
    }
  }
}
