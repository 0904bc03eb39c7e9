package dev.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordTableTest {
  @TempDir Path directory;

  @Test
  void refusesARecordThatMayHaveChangedSinceItsSnapshot() throws IOException {
    try (RecordTable table = createTable()) {
      table.reset(1, 10);
      table.invalidate(3, 20);
      addRecord(table, 1, 9, 1);
      addRecord(table, 0, 20, 2);
      addRecord(table, 1, 19, 3);
      addRecord(table, 1, 19, 4);
      assertThat(listValidOids()).containsExactly(4L);

      addRecord(table, 1, 20, 3);
      table.invalidate(4, 21);
      assertThat(listValidOids()).containsExactly(3L);
    }
  }

  @Test
  void evictsEveryEntryAtAGap() throws IOException {
    try (RecordTable table = createTable()) {
      table.reset(1, 10);
      addRecord(table, 1, 10, 1);
      addRecord(table, 1, 10, 2);
      table.reset(1, 20);
      addRecord(table, 1, 20, 2);
      assertThat(listValidOids()).containsExactly(2L);
    }
  }

  @Test
  void invalidatesEachOfSeveralCollidingOids() throws IOException {
    try (RecordTable table = createTable()) {
      table.reset(1, 10);
      long slotCount = readFile().getLong(2 * Long.BYTES);
      for (int index = 0; index < 4; index++) {
        addRecord(table, 1, 10, index * slotCount);
      }
      table.invalidate(3 * slotCount, 11);
      table.invalidate(slotCount, 11);
      assertThat(listValidOids()).containsExactlyInAnyOrder(0L, 2 * slotCount);
    }
  }

  @Test
  void leavesTheFileOfItsSuccessor() throws IOException {
    RecordTable predecessor = createTable();
    try (RecordTable successor = createTable()) {
      successor.reset(1, 10);
      addRecord(successor, 1, 10, 1);
      predecessor.close();
      assertThat(listValidOids()).containsExactly(1L);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void revocationPrevailsOverAConcurrentPublication() throws IOException {
    try (RecordTable table = createTable()) {
      table.publishLease(
          () -> {
            table.revokeLease();
            return true;
          });
      assertThat(readFile().getLong(5 * Long.BYTES)).isEven();
      table.publishLease(() -> true);
      assertThat(readFile().getLong(5 * Long.BYTES)).isOdd();
    }
  }

  private RecordTable createTable() throws IOException {
    return new RecordTable(
        directory.resolve("records"), RecordTable.MIN_SIZE_BYTES, 7, new WorkerAccess(null));
  }

  private static void addRecord(RecordTable table, long generation, long snapshotTid, long oid)
      throws IOException {
    SnapshotToken snapshot = new SnapshotToken(new UUID(0, 1), 7, generation, snapshotTid);
    table.addRecord(snapshot, oid, 1, new ZodbRecord(ByteBuffer.allocate(100), 1));
  }

  private ByteBuffer readFile() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(directory.resolve("records")))
        .order(ByteOrder.nativeOrder());
  }

  private List<Long> listValidOids() throws IOException {
    ByteBuffer file = readFile();
    int logOffset = (24 + (int) file.getLong(2 * Long.BYTES)) * Long.BYTES;
    List<Long> oids = new ArrayList<>();
    for (int offset = 24 * Long.BYTES; offset < logOffset; offset += Long.BYTES) {
      long position = file.getLong(offset);
      if (position >= file.getLong(4 * Long.BYTES)) {
        oids.add(file.duplicate().getLong(logOffset + (int) position));
      }
    }
    return oids;
  }
}
