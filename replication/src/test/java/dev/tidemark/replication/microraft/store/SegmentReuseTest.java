package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogPosition;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentReuseTest {
  private static final int SEGMENT_COUNT = 20;

  /** The current segment, its predecessor and two spare files, plus a margin of two. */
  private static final int MAX_FILE_COUNT = 6;

  private SimulatedLog member;

  @BeforeEach
  void createLog() throws IOException {
    member = new SimulatedLog(1, 1, 64 << 10);
  }

  @Test
  void reusesPurgedFilesWithoutRestarts() throws IOException {
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      // A truncation begins a segment, as a restart does.
      member.log.truncateFrom(commitAndPurgeEntry().index() + 1);
    }
    assertThat(countSegmentFiles()).isLessThanOrEqualTo(MAX_FILE_COUNT);
  }

  @Test
  void reusesPurgedFilesAcrossRestarts() throws IOException {
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      member.recoverLog(commitAndPurgeEntry());
    }
    assertThat(countSegmentFiles())
        .as("segment files after repeated restarts")
        .isLessThanOrEqualTo(MAX_FILE_COUNT);
  }

  /** As in a crash loop, in which no process lives until its first checkpoint. */
  @Test
  void restartsWithoutAPurgeDoNotFillTheDisk() throws IOException {
    int segmentBytes = 1 << 20;
    member = new SimulatedLog(1, 1, segmentBytes);
    member.disk.setCapacityBytes(8L * segmentBytes);
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      member.commitCommand(100);
      member.recoverLog(LogPosition.START);
      member.log.maintainSpareFiles();
    }
    member.checkCommands(CommitPoint.FOUNDING_INDEX + 1);
    assertThat(member.log.getUsableBytes()).isGreaterThan(segmentBytes / 2);
  }

  @Test
  void startKeepsPurgedSegmentsThatAnOlderCheckpointNeeds() throws IOException {
    for (int i = 0; i < 3; i++) {
      member.commitCommand(100);
      member.log.truncateFrom(member.log.getDurableIndex() + 1);
    }
    long lastIndex = commitAndPurgeEntry().index();
    assertThat(member.log.getBaseIndex()).isGreaterThan(CommitPoint.FOUNDING_INDEX);

    assertThat(member.recoverLog(LogPosition.START)).isEqualTo(lastIndex);
    assertThat(member.log.getBaseIndex()).isEqualTo(CommitPoint.FOUNDING_INDEX);
  }

  /**
   * Commits one entry, purges through it with a {@code retainedBytes} of 0, and returns its
   * position.
   */
  private LogPosition commitAndPurgeEntry() throws IOException {
    member.commitCommand(100);
    long checkpointIndex = member.log.getDurableIndex();
    member.log.purgeThrough(checkpointIndex, 0);
    member.log.maintainSpareFiles();
    return new LogPosition(1, checkpointIndex);
  }

  private long countSegmentFiles() throws IOException {
    return member.disk.listDirectory(SimulatedLog.DIRECTORY).stream()
        .filter(path -> path.getFileName().toString().startsWith("segment-"))
        .count();
  }
}
