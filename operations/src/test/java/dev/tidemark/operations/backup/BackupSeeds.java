package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.backup.Increment.DatedCommit;
import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The backup's part of the archive fuzzer. */
public final class BackupSeeds {
  private BackupSeeds() {}

  /** Returns a manifest with the fields of versions 1 to 3. */
  public static Object createOldManifest(HistoryPosition position, ArchiveFile file) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("format", "tidemark-backup/3");
    fields.put("baseFiles", List.of(file));
    fields.put(
        "increments",
        List.of(
            new TreeMap<>(
                Map.of("afterTid", 1, "lastTid", position.tid(), "exact", true, "file", file))));
    fields.put("position", position);
    fields.put("firstTid", 1);
    fields.put("nextOid", 10);
    return fields;
  }

  /** Returns a manifest of the current version, with a base and an increment. */
  public static BackupManifest createManifest(HistoryPosition position, ArchiveFile file) {
    PagedList<BaseFile> files =
        new PagedList<>(List.of(), List.of(new BaseFile("checkpoint", "1@2", file)));
    DatedCommit commit = new DatedCommit(position.tid(), 2);
    Increment increment = new Increment(1, position.tid(), true, List.of(commit, commit), file);
    return new BackupManifest(
        BackupManifest.FORMAT,
        new BackupManifest.WriterLease("writer", 1),
        List.of(new Base(1, 1, 1, files)),
        files,
        new PagedList<>(List.of(), List.of(increment)),
        position,
        10,
        2,
        new CheckPosition(3, 2));
  }

  /** Returns a commit that writes one object and deletes another. */
  public static StoredCommit createCommit() {
    byte[] envelope =
        new StoredCommit.Version3Commit(
                5, List.of(new ArchivedObject(7, new byte[] {1, 2, 3}, new long[] {8}, true)), null)
            .convertCommit()
            .versions()
            .getFirst()
            .envelope();
    return new StoredCommit(
        5, new byte[0], List.of(new StoredVersion(7, envelope), new StoredVersion(8, null)));
  }

  /** Returns an item of a page of increments. */
  public static Object createPageItem(HistoryPosition position, ArchiveFile file) {
    return createManifest(position, file).increments().tail().getFirst();
  }

  public static void readPage(Path directory, ArchiveFile page) {
    new PagedList<Increment>(List.of(page), List.of())
        .readItems(TestBackups.openRepository(directory), Increment.class)
        .forEach(increment -> Objects.requireNonNull(increment.file()));
  }

  public static void readIncrement(Path directory, ArchiveFile file) throws IOException {
    new Increment(0, Long.MAX_VALUE, true, List.of(), file)
        .forEachCommit(TestBackups.openRepository(directory), StoredCommit::estimateBytes);
  }

  public static void readManifest(Path directory) throws IOException {
    TestBackups.listFiles(directory).forEach(Objects::requireNonNull);
  }
}
