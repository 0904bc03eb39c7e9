package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.protocol.HeapShare;
import dev.tidemark.server.ServerSettings;
import dev.tidemark.testing.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ChangeTailMemoryTest {
  private static final long HEAP_BYTES = 256 << 20;

  @Test
  @ExpectedFailure(bug = 172, message = "bytes of the budgets and the change tail")
  void defaultTailFitsTheMinimumHeapBesideTheBudgets() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = new ChangeTail(0, ServerSettings.DEFAULTS.changeTailBytes());
    long tailBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
    long budgetBytes =
        Arrays.stream(HeapShare.values()).mapToLong(share -> share.getBytes(HEAP_BYTES)).sum();

    assertThat(budgetBytes + tailBytes)
        .as("bytes of the budgets and the change tail")
        .isLessThanOrEqualTo(HEAP_BYTES);
  }
}
