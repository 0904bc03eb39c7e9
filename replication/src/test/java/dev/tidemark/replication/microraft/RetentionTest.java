package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.store.DurableLog;
import dev.tidemark.replication.microraft.store.Entry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each entry fills one segment, and the checkpoint is at the last entry. */
class RetentionTest {
  private static final int RETAINED_SEGMENTS = 16;
  private static final long RETAINED_BYTES = RETAINED_SEGMENTS * (64L << 10);

  @TempDir Path directory;
  private DurableLog log;
  private Retention retention;

  @BeforeEach
  void openLog() throws IOException {
    LogSettings settings =
        new LogSettings(
            directory,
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
            settings, MicroRaftLog.getDefaultMarkerDirectory(), new DurableLog.Listener() {});
    log.recover(LogPosition.START);
    retention = new Retention(log, RETAINED_BYTES);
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
  void keepsHeldEntriesUntilRelease() throws IOException {
    Runnable release = retention.holdFrom(2);
    assertThat(purgeAndCount(0)).isEqualTo(40);
    appendEntries(10);
    assertThat(purgeAndCount(Long.MAX_VALUE)).isEqualTo(50);
    release.run();
    assertThat(purgeAndCount(0)).isBetween(16L, 19L);
  }

  private long purgeAndCount(long replicatedIndex) throws IOException {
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
