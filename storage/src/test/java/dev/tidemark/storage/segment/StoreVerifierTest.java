package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreVerifierTest {
  @TempDir Path directory;

  @Test
  void damagedSupersededRecordLeavesOnlyTheLastTid() throws IOException {
    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      for (long tid = 1; tid <= 2; tid++) {
        byte[] envelope = Envelope.encode(new byte[100], new long[] {tid});
        store.apply(tid, List.of(new Put(7, envelope)));
      }
      store.sync();
    }
    assertThat(StoreVerifier.verifyStore(directory)).isZero();

    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES);
    assertThat(StoreVerifier.verifyStore(directory)).isEqualTo(2);
  }

  /** The offsets are in the header and in the payload of the first of three versions. */
  @ParameterizedTest
  @ValueSource(ints = {20, RecordHeader.MAX_BYTES})
  void reportsHistoryDamageOnlyAboveHorizon(int offset) throws IOException {
    writeVersions(3);
    assertThat(findHistoryDamageTid(0)).isZero();

    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), offset);

    assertThat(findHistoryDamageTid(1)).isEqualTo(2);
    assertThat(findHistoryDamageTid(2)).isZero();
  }

  @Test
  void damagedCurrentPayloadIsNoHistoryDamage() throws IOException {
    writeVersions(2);
    TestFiles.flipByte(directory.resolve(Segment.formatName(2)), RecordHeader.MAX_BYTES);

    assertThat(findHistoryDamageTid(0)).isZero();
  }

  @Test
  void reportsHistoryBehindDamagedCurrentHeaderAlsoAfterItsRepair() throws IOException {
    writeVersions(2);
    Path segment = directory.resolve(Segment.formatName(2));
    TestFiles.flipByte(segment, 20);
    assertThat(findHistoryDamageTid(1)).isEqualTo(2);

    try (ObjectStore store = SegmentObjectStore.open(directory)) {
      store.repair(new Version(7, 2, Version.OPEN, Envelope.encode(new byte[100], new long[] {2})));
      store.sync();
    }
    Files.deleteIfExists(segment); // As its reclamation does.

    assertThat(findHistoryDamageTid(1)).isEqualTo(2);
  }

  /** Writes each version of object 7 into a segment of its own. */
  private void writeVersions(int versionCount) {
    for (long tid = 1; tid <= versionCount; tid++) {
      try (ObjectStore store = SegmentObjectStore.open(directory)) {
        byte[] envelope = Envelope.encode(new byte[100], new long[] {tid});
        store.apply(tid, List.of(new Put(7, envelope)));
        store.sync();
      }
    }
  }

  private long findHistoryDamageTid(long horizonTid) throws IOException {
    return StoreVerifier.inspectStore(directory, horizonTid, () -> {}).historyDamageTid();
  }

  @Test
  void reportsEachObjectOfDamagedOrMissingSegment() throws IOException {
    byte[] envelope = Envelope.encode(new byte[100], new long[0]);
    for (long tid = 1; tid <= 3; tid++) {
      try (ObjectStore store = SegmentObjectStore.open(directory)) {
        store.apply(tid, List.of(new Delete(tid * 10), new Put(tid * 10 + 1, envelope)));
        store.sync();
      }
    }
    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), 20);
    Files.delete(directory.resolve(Segment.formatName(3)));

    assertThat(StoreVerifier.inspectStore(directory, () -> {}).damagedOids())
        .containsExactly(10, 30, 31);
  }
}
