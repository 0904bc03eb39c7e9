package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.storage.CopiedVersion;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A backup's inspection finds what the verifier finds, and both agree with the store's loads. */
class ExportDamageTest extends RandomCommitsFixture {
  private static final SegmentSettings SETTINGS =
      new SegmentSettings(10, 1 << 20, 64 << 10, 16 << 10, Duration.ZERO, Duration.ofDays(1));

  enum Damage {
    DELETED,
    TRUNCATED,
    FIRST_BYTE_CHANGED,
    LAST_BYTE_CHANGED;

    void damageFile(Path file, long recordBytes) throws IOException {
      switch (this) {
        case DELETED -> Files.delete(file);
        case TRUNCATED -> TestFiles.truncateFile(file, recordBytes / 2);
        case FIRST_BYTE_CHANGED -> TestFiles.flipByte(file, 0);
        case LAST_BYTE_CHANGED -> TestFiles.flipByte(file, recordBytes - 1);
      }
    }
  }

  @TempDir Path directory;
  private int exportCount;

  @BeforeEach
  void openStore() {
    store = SegmentObjectStore.open(directory.resolve("store"), SETTINGS);
  }

  @ParameterizedTest
  @EnumSource
  void damageOfAnySegmentIsReportedExactly(Damage damage) throws IOException {
    // Each export ends the open segments, so that chains of patches span several files.
    for (int commitCount : List.of(40, 1, 2, 30, 1, 2)) {
      applyRandomCommits(commitCount);
      exportStore();
    }
    Path export = exportStore();
    for (Map.Entry<Path, Long> segment : ExportInspector.readRecordSizes(export).entrySet()) {
      if (segment.getValue() > 0) {
        Path copy = TestFiles.copyDirectory(export, directory.resolve("copy-" + ++exportCount));
        damage.damageFile(copy.resolve(segment.getKey().getFileName()), segment.getValue());
        assertInspectionIsExact(copy);
      }
    }
  }

  @Test
  void missingMiddleOfASupersededChainLimitsTheHistory() throws IOException {
    applyCommit(List.of(createLeaf(0)), List.of());
    applyCommit(List.of(), List.of(createPatch(0)));
    exportStore();
    applyCommit(List.of(), List.of(createPatch(0)));
    applyCommit(List.of(createLeaf(0)), List.of());
    Path export = exportStore();

    Files.delete(export.resolve(findLastPatchFile()));

    assertInspectionIsExact(export);
  }

  @Test
  void unreadableVersionOfAStoreCopyIsReported() throws IOException {
    StoreImporter importer = store.createImporter(0, 1);
    importer.importVersions(
        List.of(new CopiedVersion.Unreadable(0, 1, 1, ObjectKind.PLAIN, false)));
    importer.completeImport();

    assertThat(inspectLikeBackup(exportStore()).damagedOids()).containsExactly(0);
  }

  @Test
  void storeCopyFailsIfASegmentThatContinuesChainsWasDeleted() throws IOException {
    applyCommit(List.of(createLeaf(0)), List.of());
    for (int count = 0; count < 2; count++) {
      applyCommit(List.of(), List.of(createPatch(0)));
      exportStore();
    }
    store.close();
    Files.delete(directory.resolve("store").resolve(findLastPatchFile()));
    openStore();

    assertThatThrownBy(store.createImporter(0, store.getLastTid())::completeImport)
        .isInstanceOf(DamagedRecordException.class);
  }

  private Path exportStore() {
    Path export = directory.resolve("export-" + ++exportCount);
    store.exportTo(export);
    return export;
  }

  private String findLastPatchFile() throws IOException {
    return Segment.formatName(
        Manifest.readFrom(Disk.SYSTEM, directory.resolve("store")).segments().stream()
            .filter(segment -> segment.holdsPatches() && segment.sizeBytes() > 0)
            .mapToInt(Segment.State::id)
            .max()
            .orElseThrow());
  }

  private void assertInspectionIsExact(Path export) throws IOException {
    StoreVerifier.Report report = inspectLikeBackup(export);
    assertThat(report)
        .usingRecursiveComparison()
        .isEqualTo(StoreVerifier.inspectStore(export, () -> {}));
    try (SegmentObjectStore restored = SegmentObjectStore.open(export, SETTINGS)) {
      for (long oid : model.listOids(0, LEAF_COUNT, LEAF_COUNT)) {
        if (LongStream.of(report.damagedOids()).anyMatch(damagedOid -> damagedOid == oid)) {
          assertThatThrownBy(() -> restored.load(oid, model.getLastTid()))
              .isInstanceOf(DamagedRecordException.class);
        } else {
          LongStream.rangeClosed(report.intactTid(), model.getLastTid())
              .forEach(tid -> assertVersionMatches(restored, oid, tid));
        }
      }
    }
  }

  /** Checks the segments that exist as a stream, and reads them again only if one is damaged. */
  private static StoreVerifier.Report inspectLikeBackup(Path export) throws IOException {
    for (Map.Entry<Path, Long> segment : ExportInspector.readRecordSizes(export).entrySet()) {
      if (Files.exists(segment.getKey())) {
        byte[] content = Files.readAllBytes(segment.getKey());
        SegmentChecker checker = new SegmentChecker(segment.getValue());
        checker.addBytes(content, 0, content.length);
        if (!checker.isIntact()) {
          return StoreVerifier.inspectStore(export, () -> {});
        }
      }
    }
    return ExportInspector.inspectIndex(export, () -> {});
  }
}
