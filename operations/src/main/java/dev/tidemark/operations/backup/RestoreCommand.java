package dev.tidemark.operations.backup;

import dev.tidemark.base.io.FileTrees;
import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.RepositoryOptions;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.directory.ClusterDirectory;
import dev.tidemark.server.directory.DataDirectory;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.NewClusterOptions;
import dev.tidemark.server.directory.StagedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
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
  record Result(long restoredTid, long replayedBytes, double replaySeconds) {}

  @Mixin private OutputOptions output;
  @Mixin private NewClusterOptions cluster;
  @Mixin private RepositoryOptions repositoryOptions;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "DIRECTORY|URL",
      description = "The backup: a directory, or s3://BUCKET/PREFIX.")
  private String input;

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
    ClusterDirectory layout = new ClusterDirectory(directory);
    Path inputPath = RepositoryOptions.findDirectory(input);
    if (inputPath != null) {
      input = findMovedPath(layout, inputPath).toAbsolutePath().toString();
    }
    repositoryOptions.resolveFiles(file -> findMovedPath(layout, file));
    cluster.resolveAuthority(authority -> findMovedPath(layout, authority));
    try (Repository repository = repositoryOptions.openRepository(input)) {
      BackupManifest manifest = BackupManifest.readFrom(repository);
      long targetTid = findTargetTid(repository, manifest);
      StateRestorer restorer = new StateRestorer(repository, manifest, targetTid);
      StagedCluster staged =
          new StagedCluster(layout, layout.getRestoreStagingDirectory(), cluster);
      List<Path> presentEntries = listPresentEntries(layout, staged);
      PrivateFiles.createDirectory(directory);
      StateRestorer.RestoredStore store;
      try (DirectoryLock _ = DirectoryLock.acquire(directory);
          RestoreCounter counter = restorer.getCounter()) {
        // After a failure, earlier contents are unchanged and must stay usable.
        staged.beginStaging(/* keepMarker= */ presentEntries.isEmpty());
        try {
          store = restorer.restoreInto(staged.getState());
          if (cluster.hasServers()) {
            staged.createServers(manifest.position().databaseId());
          }
          List<Path> stagedEntries = staged.listStagedEntries(presentEntries);
          counter.recordIndex();
          staged.installEntries(stagedEntries, presentEntries);
        } catch (IOException | RuntimeException failure) {
          staged.discardStaging(failure);
          throw failure;
        }
        staged.completeStaging();
      }
      output.printResult(
          new Result(targetTid, store.replayedBytes(), store.replayTime().toMillis() / 1000.0),
          () -> "Restored through TID %s. %s".formatted(targetTid, formatStartInstruction()));
      store.checkNoDamage("All other objects are restored");
    }
    return ExitCode.SUCCESS.getCode();
  }

  private String formatStartInstruction() {
    return cluster.hasServers()
        ? "Copy each server-N of %s to its host, and run: tidemark server --config SERVER_DIRECTORY"
            .formatted(directory)
        : "Start it with: tidemark cluster start --directory " + directory;
  }

  private long findTargetTid(Repository repository, BackupManifest manifest) throws IOException {
    if (target == null) {
      return manifest.position().tid();
    }
    return RestoreTarget.resolveTid(repository, manifest, target.strip());
  }

  /** Returns where an interrupted run has moved {@code path}, or otherwise {@code path}. */
  private static Path findMovedPath(ClusterDirectory layout, Path path) {
    if (Files.exists(path) || !Files.exists(layout.getRestoreStagingDirectory())) {
      return path;
    }
    try {
      List<Path> aliases = PathAliases.listAliasesIn(layout.path(), path);
      Optional<Path> movedPath =
          FileTrees.listEntries(layout.path()).stream()
              .filter(RestoreCommand::isReplacedDirectory)
              .flatMap(entry -> aliases.stream().map(layout.path()::relativize).map(entry::resolve))
              .filter(Files::exists)
              .max(Comparator.naturalOrder());
      movedPath.ifPresent(
          moved -> System.err.printf("Warning: a restore has moved %s; reading %s%n", path, moved));
      return movedPath.orElse(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean isReplacedDirectory(Path entry) {
    return entry.getFileName().toString().startsWith(StagedCluster.REPLACED_PREFIX);
  }

  /** Returns whether {@code entry} contains {@code --input} and is no part of a cluster. */
  private static boolean isBackupEntry(
      ClusterDirectory layout, Path entry, List<Path> inputAliases) {
    return inputAliases.stream().anyMatch(alias -> alias.startsWith(entry))
        && !entry.getFileName().toString().startsWith("server-")
        && !entry.equals(layout.getCertificatesDirectory())
        && !DataDirectory.isInitialized(entry);
  }

  /** Returns what must make way for the new cluster, and refuses if it must not be moved. */
  private List<Path> listPresentEntries(ClusterDirectory layout, StagedCluster staged)
      throws IOException {
    List<Path> entries =
        new ArrayList<>(Files.exists(directory) ? FileTrees.listEntries(layout.path()) : List.of());
    Path inputPath = RepositoryOptions.findDirectory(input);
    List<Path> inputAliases =
        inputPath == null ? List.of() : PathAliases.listAliasesIn(layout.path(), inputPath);
    boolean interrupted = entries.remove(layout.getRestoreStagingDirectory());
    entries.removeIf(
        entry ->
            entry.endsWith(Archive.LOST_AND_FOUND)
                || staged.containsExternalData(entry)
                || isBackupEntry(layout, entry, inputAliases));
    boolean replacedEarlier = entries.removeIf(RestoreCommand::isReplacedDirectory);
    if (!force
        && ((replacedEarlier && !interrupted)
            || !staged.listInterruptedEntries().containsAll(entries))) {
      throw new CommandException(
          ExitCode.IN_USE, directory + " is not empty; --force moves its contents aside");
    }
    for (Path entry : entries) {
      Path data =
          Objects.requireNonNullElse(
              ClusterDirectory.findDataDirectory(entry),
              DataDirectory.isInitialized(entry) ? entry : entry.resolve("data"));
      if (Files.isDirectory(data)) {
        DirectoryLock.acquire(data).close();
      }
    }
    return entries;
  }
}
