package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.TestFiles;
import java.io.IOException;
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
        store.apply(tid, List.of(new Write(7, Write.BLIND, envelope)));
      }
      store.sync();
    }
    assertThat(StoreVerifier.verifyStore(directory)).isZero();

    TestFiles.flipByte(directory.resolve(Segment.formatName(1)), RecordHeader.MAX_BYTES);
    assertThat(StoreVerifier.verifyStore(directory)).isEqualTo(2);
  }
}
