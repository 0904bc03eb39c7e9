package dev.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.storage.ChangeLog.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class MemoryChangeLogTest extends ChangeLogContract {
  @Override
  ChangeLog openLog(Path logDirectory) {
    return new MemoryChangeLog(INITIAL_TID);
  }

  @Override
  ChangeLog openAfterCrash(Path scratchDirectory) {
    ((MemoryChangeLog) log).simulateCrash(100);
    return log;
  }

  @Override
  ChangeLog openExport(Path exportDirectory) {
    return ((MemoryChangeLog) log).createCopy();
  }

  @Test
  void coarseTiersCoverWatermarksWhoseFineBucketsAreDiscarded() throws IOException {
    appendCommits(50_000);
    log.compact(log.getLastTid(), 0);
    assertThat(log.getSummaryFloorTid()).isEqualTo(INITIAL_TID);
    long afterTid = INITIAL_TID + 1_000_000;
    Summary summary = log.readSummary(afterTid, log.getLastTid());
    assertThat(summary.lastTid()).isEqualTo(log.getLastTid());
    Set<Long> changedOids = getChangedOids(afterTid, log.getLastTid());
    Set<Long> oids = decodeSummary(summary);
    assertThat(oids.containsAll(changedOids)).isTrue();
    assertThat(oids.size()).isLessThan(changedOids.size() * 101 / 100);
  }
}
