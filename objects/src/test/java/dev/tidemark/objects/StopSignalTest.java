package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import java.time.Duration;
import org.junit.jupiter.api.Test;

@StartsProcesses
class StopSignalTest {
  @Test
  void waitTimesOutWhileTheHeapIsFull() throws Exception {
    assertThat(FullHeap.runApplication(Application.class)).contains("Stopped: false");
  }

  static final class Application {
    private Application() {}

    static void main() throws InterruptedException {
      StopSignal signal = new StopSignal();
      Duration timeout = Duration.ofMillis(1);
      boolean isStopped = signal.awaitStop(timeout);
      FullHeap.fillHeap();
      isStopped |= signal.awaitStop(timeout);
      FullHeap.releaseHeap();
      System.out.println("Stopped: " + isStopped);
    }
  }
}
