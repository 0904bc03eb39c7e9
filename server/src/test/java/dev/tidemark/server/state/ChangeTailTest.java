package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeTailTest {
  @Test
  void returnsConsecutiveRecordsOrNothing() {
    SplittableRandom random = new SplittableRandom(1);
    ChangeTail tail = new ChangeTail(0, 256);
    int servedCount = 0;
    for (long tid = 2; tid < 20_000; tid += 2) {
      int oidCount = random.nextInt(50) == 0 ? 200 : 1 + random.nextInt(20);
      tail.append(
          tid, InvalidationRecords.encodeCommit(tid, LongStream.range(0, oidCount).toArray()));
      long afterTid = Math.max(0, tid - 1 - random.nextInt(30));
      Invalidations batch = tail.read(afterTid, 1 + random.nextInt(100));
      if (batch != null) {
        servedCount++;
        Set<Long> tids = new LinkedHashSet<>();
        InvalidationRecords.decode(batch.records(), (recordTid, _) -> tids.add(recordTid));
        assertThat(tids)
            .isNotEmpty()
            .containsExactlyElementsOf(
                LongStream.rangeClosed(afterTid + 1, batch.lastTid())
                    .filter(candidate -> candidate % 2 == 0)
                    .boxed()
                    .toList());
      }
    }
    assertThat(servedCount).isBetween(1000, 9000);
  }

  @Test
  void concurrentReaderGetsOnlyWholePublishedRecords() {
    long finalTid = 200_000;
    ChangeTail tail = new ChangeTail(0, 512);
    tail.append(1, InvalidationRecords.encodeCommit(1, new long[] {1}));
    CompletableFuture<Void> appender =
        CompletableFuture.runAsync(
            () -> {
              for (long tid = 2; tid <= finalTid; tid++) {
                tail.append(tid, InvalidationRecords.encodeCommit(tid, new long[] {tid}));
              }
            });
    do {
      long afterTid = Math.max(0, tail.getLastTid() - 5);
      Invalidations batch = tail.read(afterTid, 100);
      if (batch != null) {
        assertThat(batch.lastTid()).isLessThanOrEqualTo(tail.getLastTid());
        LongStream.Builder oids = LongStream.builder();
        InvalidationRecords.decode(batch.records(), (_, oid) -> oids.add(oid));
        assertThat(oids.build().toArray())
            .isEqualTo(LongStream.rangeClosed(afterTid + 1, batch.lastTid()).toArray());
      }
    } while (!appender.isDone());
    appender.join();
    assertThat(tail.read(finalTid - 5, 100).lastTid()).isEqualTo(finalTid);
  }
}
