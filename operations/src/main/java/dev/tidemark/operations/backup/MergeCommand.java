package dev.tidemark.operations.backup;

import dev.tidemark.base.io.Disk;
import dev.tidemark.base.io.FileTrees;
import dev.tidemark.operations.Progress;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.operations.repository.RepositoryOptions;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.directory.DirectoryLock;
import dev.tidemark.server.directory.StateDirectory;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.FileChangeLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Adds a base at a backup's end, from its last base and its increments, without a server. */
@Command(
    name = "merge-backup",
    description =
        "Merge a backup's increments into a new base, so that a restore need not replay them.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class MergeCommand implements Callable<Integer> {
  private static final String STATE_DIRECTORY = "tidemark-merge";

  /** Increments have no commit IDs, and no server reads a base's change log. */
  private static final CommitId UNKNOWN_COMMIT_ID = new CommitId(0, 0, 0);

  record Result(long firstTid, long lastTid) {}

  @Mixin private OutputOptions output;
  @Mixin private RepositoryOptions repositoryOptions;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "DIRECTORY|URL",
      description = "The backup: a directory, or s3://BUCKET/PREFIX.")
  private String location;

  @Option(
      names = "--work-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "Has room for one restored server, in its subdirectory " + STATE_DIRECTORY + ".")
  private Path workDirectory;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "Afterwards delete what no restore to a time in this period needs; with 0s, all but the new base. Default: delete nothing.")
  private @Nullable Duration retention;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Repository repository = repositoryOptions.openRepository(location)) {
      // A mistyped directory must not be created.
      BackupManifest.readFrom(repository).getOldestBase();
      try (ManifestWriter writer = new ManifestWriter(repository)) {
        writer.deleteUnlistedFiles();
        long lastTid = writer.getManifest().position().tid();
        StoredCommit lastCommit = findLastUnmergedCommit(repository, writer.getManifest());
        if (lastCommit == null || !tryMergeIncrements(writer, lastCommit)) {
          BackupManifest manifest = writer.getManifest();
          BackupChecker.verifyBase(repository, manifest, manifest.bases().getLast());
        }
        if (retention != null) {
          Set<Base> verifiedBases = Set.of(writer.getManifest().bases().getLast());
          long startTid = Retention.computeStartTid(writer.getManifest(), retention);
          Retention.deleteExpiredFiles(writer, retention, Instant.now(), startTid, verifiedBases);
        }
        output.printResult(
            new Result(writer.getManifest().findEarliestHistoryBase().firstTid(), lastTid),
            () -> "The newest base holds every commit through TID %s.".formatted(lastTid));
      }
    }
    return ExitCode.SUCCESS.getCode();
  }

  /** Returns null if no commit follows the newest base. */
  private static @Nullable StoredCommit findLastUnmergedCommit(
      Repository repository, BackupManifest manifest) throws IOException {
    long baseTid = manifest.bases().getLast().lastTid();
    for (Increment increment : manifest.readIncrements(repository, baseTid).reversed()) {
      AtomicReference<@Nullable StoredCommit> lastCommit = new AtomicReference<>();
      increment.forEachCommit(repository, lastCommit::set);
      StoredCommit commit = lastCommit.get();
      if (commit != null && commit.tid() > baseTid) {
        return commit;
      }
    }
    return null;
  }

  /** Returns false if the newest base is ahead of the increments. */
  private boolean tryMergeIncrements(ManifestWriter writer, StoredCommit lastCommit)
      throws IOException {
    Repository repository = writer.getRepository();
    BackupManifest manifest = writer.getManifest();
    long lastTid = manifest.position().tid();
    Path directory = workDirectory.resolve(STATE_DIRECTORY);
    PrivateFiles.createDirectory(directory);
    try (DirectoryLock _ = DirectoryLock.acquire(directory)) {
      StateDirectory state = new StateDirectory(directory.resolve("state"));
      Disk.SYSTEM.deleteTree(state.path());
      try {
        StateRestorer restorer = new StateRestorer(repository, manifest, lastTid);
        StateRestorer.RestoredStore store = restorer.restoreStore(state);
        store.checkNoDamage("No base was added");
        if (store.lastCommitTid() > lastTid) {
          return false; // A later replay would skip what was rewound.
        }
        writeChangeLog(state, lastCommit, manifest.position());
        Base base =
            new Base(lastTid, lastTid, manifest.updateTimeMicros(), uploadFiles(repository, state));
        writer.updateManifest(present -> present.addBase(base));
        writer.deleteFiles(BackupManifest.listBaseFiles(repository, manifest.pendingFiles()));
        return true;
      } finally {
        Disk.SYSTEM.deleteTree(directory);
      }
    }
  }

  /** A restore to a time before the next commit needs the time of {@code lastCommit}. */
  private static void writeChangeLog(
      StateDirectory state, StoredCommit lastCommit, HistoryPosition end) {
    long tid = lastCommit.tid();
    long[] oids = lastCommit.versions().stream().mapToLong(StoredVersion::oid).sorted().toArray();
    try (ChangeLog changeLog = FileChangeLog.open(state.getChangesDirectory(), tid - 1)) {
      changeLog.append(
          tid,
          UNKNOWN_COMMIT_ID,
          InvalidationRecords.encodeCommit(tid, oids),
          CommitRecord.wrapBytes(lastCommit.record()));
      if (end.tid() > tid) {
        changeLog.append(
            end.tid(),
            null,
            InvalidationRecords.encodeEpochStart(end.tid(), end.epochId()),
            CommitRecord.EMPTY);
      }
      changeLog.sync();
    }
  }

  private static PagedList<BaseFile> uploadFiles(Repository repository, StateDirectory state)
      throws IOException {
    List<Path> files = FileTrees.listFiles(state.path());
    Progress progress =
        new Progress("Copying", files.stream().mapToLong(file -> file.toFile().length()).sum());
    List<BaseFile> uploaded =
        Workers.mapItems(
            files,
            file -> {
              String path = state.path().relativize(file).toString();
              ArchiveFile stored =
                  repository.writeFile(
                      FileNames.createBaseName(path), out -> Files.copy(file, out));
              progress.advance(Files.size(file));
              return new BaseFile(path, "", stored);
            });
    return PagedList.<BaseFile>createEmpty().addItems(repository, uploaded);
  }
}
