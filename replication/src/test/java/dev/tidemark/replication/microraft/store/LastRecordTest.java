package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;
import static dev.tidemark.base.io.Disk.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk.OpenFlag;
import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standalone server must rebuild or refuse a damaged last record, and may drop a torn one. */
class LastRecordTest {
  private static final long LAST_INDEX = 3;

  /** The last record follows two header blocks, and a record with one block of each kind. */
  private static final int PARITY_OFFSET = 4 * BLOCK_BYTES;

  private static final int DATA_OFFSET = PARITY_OFFSET + BLOCK_BYTES;

  private static final Path STATE_FILE = SimulatedLog.DIRECTORY.resolve("state");

  private byte[] stateBeforeLastRecord;
  private SimulatedLog simulation;
  private MemoryDisk disk;
  private Path segment;

  @ParameterizedTest
  @ValueSource(ints = {100, 4_900, 13_000})
  void rebuildsAnyLostRunOfOneBlockAfterReboot(int payloadBytes) throws IOException {
    writeLog(payloadBytes);
    simulation.rebootMachine();
    MemoryDisk.Image intact = disk.takeImage();
    SplittableRandom random = new SplittableRandom(1);
    for (int offset = PARITY_OFFSET; offset < DATA_OFFSET + payloadBytes; offset += SECTOR_BYTES) {
      for (int lostBytes : new int[] {SECTOR_BYTES, BLOCK_BYTES}) {
        disk.restoreImage(intact);
        byte[] replacement = new byte[lostBytes];
        if (random.nextBoolean()) {
          random.nextBytes(replacement);
        }
        disk.damageBytes(segment, offset, replacement);

        checkRecoversLastRecord();
      }
    }
  }

  @Test
  void rebuildsLargestRecordAndKeepsItAtLaterStarts() throws IOException {
    writeLog(100);
    simulation.commitCommand(ReplicatedLog.MAX_ENTRY_BYTES);
    simulation.rebootMachine();
    disk.damageBytes(
        simulation.listSegments().getLast().path(), 3 * BLOCK_BYTES, new byte[BLOCK_BYTES]);

    for (int start = 0; start < 2; start++) {
      assertThat(simulation.recoverLog(LogPosition.START)).isEqualTo(LAST_INDEX + 1);
      simulation.checkCommands(2);
    }
  }

  /** The offsets are in the checksum, the length, the tag, and the first to the last sector. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 7, 8, 20, 503, 504, 512, 4096, 4940})
  void repairsFlippedBitAfterReboot(int offset) throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    flipBit(DATA_OFFSET + offset);

    checkRecoversLastRecord();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BLOCK_BYTES, PARITY_OFFSET, DATA_OFFSET, DATA_OFFSET + BLOCK_BYTES})
  void survivesUnreadableBlock(int offset) throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    disk.markUnreadable(segment, offset, BLOCK_BYTES);

    checkRecoversLastRecord();
  }

  @Test
  void refusesUnreadableBlocksThatExceedTheParity() throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    disk.markUnreadable(segment, DATA_OFFSET, 2 * BLOCK_BYTES);

    checkRefusesStart();
  }

  @Test
  void refusesFlippedBitsThatExceedTheParity() throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    flipBit(DATA_OFFSET + 100);
    flipBit(DATA_OFFSET + BLOCK_BYTES + 200);

    checkRefusesStart();
  }

  @Test
  void refusesLostBlocksThatTheMarkerHasCounted() throws IOException {
    writeLog(4_900);
    disk.damageBytes(segment, DATA_OFFSET, new byte[2 * BLOCK_BYTES]);

    checkRefusesStart();
  }

  @Test
  void dropsTornWriteThatExceedsTheParity() throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    disk.damageBytes(STATE_FILE, 0, stateBeforeLastRecord);
    disk.damageBytes(segment, DATA_OFFSET, new byte[BLOCK_BYTES + SECTOR_BYTES]);

    assertThat(simulation.recoverLog(LogPosition.START)).isEqualTo(LAST_INDEX - 1);
  }

  @Test
  void refusesAcknowledgedRecordThatLostASectorAndItsParityAfterReboot() throws IOException {
    writeLog(4_900);
    simulation.rebootMachine();
    disk.damageBytes(segment, DATA_OFFSET + SECTOR_BYTES, new byte[SECTOR_BYTES]);
    disk.damageBytes(segment, PARITY_OFFSET + SECTOR_BYTES, new byte[SECTOR_BYTES]);

    assertThatThrownBy(
            () -> simulation.recoverLog(LogPosition.START),
            "the start drops the acknowledged record")
        .hasMessageContaining("missing or damaged");
  }

  @Test
  void refusesTruncatedSegmentAfterReboot() throws IOException {
    writeLog(4_900);
    try (DiskFile file = disk.openFile(segment, OpenFlag.WRITE)) {
      file.truncateFile(PARITY_OFFSET);
      file.syncFile();
    }
    simulation.rebootMachine();

    checkRefusesStart();
  }

  @Test
  void acceptsSnapshotFromBeforeTheLastWriteOnlyAfterAReboot() throws IOException {
    writeLog(4_900);
    MemoryDisk.Image snapshot = disk.takeImage();
    simulation.commitCommand(100);
    disk.restoreImage(snapshot);

    checkRefusesStart();
    simulation.rebootMachine();
    checkRecoversLastRecord();
  }

  private void writeLog(int lastPayloadBytes) throws IOException {
    simulation = new SimulatedLog(1, 1, 64 << 10);
    disk = simulation.disk;
    simulation.commitCommand(100);
    stateBeforeLastRecord = disk.readFile(STATE_FILE);
    simulation.commitCommand(lastPayloadBytes);
    segment = simulation.listSegments().getLast().path();
  }

  private void flipBit(int offset) throws IOException {
    disk.damageBytes(segment, offset, new byte[] {(byte) (disk.readFile(segment)[offset] ^ 1)});
  }

  private void checkRecoversLastRecord() throws IOException {
    assertThat(simulation.recoverLog(LogPosition.START)).isEqualTo(LAST_INDEX);
    simulation.checkCommands(2);
  }

  private void checkRefusesStart() {
    assertThatThrownBy(() -> simulation.recoverLog(LogPosition.START))
        .hasMessageContaining("missing or damaged");
  }
}
