package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.MirroredFiles;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store survives the damage of one copy of its manifest or of an index file. */
class MirrorTest {
  private static final String INDEX_FILE = "0000000000000001.index";
  private static final byte[] ENVELOPE = Envelope.encode(new byte[] {1}, new long[0]);

  @TempDir Path directory;

  @BeforeEach
  void createStore() {
    commitObject(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "mirror-manifest", INDEX_FILE, "mirror-" + INDEX_FILE})
  void survivesDamageAndDeletion(String name) throws IOException {
    TestFiles.flipByte(directory.resolve(name), 12);
    commitObject(2);
    Files.delete(directory.resolve(name));

    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      assertThat(store.load(1, 2).envelope()).isEqualTo(ENVELOPE);
      assertThat(store.load(2, 2).envelope()).isEqualTo(ENVELOPE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", INDEX_FILE})
  void storeWithoutMirrorGetsOne(String name) throws IOException {
    Path mirror = MirroredFiles.getMirror(directory.resolve(name));
    Files.deleteIfExists(mirror);

    try (ObjectStore _ = SegmentObjectStore.open(directory)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(mirror));
    }

    assertThat(mirror).hasSameBinaryContentAs(directory.resolve(name));
  }

  @Test
  void mirrorOfInterruptedCheckpointDoesNotOutliveItsFiles() throws IOException {
    Path manifest = directory.resolve(Manifest.FILE_NAME);
    byte[] olderManifest = Files.readAllBytes(manifest);
    commitObject(2);
    Files.write(manifest, olderManifest);
    SegmentObjectStore.open(directory).close();
    TestFiles.flipByte(manifest, 12);

    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      assertThat(store.getLastTid()).isEqualTo(1);
      assertThat(store.load(1, 1).envelope()).isEqualTo(ENVELOPE);
    }
  }

  @Test
  void outdatedMirrorIsRefusedAndDeletesNothing() throws IOException {
    Path manifest = directory.resolve(Manifest.FILE_NAME);
    byte[] olderManifest = Files.readAllBytes(manifest);
    commitObject(2);
    // Release 0.2 leaves the manifest's mirror unchanged, and writes none for an index file.
    Files.write(MirroredFiles.getMirror(manifest), olderManifest);
    Files.delete(MirroredFiles.getMirror(directory.resolve(IndexFiles.formatName(2))));
    byte[] currentManifest = Files.readAllBytes(manifest);
    Files.delete(manifest);

    assertThatThrownBy(() -> SegmentObjectStore.open(directory).close())
        .isInstanceOf(DamagedRecordException.class)
        .hasMessageContaining("mirror is outdated");

    Files.write(manifest, currentManifest);
    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      assertThat(store.load(2, 2).envelope()).isEqualTo(ENVELOPE);
    }
  }

  @Test
  void damagedIndexFileIsRepaired() throws IOException {
    assertRepaired(INDEX_FILE);
  }

  @Test
  void damagedIndexMirrorIsRepaired() throws IOException {
    assertRepaired("mirror-" + INDEX_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "mirror-manifest", INDEX_FILE, "mirror-" + INDEX_FILE})
  void scrubRepairsDamageInOpenStore(String name) throws IOException {
    // The start's own pass has ended for this page once it has repaired the mirror.
    Path indexFile = directory.resolve(INDEX_FILE);
    Path indexMirror = MirroredFiles.getMirror(indexFile);
    TestFiles.flipByte(indexMirror, 12);
    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      waitForContent(indexMirror, Files.readAllBytes(indexFile));
      Path file = directory.resolve(name);
      byte[] expected = Files.readAllBytes(file);
      TestFiles.flipByte(file, 12);

      store.requestMetadataScrub();

      waitForContent(file, expected);
    }
  }

  private static void waitForContent(Path file, byte[] expected) {
    await("both copies are intact")
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(file).hasBinaryContent(expected));
  }

  private void assertRepaired(String name) throws IOException {
    Path file = directory.resolve(name);
    byte[] expected = Files.readAllBytes(file);
    TestFiles.flipByte(file, 12);

    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      assertThat(store.load(1, 1).envelope()).isEqualTo(ENVELOPE);
      waitForContent(file, expected);
    }
  }

  private void commitObject(long oid) {
    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      store.apply(store.getLastTid() + 1, List.of(new Put(oid, ENVELOPE)));
      store.sync();
    }
  }
}
