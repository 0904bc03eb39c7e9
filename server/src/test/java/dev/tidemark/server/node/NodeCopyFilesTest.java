package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Version;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCopyFilesTest {
  private static final long CURRENT_TID = 8;
  private static final byte[] ENVELOPE = {1, 2, 3};
  private static final int RECORD_BYTES = 28 + ENVELOPE.length;

  private StateDirectory state;
  private NodeCopyFiles copies;

  @BeforeEach
  void createCopies(@TempDir Path directory) {
    state = new StateDirectory(directory);
    copies = new NodeCopyFiles(state, 2L * RECORD_BYTES, Runnable::run);
  }

  @AfterEach
  void closeCopies() throws IOException {
    copies.close();
  }

  @Test
  void copyLastsUntilTheSecondCheckpoint() throws IOException {
    addCopy(1, CURRENT_TID);
    copies.startInterval();
    addCopy(2, CURRENT_TID);
    assertThat(listRepairedOids()).containsExactlyInAnyOrder(1L, 2L);

    copies.startInterval();
    assertThat(listRepairedOids()).containsExactly(2L);
  }

  @Test
  void outdatedCopyAndCopyBeyondMaxFileBytesRepairNothing() throws IOException {
    addCopy(1, CURRENT_TID - 1);
    addCopy(2, CURRENT_TID);
    addCopy(3, CURRENT_TID);

    assertThat(listRepairedOids()).containsExactly(2L);
  }

  @Test
  void damagedOrTruncatedCopyIsSkipped() throws IOException {
    addCopy(1, CURRENT_TID);
    addCopy(2, CURRENT_TID);
    Path file = state.disk().listDirectory(state.getNodeCopiesDirectory()).getFirst();
    byte[] content = Files.readAllBytes(file);

    for (int offset = RECORD_BYTES; offset < content.length; offset++) {
      Files.write(file, Arrays.copyOf(content, offset));
      assertThat(listRepairedOids()).containsExactly(1L);
      byte[] damagedContent = content.clone();
      damagedContent[offset] ^= (byte) 0x81;
      Files.write(file, damagedContent);
      assertThat(listRepairedOids()).containsExactly(1L);
    }
  }

  @Test
  void reservedBytesCoverAllFilesUpToAQuarterOfMinFreeBytes() {
    long minFreeBytes = 16L * RECORD_BYTES;
    assertThat(NodeCopyFiles.measureReservedBytes(state, minFreeBytes)).isZero();

    addCopy(1, CURRENT_TID);
    copies.startInterval();
    addCopy(2, CURRENT_TID);
    assertThat(NodeCopyFiles.measureReservedBytes(state, minFreeBytes))
        .isEqualTo(2L * RECORD_BYTES);
    assertThat(NodeCopyFiles.measureReservedBytes(state, 80)).isEqualTo(20);

    copies.startInterval();
    assertThat(NodeCopyFiles.measureReservedBytes(state, minFreeBytes)).isEqualTo(RECORD_BYTES);
  }

  @Test
  void unlistableDirectoryIsSkipped() throws IOException {
    Files.write(state.getNodeCopiesDirectory(), ENVELOPE);
    addCopy(1, CURRENT_TID);
    copies.startInterval();

    assertThat(listRepairedOids()).isEmpty();
    assertThat(NodeCopyFiles.measureReservedBytes(state, 80)).isZero();
  }

  private void addCopy(long oid, long tid) {
    copies.addCopy(new Version(oid, tid, Version.OPEN, ENVELOPE));
  }

  /** Repairs a store in which every object is damaged. */
  private List<Long> listRepairedOids() throws IOException {
    List<Long> oids = new ArrayList<>();
    NodeCopyFiles.repairStore(
        state,
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public long getCurrentTid(long oid) {
            return CURRENT_TID;
          }

          @Override
          public Version load(long oid, long snapshotTid) {
            throw new DamagedRecordException("Object " + oid + " is damaged");
          }

          @Override
          public void repair(Version version) {
            assertThat(version.envelope()).isEqualTo(ENVELOPE);
            oids.add(version.oid());
          }
        });
    return oids;
  }
}
