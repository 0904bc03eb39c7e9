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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Makes a cluster directory from a backup. Everything is built in a staging subdirectory, which is
 * created first and deleted last. While it exists, no command creates or starts a cluster there.
 */
@Command(name = "restore", description = "Create a cluster directory from a backup.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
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
    if (cluster.hasOptions() && !cluster.hasServers()) {
      throw new CommandException(
          ExitCode.USAGE,
          "--tls, --authority, --insecure and --set need --servers, whose configurations they describe");
    }
    try (Archive archive = Archive.openForReading(input)) {
      BackupManifest manifest = BackupManifest.readFrom(archive);
      long targetTid =
          target == null
              ? manifest.position().tid()
              : new RestoreTarget(archive, manifest).findTid(target.strip());
      StateRestorer restorer = new StateRestorer(archive, manifest, targetTid);
      List<Path> presentEntries = listPresentEntries();
      PrivateFiles.createDirectory(directory);
      try (DirectoryLock lock = DirectoryLock.acquire(directory)) {
        Path staging = new ClusterDirectory(directory).getRestoreStagingDirectory();
        buildCluster(new ClusterDirectory(staging), restorer, manifest, presentEntries.isEmpty());
        moveEntries(
            presentEntries, directory.resolve(REPLACED_PREFIX + Tids.fromInstant(Instant.now())));
        moveEntries(listEntries(staging), directory);
        Files.delete(staging);
        DurableFiles.syncDirectory(directory);
      }
      output.printResult(
          new Result(targetTid),
          () ->
              "Restored through TID %s. Start it with: tidemark cluster start --directory %s"
                  .formatted(targetTid, directory));
    }
    return ExitCode.SUCCESS.getCode();
  }

  /**
   * Fills {@code staging}. After a failure it stays as an empty marker, unless the directory has
   * earlier contents, which are then unchanged and usable.
   */
  private void buildCluster(
      ClusterDirectory staging, StateRestorer restorer, BackupManifest manifest, boolean empty)
      throws IOException {
    boolean keepMarker = empty || Files.exists(staging.path());
    PrivateFiles.createDirectory(staging.path());
    deleteEntries(staging.path());
    try {
      restorer.restoreInto(staging.getRestoredState());
      if (cluster.hasServers()) {
        cluster.initialize(staging, manifest.position().databaseId());
      }
    } catch (IOException | RuntimeException failure) {
      deleteEntries(staging.path());
      if (!keepMarker) {
        Files.delete(staging.path());
      }
      throw failure;
    }
  }

  private static void deleteEntries(Path parent) throws IOException {
    for (Path entry : listEntries(parent)) {
      FileTrees.deleteTree(entry);
    }
  }

  /** Returns what must make way for the new cluster, and refuses if it must not be moved. */
  private List<Path> listPresentEntries() throws IOException {
    List<Path> entries =
        new ArrayList<>(Files.exists(directory) ? listEntries(directory) : List.of());
    Path stagingName = new ClusterDirectory(directory).getRestoreStagingDirectory().getFileName();
    // An interrupted restore may have installed entries, or was told to move those that it found.
    boolean interrupted = entries.stream().anyMatch(entry -> entry.endsWith(stagingName));
    entries.removeIf(
        entry -> entry.endsWith(stagingName) || entry.endsWith(Archive.LOST_AND_FOUND));
    if (!entries.isEmpty() && !force && !interrupted) {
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
}
