package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
