package dev.tidemark.server.directory;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Builds a cluster directory's contents in a staging subdirectory, and then renames them into it.
 * That subdirectory is created first and deleted last, so it marks an interrupted run. The caller
 * holds the lock of the target from {@link #beginStaging} on.
 */
public final class StagedCluster {
  /** Starts the name of a subdirectory with the entries that made way for a new cluster. */
  public static final String REPLACED_PREFIX = "replaced-";

  private final ClusterDirectory target;
  private final ClusterDirectory staging;
  private final NewClusterOptions options;
  private final @Nullable ExternalDataDirectory externalData;
  private boolean markerNeeded;

  public StagedCluster(ClusterDirectory target, Path stagingPath, NewClusterOptions options) {
    this.target = target;
    this.staging = new ClusterDirectory(stagingPath);
    this.options = options;
    Path externalPath =
        options.resolveExternalDataDirectory(
            target.getServerDirectory(0), path -> isStagedData(target, path));
    this.externalData =
        externalPath == null ? null : new ExternalDataDirectory(externalPath, target);
  }

  /**
   * Returns whether the data directory {@code path} is installed by a rename: with its server, or
   * over an initialized data directory in {@code target} that is neither a link nor a mount point.
   */
  private static boolean isStagedData(ClusterDirectory target, Path path) {
    try {
      return path.startsWith(target.getServerDirectory(0))
          || (target.path().equals(path.getParent())
              && DataDirectory.isInitialized(path)
              && !Files.isSymbolicLink(path)
              && Files.getFileStore(path).equals(Files.getFileStore(target.path())));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns where the caller builds the new cluster's first state. */
  public StateDirectory getState() {
    return staging.getRestoredState();
  }

  /** Returns whether {@code entry} of the target leads to the new server's data directory. */
  public boolean containsExternalData(Path entry) {
    return externalData != null
        && externalData.path().startsWith(entry)
        && ClusterDirectory.findDataDirectory(entry) == null;
  }

  /**
   * Returns what an interrupted run can have renamed into the target. A cluster with a server that
   * has started may hold commits, and never counts as such.
   */
  public List<Path> listInterruptedEntries() throws IOException {
    if (!Files.exists(staging.path())) {
      return List.of();
    }
    List<Path> entries = new ArrayList<>();
    for (int memberId : target.listMemberIds()) {
      Path data = ClusterDirectory.findDataDirectory(target.getServerDirectory(memberId));
      if (data == null || DataDirectory.hasStarted(data)) {
        return List.of();
      }
      entries.add(target.getServerDirectory(memberId));
    }
    entries.add(target.getRestoredState().path());
    List<Path> issued = target.listCertificateDirectories();
    Path certificates = target.getCertificatesDirectory();
    boolean onlyIssued =
        Files.isDirectory(certificates) && issued.containsAll(FileTrees.listEntries(certificates));
    entries.addAll(onlyIssued ? List.of(certificates) : issued);
    entries.removeIf(entry -> !Files.exists(entry));
    return entries;
  }

  /** Creates or empties the staging directory; {@code keepMarker} keeps it after a failure. */
  public void beginStaging(boolean keepMarker) throws IOException {
    markerNeeded = keepMarker || Files.exists(staging.path());
    PrivateFiles.createDirectory(staging.path());
    FileTrees.listEntries(staging.path()).forEach(FileTrees::deleteTree);
  }

  /** Creates the servers of the options from {@link #getState}. */
  public void createServers(UUID databaseId) throws IOException {
    if (externalData != null) {
      externalData.reserveIfEmpty();
    }
    options.initialize(staging, databaseId);
  }

  /** Returns the entries to install, and refuses one whose destination would still exist. */
  public List<Path> listStagedEntries(List<Path> replacedEntries) throws IOException {
    List<Path> stagedEntries = new ArrayList<>(FileTrees.listEntries(staging.path()));
    Path certificates = target.getCertificatesDirectory();
    if (Files.isDirectory(certificates)
        && !replacedEntries.contains(certificates)
        && stagedEntries.remove(staging.getCertificatesDirectory())) {
      stagedEntries.addAll(staging.listCertificateDirectories());
    }
    for (Path entry : stagedEntries) {
      Path destination = target.path().resolve(staging.path().relativize(entry));
      if (Files.exists(destination, LinkOption.NOFOLLOW_LINKS)
          && !replacedEntries.contains(destination)) {
        throw new CommandException(
            ExitCode.IN_USE, destination + " already exists; nothing was changed");
      }
    }
    return stagedEntries;
  }

  /** Moves {@code replacedEntries} of the target aside, and {@code stagedEntries} into it. */
  public void installEntries(List<Path> stagedEntries, List<Path> replacedEntries)
      throws IOException {
    markerNeeded = true;
    Path replaced = target.path().resolve(REPLACED_PREFIX + Tids.fromInstant(Instant.now()));
    moveEntries(replacedEntries, target.path(), replaced);
    moveEntries(stagedEntries, staging.path(), target.path());
  }

  /** Marks the installed cluster as complete. */
  public void completeStaging() throws IOException {
    FileTrees.deleteTree(staging.path());
    DurableFiles.syncDirectory(target.path());
    if (externalData != null) {
      externalData.releaseReservation();
    }
  }

  /** Deletes what this run has built and not installed, after {@code failure}. */
  public void discardStaging(Exception failure) {
    try {
      if (externalData != null && target.listMemberIds().isEmpty()) {
        externalData.deleteUnfinishedData();
        externalData.releaseReservation();
      }
      FileTrees.listEntries(staging.path()).forEach(FileTrees::deleteTree);
      if (!markerNeeded) {
        Files.delete(staging.path());
      }
    } catch (IOException | RuntimeException cleanupFailure) {
      failure.addSuppressed(cleanupFailure);
    }
  }

  private static void moveEntries(List<Path> entries, Path sourceRoot, Path targetRoot)
      throws IOException {
    for (Path entry : entries) {
      Path destination = targetRoot.resolve(sourceRoot.relativize(entry));
      DurableFiles.createDirectories(Objects.requireNonNull(destination.getParent()));
      DurableFiles.moveAtomically(entry, destination);
    }
  }
}
