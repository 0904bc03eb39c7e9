package dev.tidemark.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.base.HeapShare;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.server.popularity.SuccessorTable;
import dev.tidemark.server.state.ChangeTail;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Each structure must fit the minimum heap while all other budgets are full. */
class HeapTotalTest {
  private static final long HEAP_BYTES = 256 << 20;

  @Test
  void defaultChangeTailFits() {
    int capacityBytes =
        ChangeTail.computeCapacity(ServerSettings.DEFAULTS.changeTailBytes(), HEAP_BYTES);

    assertFits(
        HeapShare.CHANGE_TAIL, measureAllocatedBytes(() -> new ChangeTail(0, capacityBytes)));
  }

  @Test
  void fullSuccessorTableFitsAndDistinguishesTheHighestOid() {
    SuccessorTable table = new SuccessorTable(HEAP_BYTES);
    long[] reads = {0, 1 | ReadReport.MISS_FLAG};
    long tableBytes =
        measureAllocatedBytes(
            () -> {
              for (long oid = 0; oid < 1 << 23; oid += 256) {
                reads[0] = oid;
                table.recordReads(reads);
              }
            });
    long highestOid = (1L << 40) - 1;
    for (int count = 0; count < 3; count++) {
      table.recordReads(new long[] {highestOid, 7 | ReadReport.MISS_FLAG});
    }

    assertFits(HeapShare.SUCCESSORS, tableBytes);
    assertThat(table.findSuccessor(highestOid)).isEqualTo(7);
    assertThat(table.findSuccessor(highestOid >> 1)).isEqualTo(SuccessorTable.NONE);
  }

  private static void assertFits(HeapShare share, long usedBytes) {
    long otherBytes =
        Arrays.stream(HeapShare.values())
            .filter(other -> other != share)
            .mapToLong(other -> other.getBytes(HEAP_BYTES))
            .sum();
    assertThat(usedBytes + otherBytes)
        .as("bytes of %s and the other budgets", share)
        .isLessThanOrEqualTo(HEAP_BYTES);
  }

  private static long measureAllocatedBytes(Runnable task) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    task.run();
    return threads.getCurrentThreadAllocatedBytes() - initialBytes;
  }
}
