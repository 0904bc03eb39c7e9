package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.protocol.Tids;
import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.protocol.io.FileTrees;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.node.ClusterDirectory;
import dev.tidemark.server.node.DirectoryLock;
import dev.tidemark.server.node.NewClusterOptions;
import dev.tidemark.server.node.StateDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Makes a cluster directory from a backup. The state is built in a subdirectory and renamed when
 * complete, so an interrupted restore leaves nothing that starts.
 */
@Command(name = "restore", description = "Create a cluster directory from a backup.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
  private static final String STAGING_DIRECTORY = ".restoring";
  private static final String REPLACED_PREFIX = "replaced-";

  record Result(long restoredTid) {}

  @Mixin private OutputOptions output;
  @Mixin private NewClusterOptions cluster;

  @Option(names = "--input", required = true, paramLabel = "DIRECTORY", description = "The backup.")
  private Path input;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to create server-0, server-1 and so on.")
  private Path directory;

  @Option(
      names = "--to",
      paramLabel = "TID|TIME",
      description =
          "The last commit to restore, or a time such as 2027-01-07T10:00:00Z. Default: the end.")
  private @Nullable String target;

  @Option(
      names = "--force",
      description = "Move the directory's present contents into a subdirectory of it.")
  private boolean force;

  @Override
  public Integer call() throws IOException {
    try (Archive archive = Archive.openForReading(input)) {
      BackupManifest manifest = archive.readManifest(BackupManifest.class, BackupManifest.FORMAT);
      long targetTid =
          target == null ? manifest.position().tid() : findTargetTid(archive, target.strip());
      StateRestorer restorer = new StateRestorer(archive, manifest, targetTid);
      List<Path> presentEntries = listPresentEntries();
      PrivateFiles.createDirectory(directory);
      ClusterDirectory layout = new ClusterDirectory(directory);
      Path staging = directory.resolve(STAGING_DIRECTORY);
      try (DirectoryLock lock = DirectoryLock.acquire(directory)) {
        FileTrees.deleteTree(staging);
        try {
          restorer.restoreInto(new StateDirectory(staging));
          moveEntries(
              presentEntries, directory.resolve(REPLACED_PREFIX + Tids.fromInstant(Instant.now())));
          DurableFiles.moveAtomically(staging, layout.getRestoredState().path());
          if (cluster.hasServers()) {
            cluster.initialize(layout, manifest.position().databaseId());
          }
          output.printResult(
              new Result(targetTid),
              () ->
                  "Restored through TID %s (%s). Start it with: tidemark cluster start --directory %s"
                      .formatted(targetTid, Tids.toInstant(targetTid), directory));
        } finally {
          FileTrees.deleteTree(staging);
        }
      }
    }
    return ExitCode.SUCCESS.getCode();
  }

  /** Returns what must make way for the new cluster, and refuses if it must not be moved. */
  private List<Path> listPresentEntries() throws IOException {
    List<Path> entries =
        new ArrayList<>(Files.exists(directory) ? listEntries(directory) : List.of());
    entries.removeIf(entry -> entry.endsWith(STAGING_DIRECTORY) || entry.endsWith("lost+found"));
    if (!entries.isEmpty() && !force) {
      throw new CommandException(
          ExitCode.IN_USE, directory + " is not empty; --force moves its contents aside");
    }
    for (Path entry : entries) {
      if (Files.isDirectory(entry.resolve("data"))) {
        DirectoryLock.acquire(entry.resolve("data")).close();
      }
    }
    entries.removeIf(entry -> entry.getFileName().toString().startsWith(REPLACED_PREFIX));
    return entries;
  }

  private static List<Path> listEntries(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.toList();
    }
  }

  private static void moveEntries(List<Path> entries, Path parent) throws IOException {
    for (Path entry : entries) {
      DurableFiles.createDirectories(parent);
      DurableFiles.moveAtomically(entry, parent.resolve(entry.getFileName()));
    }
  }

  private static long findTargetTid(Archive archive, String text) throws IOException {
    if (text.matches("\\d{1,18}")) {
      return Long.parseLong(text);
    }
    TimeTarget time = new TimeTarget(parseTime(text));
    new ClockReadings(archive.resolve(ClockReadings.FILE_NAME)).forEachReading(time::addReading);
    return time.findTid();
  }

  private static long parseTime(String text) {
    try {
      return Tids.fromInstant(OffsetDateTime.parse(text).toInstant());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new CommandException(
          ExitCode.USAGE,
          "--to: expected a TID, or a time with its zone such as 2027-01-07T10:00:00Z, not "
              + text);
    }
  }
}
