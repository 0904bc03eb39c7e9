package dev.tidemark.cli;

import dev.tidemark.objects.CollectionAdmin;
import dev.tidemark.objects.CollectionAdmin.IndexStatus;
import dev.tidemark.objects.IncompleteIndexException;
import dev.tidemark.objects.IndexReport;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.UniqueViolationException;
import dev.tidemark.operations.Cluster;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the commands that work on declared indexes from their stored definitions. */
@Command(
    name = "index",
    description = "List, check, build, rebuild and drop the indexes of collections.",
    subcommands = {
      IndexCommand.ListIndexes.class,
      IndexCommand.CheckIndexes.class,
      IndexCommand.BuildIndexes.class,
      IndexCommand.RebuildIndexes.class,
      IndexCommand.DropIndex.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class IndexCommand {
  @Command(name = "list", description = "Show each collection's indexes and their definitions.")
  static final class ListIndexes implements Callable<Integer> {
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    @Override
    public Integer call() {
      Map<String, List<IndexStatus>> indexesByCollection = new LinkedHashMap<>();
      try (Cluster cluster = new Cluster(connection, "index")) {
        for (String name : CollectionAdmin.listCollections(cluster.getClient())) {
          indexesByCollection.put(
              name, CollectionAdmin.open(cluster.getClient(), name).listIndexes());
        }
      }
      printIndexes(output, indexesByCollection);
      return ExitCode.SUCCESS.getCode();
    }
  }

  abstract static class CollectionCommand implements Callable<Integer> {
    @Mixin OutputOptions output;
    @Mixin private ConnectionOptions connection;

    @Parameters(index = "0", paramLabel = "COLLECTION", description = "The collection's name.")
    String collectionName;

    abstract ExitCode runCommand(CollectionAdmin collection);

    @Override
    public final Integer call() {
      try (Cluster cluster = new Cluster(connection, "index")) {
        return runCommand(CollectionAdmin.open(cluster.getClient(), collectionName)).getCode();
      } catch (NoSuchElementException e) {
        throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()));
      } catch (SchemaException
          | IncompleteIndexException
          | UniqueViolationException
          | IllegalArgumentException e) {
        throw new CommandException(ExitCode.FAILURE, String.valueOf(e.getMessage()));
      }
    }

    final ExitCode reportIndexes(CollectionAdmin collection) {
      printIndexes(output, Map.of(collectionName, collection.listIndexes()));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "check", description = "Compare every complete index with the members.")
  static final class CheckIndexes extends CollectionCommand {
    @Override
    ExitCode runCommand(CollectionAdmin collection) {
      IndexReport report = collection.checkIndexes();
      List<String> lines = new ArrayList<>(report.violations());
      lines.add(
          "Checked %s entries of %s members: %s problems."
              .formatted(report.entryCount(), report.memberCount(), report.violations().size()));
      output.printResult(report, () -> joinLines(lines));
      return report.violations().isEmpty() ? ExitCode.SUCCESS : ExitCode.CORRUPTION;
    }
  }

  @Command(name = "build", description = "Finish every build, rebuild and drop that has started.")
  static final class BuildIndexes extends CollectionCommand {
    @Override
    ExitCode runCommand(CollectionAdmin collection) {
      collection.finishBuilds();
      return reportIndexes(collection);
    }
  }

  @Command(
      name = "rebuild",
      description = "Build the named and the outdated indexes again. Their queries fail meanwhile.")
  static final class RebuildIndexes extends CollectionCommand {
    @Parameters(index = "1..*", paramLabel = "INDEX", description = "A damaged or wrong index.")
    private List<String> indexNames = List.of();

    @Override
    ExitCode runCommand(CollectionAdmin collection) {
      collection.rebuildIndexes(Set.copyOf(indexNames));
      return reportIndexes(collection);
    }
  }

  @Command(name = "drop", description = "Remove an index and its entries.")
  static final class DropIndex extends CollectionCommand {
    @Parameters(index = "1", paramLabel = "INDEX", description = "The index's name.")
    private String indexName;

    @Override
    ExitCode runCommand(CollectionAdmin collection) {
      if (!collection.dropIndex(indexName)) {
        throw new CommandException(
            ExitCode.USAGE,
            "The collection %s has no index %s".formatted(collectionName, indexName));
      }
      return reportIndexes(collection);
    }
  }

  private static void printIndexes(
      OutputOptions output, Map<String, List<IndexStatus>> indexesByCollection) {
    List<String> lines = new ArrayList<>();
    indexesByCollection.forEach(
        (name, indexes) -> {
          lines.add(name);
          for (IndexStatus index : indexes) {
            lines.add("  %s  %s  %s".formatted(index.name(), index.state(), index.definition()));
          }
        });
    output.printResult(
        indexesByCollection,
        () -> lines.isEmpty() ? "The database has no collection." : joinLines(lines));
  }

  private static String joinLines(List<String> lines) {
    return lines.stream().map(Text::escape).collect(Collectors.joining("\n"));
  }
}
