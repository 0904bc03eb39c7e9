package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Invalidations;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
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
}
