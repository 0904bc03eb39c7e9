import dev.tidemark.benchmark.publishing.PublishingCommand;
import dev.tidemark.server.command.Commands;

/** Runs {@code bench publishing} on the class path of another release. */
public final class Baseline {
  public static void main(String[] arguments) {
    Commands.configureLogging();
    System.exit(Commands.createCommandLine(new PublishingCommand()).execute(arguments));
  }
}
