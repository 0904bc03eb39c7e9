package dev.tidemark.cli;

import dev.tidemark.benchmark.command.BenchCommand;
import dev.tidemark.benchmark.command.DemoCommand;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.torture.TortureCommand;
import dev.tidemark.client.AmbiguousTimeException;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.objects.IncompleteJobException;
import dev.tidemark.operations.GcCommand;
import dev.tidemark.operations.backup.BackupCommand;
import dev.tidemark.operations.backup.MergeCommand;
import dev.tidemark.operations.backup.RestoreCommand;
import dev.tidemark.operations.inspect.ChangesCommand;
import dev.tidemark.operations.inspect.InspectCommand;
import dev.tidemark.operations.inspect.VerifyCommand;
import dev.tidemark.operations.member.MemberCommand;
import dev.tidemark.operations.transfer.ExportCommand;
import dev.tidemark.operations.transfer.ImportCommand;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Failures;
import dev.tidemark.server.directory.InitCommand;
import dev.tidemark.server.node.ServerCommand;
import dev.tidemark.testkit.simulation.SimulateCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code tidemark} executable. It mounts the commands that the modules define. */
@Command(
    name = "tidemark",
    description = "A networked object database with large, verified client caches.")
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          InitCommand.class,
          ServerCommand.class,
          CertificateCommand.class,
          AccessCommand.class,
          StatusCommand.class,
          ClientCommand.class,
          MemberCommand.class,
          InspectCommand.class,
          ChangesCommand.class,
          UndoCommand.class,
          HistoryCommand.class,
          VerifyCommand.class,
          IndexCommand.class,
          UsageCommand.class,
          GcCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          MergeCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          AgentCommand.class,
          BenchCommand.class,
          SimulateCommand.class,
          TortureCommand.class,
          ClasspathCommand.class,
          VersionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    Commands.configureLogging();
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /**
   * Mounts only the subcommand that {@code arguments} start with, or else all. Mounting all would
   * add half a second to a server's restart.
   */
  static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandSpec root = CommandSpec.forAnnotatedObject(new Main());
    for (Class<?> type : selected.isEmpty() ? SUBCOMMANDS : selected) {
      root.addSubcommand(null, new CommandLine(type));
    }
    return Commands.createCommandLine(root)
        .setExecutionExceptionHandler(
            (failure, commandLine, _) ->
                Commands.reportFailure(translateFailure(failure), commandLine.getErr()));
  }

  /** Gives the client's exceptions, which the server module does not know, their exit codes. */
  private static Exception translateFailure(Exception failure) {
    if (failure instanceof DriverClient.NotSavedException
        && failure.getCause() instanceof Exception cause) {
      return translateFailure(cause);
    }
    if (failure instanceof IncompleteJobException
        && failure.getCause() instanceof Exception cause) {
      String message =
          "%s. The failed step alone: %s".formatted(failure.getMessage(), cause.getMessage());
      return new CommandException(getExitCode(cause), message, failure);
    }
    return failure instanceof TidemarkException
        ? new CommandException(getExitCode(failure), String.valueOf(failure.getMessage()), failure)
        : failure;
  }

  private static ExitCode getExitCode(Exception failure) {
    return switch (failure) {
      case UnavailableException _ -> ExitCode.UNAVAILABLE;
      case AmbiguousTimeException _ -> ExitCode.USAGE;
      case RefusedException refusal -> Failures.getExitCode(refusal.getCode());
      default -> ExitCode.FAILURE;
    };
  }
}
