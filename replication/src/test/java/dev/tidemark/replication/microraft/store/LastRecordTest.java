package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.MicroRaftLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sole voter must drop a torn last record, and refuse one that was damaged after its write. */
class LastRecordTest {
  private static final int SECTOR_BYTES = 512;
  private static final int SECTOR_COUNT = 10;
  private static final int PAYLOAD_BYTES = 4_900;
  private static final long LAST_INDEX = 3;

  /** The last record follows the segment's header and a record of two blocks. */
  private static final int RECORD_OFFSET = 3 * Blocks.BLOCK_BYTES;

  @TempDir Path directory;
  private final UUID databaseId = UUID.randomUUID();
  private final Map<Path, byte[]> intactFiles = new HashMap<>();
  private Path segment;

  @BeforeEach
  void writeLog() throws IOException {
    try (DurableLog log = openLog(true)) {
      log.recover(LogPosition.START);
      log.markVerified();
      for (long index = LAST_INDEX - 1; index <= LAST_INDEX; index++) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        new SplittableRandom(index).nextBytes(payload);
        log.appendEntry(new Entry(index, 1, Entry.Kind.COMMAND, payload));
        log.awaitDurable();
      }
    }
    for (Path file : listFiles()) {
      intactFiles.put(file, Files.readAllBytes(file));
    }
    segment = new SegmentFiles(directory, Blocks.BLOCK_BYTES).getList().segments().getLast().path();
  }

  @AfterEach
  void clearMarker() throws IOException {
    Files.deleteIfExists(
        MicroRaftLog.getDefaultMarkerDirectory().resolve(databaseId + "-0.marker"));
  }

  /** The offsets are in the checksum, the length, the tag, and the first to the last sector. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 7, 8, 20, 503, 512, 4096, 4940})
  void refusesFlippedBitAfterReboot(int offset) throws IOException {
    clearMarker();
    byte[] content = intactFiles.get(segment).clone();
    content[RECORD_OFFSET + offset] ^= 1;

    assertThatThrownBy(() -> recoverWith(content)).hasMessageContaining("tidemark member recover");
  }

  @Test
  void refusesFlippedBitsInBothDataAndStamp() throws IOException {
    clearMarker();
    byte[] content = intactFiles.get(segment).clone();
    content[RECORD_OFFSET + 100] ^= 1;
    content[RECORD_OFFSET + SECTOR_BYTES - 1] ^= (byte) 0xff;

    assertThatThrownBy(() -> recoverWith(content)).hasMessageContaining("missing or damaged");
  }

  @Test
  void refusesLostSectorThatTheMarkerHasCounted() {
    byte[] content = intactFiles.get(segment).clone();
    System.arraycopy(new byte[SECTOR_BYTES], 0, content, RECORD_OFFSET, SECTOR_BYTES);

    assertThatThrownBy(() -> recoverWith(content)).hasMessageContaining("missing or damaged");
  }

  @Test
  void acceptsSnapshotFromBeforeTheLastWrite() throws IOException {
    byte[] content = intactFiles.get(segment).clone();
    Arrays.fill(content, RECORD_OFFSET, content.length, (byte) 0);

    assertThat(recoverWith(content)).isEqualTo(LAST_INDEX - 1);
  }

  /** A disk may write the sectors in any order. A reused file has other data where it did not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTornWrite(boolean reusedFile) throws IOException {
    clearMarker();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 3 * SECTOR_COUNT; round++) {
      byte[] content = intactFiles.get(segment).clone();
      for (int sector = 0; sector < SECTOR_COUNT; sector++) {
        if (sector == round % SECTOR_COUNT || (round >= SECTOR_COUNT && random.nextBoolean())) {
          byte[] previous = new byte[SECTOR_BYTES];
          if (reusedFile) {
            random.nextBytes(previous);
          }
          int offset = RECORD_OFFSET + sector * SECTOR_BYTES;
          System.arraycopy(previous, 0, content, offset, SECTOR_BYTES);
        }
      }

      assertThat(recoverWith(content)).isEqualTo(LAST_INDEX - 1);
    }
    assertThat(recoverWith(intactFiles.get(segment))).isEqualTo(LAST_INDEX);
  }

  /** Returns the last index of the original log with {@code content} as its segment. */
  private long recoverWith(byte[] content) throws IOException {
    for (Path file : listFiles()) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : intactFiles.entrySet()) {
      Files.write(file.getKey(), file.getKey().equals(segment) ? content : file.getValue());
    }
    try (DurableLog log = openLog(false)) {
      log.recover(LogPosition.START);
      return log.getDurableIndex();
    }
  }

  private DurableLog openLog(boolean bootstrap) throws IOException {
    LogSettings settings =
        new LogSettings(
            directory,
            databaseId,
            0,
            List.of(new Member(0, "client:1", "peer:1", true)),
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            0,
            bootstrap,
            null);
    return new DurableLog(
        settings, MicroRaftLog.getDefaultMarkerDirectory(), new DurableLog.Listener() {});
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
