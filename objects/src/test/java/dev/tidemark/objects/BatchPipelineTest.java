package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchPipelineTest {
  @Test
  void closesAfterAThreadHasFailedToStart() {
    OutOfMemoryError failure = new OutOfMemoryError("unable to create native thread");
    try (BatchPipeline pipeline =
        new BatchPipeline(
            2,
            _ -> {
              throw failure;
            })) {
      assertThatThrownBy(() -> pipeline.startBatch(() -> {})).isSameAs(failure);
    }
  }
}
