package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.storage.ChangeLog.Summary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileChangeLogTest extends ChangeLogContract {
  @Override
  ChangeLog openLog(Path logDirectory) throws IOException {
    return FileChangeLog.open(
        Disk.SYSTEM, logDirectory, INITIAL_TID, new FileChangeLog.Sizes(50_000, 16, 1024));
  }

  @Override
  ChangeLog openAfterCrash(Path scratchDirectory) throws IOException {
    return openLog(TestFiles.copyDirectory(directory.resolve("log"), scratchDirectory));
  }

  @Override
  ChangeLog openExport(Path exportDirectory) throws IOException {
    log.exportTo(exportDirectory);
    return openLog(exportDirectory);
  }

  private static List<Path> listFiles(Path logDirectory, String suffix) throws IOException {
    return StoreFiles.listNames(Disk.SYSTEM, logDirectory, suffix).stream()
        .map(logDirectory::resolve)
        .toList();
  }

  @Test
  void missingStateFileIsDamageAndDeletesNoSegment() throws IOException {
    appendCommits(10);
    log.sync();
    Path copy = TestFiles.copyDirectory(directory.resolve("log"), directory.resolve("copy"));
    Files.delete(FileChangeLog.getStateFile(copy));
    List<Path> files = listFiles(copy, "");

    Throwable failure = catchThrowable(() -> FileChangeLog.open(copy, 0).close());

    assertThat(listFiles(copy, "")).isNotEmpty().isEqualTo(files);
    assertThat(failure).isInstanceOf(DamagedRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 3000})
  void discardingUnsyncedRecordsKeepsExactlyTheSyncedOnes(int syncedCount) throws IOException {
    appendCommits(syncedCount);
    log.sync();
    long syncedTid = log.getLastTid();
    appendCommits(3000);
    log.close();

    FileChangeLog.discardUnsyncedRecords(Disk.SYSTEM, directory.resolve("log"));

    log = openLog(directory.resolve("log"));
    assertThat(log.getLastTid()).isEqualTo(syncedTid);
    assertThat(log.visitCommits(INITIAL_TID, syncedTid, _ -> true)).isTrue();
  }

  @Test
  void exportReportsDamagedFileAndFileMissingAboveHorizon() throws IOException {
    appendCommits(10);
    long firstFileEndTid = log.getLastTid();
    log.exportTo(directory.resolve("earlier")); // Ends the first file.
    appendCommits(10);
    Path export = directory.resolve("export");
    log.exportTo(export);
    assertThat(new ChangeLogFiles(export).findDamageTid(INITIAL_TID)).isZero();

    Path firstFile = listFiles(export, ".changes").getFirst();
    TestFiles.flipByte(firstFile, 50);
    assertThat(new ChangeLogFiles(export).findDamageTid(INITIAL_TID)).isEqualTo(firstFileEndTid);

    Files.delete(firstFile);
    assertThat(new ChangeLogFiles(export).findDamageTid(INITIAL_TID)).isEqualTo(firstFileEndTid);
    assertThat(new ChangeLogFiles(export).findDamageTid(firstFileEndTid)).isZero();
  }

  @Test
  void failedSyncFailsEveryLaterOne() throws IOException {
    appendCommits(10);
    log.sync();
    appendCommits(10);
    Path file = listFiles(directory.resolve("log"), ".changes").getLast();
    Path hidden = Files.move(file, directory.resolve("hidden"));
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);

    Files.move(hidden, file);

    assertThatThrownBy(log::sync).hasMessageContaining("An earlier sync");
  }

  @Test
  void powerLossInAnyUnsyncedFileLeavesPrefixThatCanGrow() throws IOException {
    appendCommits(1000);
    log.sync();
    long syncedTid = log.getLastTid();
    Map<Path, Long> syncedSizes = new HashMap<>();
    for (Path file : listFiles(directory.resolve("log"), ".changes")) {
      syncedSizes.put(file.getFileName(), Files.size(file));
    }
    appendCommits(6000);
    for (int round = 0; round < 20; round++) {
      Path copy = TestFiles.copyDirectory(directory.resolve("log"), directory.resolve("c" + round));
      for (Path file : listFiles(copy, ".changes")) {
        long syncedSize = syncedSizes.getOrDefault(file.getFileName(), 0L);
        if (syncedSize < Files.size(file)) {
          long offset = random.nextLong(syncedSize, Files.size(file));
          int fault = random.nextInt(6);
          if (fault == 0) {
            TestFiles.truncateFile(file, offset);
          } else if (fault == 1) {
            TestFiles.flipByte(file, offset);
          } else if (fault == 2 && syncedSize == 0) {
            Files.delete(file);
          }
        }
      }
      try (ChangeLog reopened = openLog(copy)) {
        assertThat(reopened.getLastTid()).isGreaterThanOrEqualTo(syncedTid);
        commits
            .tailMap(reopened.getLastTid(), false)
            .forEach(
                (tid, oids) ->
                    reopened.append(
                        tid,
                        getCommitId(tid),
                        InvalidationRecords.encodeCommit(tid, oids),
                        getRecord(tid)));
        verifyRecords(reopened, INITIAL_TID);
      }
      try (ChangeLog reopened = openLog(copy)) {
        assertThat(reopened.getLastTid()).isEqualTo(log.getLastTid());
        verifyRecords(reopened, INITIAL_TID);
      }
    }
  }

  @Test
  void damagedRecordsRaiseFloorAndAreNeverServed() throws IOException {
    appendCommits(6000);
    log.sync();
    TestFiles.flipByte(listFiles(directory.resolve("log"), ".changes").get(1), 100);
    try (ChangeLog reopened = openAfterCrash(directory.resolve("crash"))) {
      for (ChangeLog source : List.of(log, reopened)) {
        assertThat(source.read(INITIAL_TID, Long.MAX_VALUE, 1 << 20)).isNull();
        assertThat(source.findCommit(getCommitId(commits.firstKey()))).isEqualTo(-1);
        assertThat(source.getExactFloorTid()).isLessThan(log.getLastTid());
        verifyRecords(source, source.getExactFloorTid());
      }
    }
  }

  @Test
  void damagedSummaryIsReplacedByCoarserOneOrRaisesFloor() throws IOException {
    appendCommits(2000);
    log.compact(log.getLastTid(), 0);
    for (Path file : listFiles(directory.resolve("log"), ".summary").subList(0, 20)) {
      TestFiles.flipByte(file, 40);
    }
    long afterTid = INITIAL_TID + 100_000;
    Summary summary = findIntactSummary(afterTid, Long.MAX_VALUE);
    assertThat(decodeSummary(summary).containsAll(getChangedOids(afterTid, log.getLastTid())))
        .isTrue();
    for (Path file : listFiles(directory.resolve("log"), ".summary")) {
      TestFiles.flipByte(file, 41);
    }
    // Another maxTid needs a union that is not cached.
    assertThat(findIntactSummary(afterTid + 1, log.getLastTid() - 600_000)).isNull();
    assertThat(log.getSummaryFloorTid()).isGreaterThan(afterTid + 1);
  }

  /** A read that finds damage discards it, and the client then gets a new summary. */
  private Summary findIntactSummary(long afterTid, long maxTid) {
    Summary summary = log.readSummary(afterTid, maxTid);
    return summary == null || readAllParts(summary) != null
        ? summary
        : findIntactSummary(afterTid, maxTid);
  }
}
