package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.testing.MemoryDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeLogPowerLossTest {
  private static final Path DIRECTORY = Path.of("/changes");
  private static final FileChangeLog.Sizes SIZES = new FileChangeLog.Sizes(40_000, 4, 1024);
  private static final CommitRecord RECORD = CommitRecord.EMPTY.withMetadata(new byte[3000]);

  @Test
  void logOpensWithEverySyncedRecordAfterAHaltAtAnyOperation() {
    for (int seed = 0; seed < 300; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      Random random = new Random(seed);
      long syncedTid = 0;
      long discardedTid = 0;
      for (int start = 0; start < 4; start++) {
        disk.haltAfter(random.nextInt(80));
        try {
          ChangeLog log = FileChangeLog.open(disk, DIRECTORY, 0, SIZES);
          while (true) {
            long tid = log.getLastTid() + 1;
            log.append(
                tid,
                new CommitId(0, 1, tid),
                InvalidationRecords.encodeCommit(tid, new long[] {tid}),
                RECORD);
            if (random.nextInt(15) == 0) {
              log.sync();
              syncedTid = tid;
              discardedTid = tid / 2;
              log.compact(discardedTid, 0);
            }
          }
        } catch (UncheckedIOException halt) {
          assertThat(halt).hasMessageContaining("halted");
        }
        if (random.nextBoolean()) {
          disk.killProcess();
        } else {
          disk.losePower();
        }
        try (ChangeLog log = FileChangeLog.open(disk, DIRECTORY, 0, SIZES)) {
          List<Long> tids = new ArrayList<>();
          assertThat(
                  log.visitCommits(discardedTid, Long.MAX_VALUE, commit -> tids.add(commit.tid())))
              .as("seed %s", seed)
              .isTrue();
          assertThat(log.getLastTid()).as("seed %s", seed).isGreaterThanOrEqualTo(syncedTid);
          assertThat(tids)
              .isEqualTo(
                  LongStream.rangeClosed(discardedTid + 1, log.getLastTid()).boxed().toList());
        }
      }
    }
  }
}
