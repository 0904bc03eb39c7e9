package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.operations.archive.ManifestJson;
import dev.tidemark.operations.backup.Base.BaseFile;
import dev.tidemark.operations.repository.BackupStorage.Revision;
import dev.tidemark.operations.repository.Repository;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Tids;
import dev.tidemark.server.admin.HistoryCommands.Location;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The manifest of a backup: copies of one server's files, and one chain of commits that begins at
 * or before the last commit in the oldest copy's store.
 *
 * @param writer see {@link ManifestWriter}
 * @param bases the oldest first; empty until the first is complete
 * @param pendingFiles the large files of an unfinished base
 * @param position the last backed-up TID
 * @param updateTimeMicros the backup's wall clock when it read {@code position} and {@code nextOid}
 * @param checkPosition where the next {@link BackupChecker} continues
 */
public record BackupManifest(
    String format,
    WriterLease writer,
    List<Base> bases,
    PagedList<BaseFile> pendingFiles,
    PagedList<Increment> increments,
    HistoryPosition position,
    long nextOid,
    long updateTimeMicros,
    CheckPosition checkPosition) {
  public static final String FORMAT = "tidemark-backup/4";

  /**
   * The process that writes the backup.
   *
   * @param id empty after a clean exit
   * @param writeCount changes at each write, so that no two manifests are equal
   */
  record WriterLease(String id, long writeCount) {}

  /** Rejects inline increments that do not lead to {@code position} without a gap. */
  public BackupManifest {
    checkChain(increments.tail(), position.tid());
  }

  /** Returns the manifest of a backup whose increments will follow {@code start}. */
  static BackupManifest createEmpty(Location start, PagedList<BaseFile> pendingFiles) {
    long nowMicros = Tids.fromInstant(Instant.now());
    return new BackupManifest(
        FORMAT,
        new WriterLease("", 0),
        List.of(),
        pendingFiles,
        PagedList.createEmpty(),
        start.position(),
        start.nextOid(),
        nowMicros,
        new CheckPosition(0, nowMicros));
  }

  public static BackupManifest readFrom(Repository repository) throws IOException {
    Revision revision = repository.findManifest();
    if (revision == null) {
      throw createMissingError(repository);
    }
    return decode(repository, revision);
  }

  static CommandException createMissingError(Repository repository) {
    return new CommandException(
        ExitCode.USAGE,
        repository.getStorage().formatLocation("") + " has no " + Repository.MANIFEST);
  }

  static BackupManifest decode(Repository repository, Revision revision) {
    return new ManifestJson(
            revision.content(), repository.getStorage().formatLocation(Repository.MANIFEST))
        .decode(BackupManifest.class, FORMAT, BackupManifest::migrateFields);
  }

  /** Versions 1 to 3 have one base. Version 1 has no time, so its last TID stands for it. */
  private static void migrateFields(ObjectNode fields) {
    long lastTid = fields.path("position").path("tid").asLong(0);
    fields.put("updateTimeMicros", fields.path("updateTimeMicros").asLong(lastTid));
    // Each run of those versions compared all checksums.
    fields
        .putObject("checkPosition")
        .put("hash", 0)
        .set("timeMicros", fields.get("updateTimeMicros"));
    fields.putObject("writer").put("id", "").put("writeCount", 0);
    putList(fields, "pendingFiles");

    JsonNode increments = fields.required("increments");
    ArrayNode newIncrements = putList(fields, "increments");
    for (JsonNode increment : increments) {
      newIncrements.add(increment.asObject().set("datedEnds", fields.arrayNode()));
    }

    ArrayNode bases = fields.putArray("bases");
    if (!fields.required("baseFiles").isEmpty()) {
      long baseTid = increments.path(0).path("afterTid").asLong(lastTid);
      ObjectNode base = bases.addObject().put("lastTid", baseTid).put("timeMicros", baseTid);
      ArrayNode files = putList(base.set("firstTid", fields.required("firstTid")), "files");
      for (JsonNode file : fields.required("baseFiles")) {
        String path = file.path("name").asString("").replaceFirst(FileNames.BASE_DIRECTORY, "");
        files.addObject().put("path", path).put("version", "").set("file", file);
      }
    }
    fields.remove(List.of("baseFiles", "firstTid"));
  }

  /** Puts an empty {@link PagedList}, and returns its tail. */
  private static ArrayNode putList(ObjectNode parent, String name) {
    ObjectNode list = parent.putObject(name);
    list.putArray("pages");
    return list.putArray("tail");
  }

  private static void checkChain(List<Increment> increments, long lastTid) {
    long expectedTid = lastTid;
    for (Increment increment : increments.reversed()) {
      if (increment.lastTid() != expectedTid) {
        throw new IllegalArgumentException(
            "%s ends at TID %s; expected %s"
                .formatted(increment.file().name(), increment.lastTid(), expectedTid));
      }
      expectedTid = increment.afterTid();
    }
  }

  /** Returns whether the increments have reached the oldest base, so that a restore is possible. */
  boolean canRestore() {
    return !bases.isEmpty() && bases.getFirst().computeReplayTid() <= position.tid();
  }

  Base getOldestBase() {
    if (!canRestore()) {
      throw new CommandException(
          ExitCode.USAGE, "The backup is incomplete; run 'tidemark backup' again to finish it");
    }
    return bases.getFirst();
  }

  /**
   * Returns the oldest base with the lowest {@code firstTid}, among those that the increments have
   * reached. A repair or a store copy can have shortened the history of the oldest base.
   */
  Base findEarliestHistoryBase() {
    Base earliest = getOldestBase();
    for (Base base : bases) {
      if (base.firstTid() < earliest.firstTid() && base.lastTid() <= position.tid()) {
        earliest = base;
      }
    }
    return earliest;
  }

  /**
   * Returns the bases from which {@code targetTid} can be restored: first those that need a replay,
   * the shortest first, and then those whose history has it.
   */
  List<Base> listUsableBases(long targetTid) {
    return Stream.concat(
            bases.reversed().stream().filter(base -> base.computeReplayTid() <= targetTid),
            bases.stream().filter(base -> base.firstTid() <= targetTid))
        .distinct()
        .toList();
  }

  /** Returns the increments that end after {@code afterTid}. */
  List<Increment> readIncrements(Repository repository, long afterTid) {
    List<Increment> chain = increments.readItems(repository, Increment.class);
    checkChain(chain, position.tid());
    return chain.stream().filter(increment -> increment.lastTid() > afterTid).toList();
  }

  /** Returns every file that a restore may need. */
  List<ArchiveFile> listFiles(Repository repository) {
    List<ArchiveFile> files = new ArrayList<>();
    bases.forEach(base -> files.addAll(listBaseFiles(repository, base.files())));
    files.addAll(increments.pages());
    readIncrements(repository, Long.MIN_VALUE).forEach(increment -> files.add(increment.file()));
    return files;
  }

  /** Returns the files of {@code list}, and its pages. */
  static List<ArchiveFile> listBaseFiles(Repository repository, PagedList<BaseFile> list) {
    List<ArchiveFile> files = new ArrayList<>(list.pages());
    list.readItems(repository, BaseFile.class).forEach(item -> files.add(item.file()));
    return files;
  }

  BackupManifest withWriter(WriterLease newWriter, CheckPosition newCheckPosition) {
    return new BackupManifest(
        format,
        newWriter,
        bases,
        pendingFiles,
        increments,
        position,
        nextOid,
        updateTimeMicros,
        newCheckPosition);
  }

  BackupManifest withBases(List<Base> newBases, PagedList<BaseFile> newPendingFiles) {
    return new BackupManifest(
        format,
        writer,
        newBases,
        newPendingFiles,
        increments,
        position,
        nextOid,
        updateTimeMicros,
        checkPosition);
  }

  /** Adds the newest base, and drops the pending files. */
  BackupManifest addBase(Base base) {
    return withBases(
        Stream.concat(bases.stream(), Stream.of(base)).toList(), PagedList.createEmpty());
  }

  /**
   * Makes the files of the newest base pending again if the increments have not reached it, since
   * its commits may be of another history. A run of release 0.4 could end in that state.
   */
  BackupManifest removeUnreachedBase() {
    return bases.isEmpty() || bases.getLast().lastTid() <= position.tid()
        ? this
        : withBases(bases.subList(0, bases.size() - 1), bases.getLast().files());
  }

  BackupManifest withIncrements(PagedList<Increment> newIncrements) {
    return new BackupManifest(
        format,
        writer,
        bases,
        pendingFiles,
        newIncrements,
        position,
        nextOid,
        updateTimeMicros,
        checkPosition);
  }

  BackupManifest withEnd(PagedList<Increment> newIncrements, Location end) {
    return new BackupManifest(
        format,
        writer,
        bases,
        pendingFiles,
        newIncrements,
        end.position(),
        end.nextOid(),
        Tids.fromInstant(Instant.now()),
        checkPosition);
  }
}
