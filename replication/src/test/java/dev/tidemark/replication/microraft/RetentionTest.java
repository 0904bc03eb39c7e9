package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.HostTime;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each entry fills one segment, and the checkpoint is at the last entry. */
class RetentionTest {
  private static final int RETAINED_SEGMENTS = 16;
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final long RETAINED_BYTES = (long) RETAINED_SEGMENTS * SEGMENT_BYTES;
  private static final Path DIRECTORY = Path.of("/log");

  private final MemoryDisk disk = new MemoryDisk(1);
  private DurableLog log;
  private Retention retention;

  @BeforeEach
  void openLog() throws IOException {
    LogSettings settings =
        new LogSettings(
            DIRECTORY,
            UUID.randomUUID(),
            0,
            List.of(new Member(0, "client:1", "peer:1", true)),
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            RETAINED_BYTES,
            true,
            null);
    log =
        new DurableLog(
            settings,
            new LogEnvironment(
                disk,
                new MemoryDisk(2),
                () -> Path.of("/"),
                Runnable::run,
                new Random(1),
                () -> 0,
                () -> new HostTime(0, 0)),
            new DurableLog.Listener() {});
    log.recover(LogPosition.START);
    retention = new Retention(log, RETAINED_BYTES, 0);
    appendEntries(40);
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void keepsFullAmountOnlyForLaggingMember() throws IOException {
    assertThat(purgeAndCount(0)).isBetween(16L, 19L);
    assertThat(purgeAndCount(Long.MAX_VALUE)).isBetween(2L, 5L);
  }

  @Test
  void followerKeepsWhatAnotherVoterLacks() throws IOException {
    retention.purgeEntries(log.getDurableIndex(), Long.MAX_VALUE);
    assertThat(log.getDurableIndex() - log.getBaseIndex()).isBetween(16L, 19L);
  }

  @Test
  void keepsNoMoreThanStaysFreeAndYieldsToOtherFiles() throws IOException {
    retention = new Retention(log, LogSettings.DEFAULT_RETAINED_BYTES, 0);
    disk.setCapacityBytes(100 * SEGMENT_BYTES);
    assertThat(purgeAndCount(0)).isEqualTo(40);
    for (int count = 0; count < 100; count++) {
      appendEntries(1);
      purgeAndCount(0);
      log.maintainSpareFiles();
    }
    assertThat(purgeAndCount(0)).isBetween(48L, 53L);

    disk.replaceFile(DIRECTORY.resolveSibling("store"), new byte[40 * SEGMENT_BYTES]);
    assertThat(purgeAndCount(0)).isBetween(28L, 33L);
    for (int count = 0; count < 20; count++) {
      log.maintainSpareFiles();
    }
    assertThat(log.getUsableBytes()).isGreaterThan(14L * SEGMENT_BYTES);
  }

  /** Bug 543. */
  @Test
  void laggingMemberLeavesTheProtectedSpaceFree() throws IOException {
    long protectedFreeBytes = 120L * SEGMENT_BYTES;
    retention = new Retention(log, LogSettings.DEFAULT_RETAINED_BYTES, protectedFreeBytes);
    disk.setCapacityBytes(200 * SEGMENT_BYTES);
    for (int count = 0; count < 150; count++) {
      appendEntries(1);
      purgeAndCount(0);
      log.maintainSpareFiles();
    }

    assertThat(log.getUsableBytes()).isGreaterThan(protectedFreeBytes);
  }

  /** Bug 886. */
  @Test
  void heldEntriesAndSurplusFilesCountAsReleasable() throws IOException {
    Runnable release = retention.holdFrom(2);
    purgeAndCount(0);
    assertThat(retention.getReleasableBytes()).isBetween(34L * SEGMENT_BYTES, 38L * SEGMENT_BYTES);

    release.run();
    purgeAndCount(Long.MAX_VALUE);
    assertThat(retention.getReleasableBytes()).isBetween(32L * SEGMENT_BYTES, 38L * SEGMENT_BYTES);

    disk.setCapacityBytes(log.getSizeBytes());
    for (int count = 0; count < 100; count++) {
      log.maintainSpareFiles();
    }
    purgeAndCount(Long.MAX_VALUE);
    assertThat(retention.getReleasableBytes() + log.getUsableBytes())
        .isBetween(30L * SEGMENT_BYTES, 38L * SEGMENT_BYTES);
  }

  @Test
  void keepsHeldEntriesUntilRelease() throws IOException {
    Runnable release = retention.holdFrom(2);
    assertThat(purgeAndCount(0)).isEqualTo(40);
    appendEntries(10);
    assertThat(purgeAndCount(Long.MAX_VALUE)).isEqualTo(50);
    release.run();
    assertThat(purgeAndCount(0)).isBetween(16L, 19L);
  }

  private long purgeAndCount(long replicatedIndex) throws IOException {
    log.recordUnanimousIndex(Math.min(replicatedIndex, log.getDurableIndex()));
    retention.purgeEntries(log.getDurableIndex(), replicatedIndex);
    return log.getDurableIndex() - log.getBaseIndex();
  }

  private void appendEntries(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      long index = log.getDurableIndex() + 1;
      log.commitThrough(index - 1);
      log.appendEntry(new Entry(index, 1, Entry.Kind.COMMAND, new byte[50 << 10]));
      log.awaitDurable();
    }
  }
}
