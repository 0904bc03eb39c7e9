package dev.tidemark.testkit.checker;

import static dev.tidemark.testkit.checker.HistoryRecorder.SYNC_INTERVAL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.testkit.checker.HistoryEvent.Saved;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryRecorderTest {
  private static final int EVENT_COUNT = 1_000_000;

  @TempDir Path directory;

  @Test
  void unsyncedBytesOfEachFileStayBounded() throws IOException {
    Map<Path, Long> syncedBytesByPath = new ConcurrentHashMap<>();
    AtomicInteger syncCount = new AtomicInteger();
    HistoryRecorder.FileSyncer syncer =
        (path, _) -> {
          syncedBytesByPath.put(path, Files.size(path));
          syncCount.incrementAndGet();
        };
    try (HistoryRecorder recorder = new HistoryRecorder(directory, false, syncer)) {
      recordEvents(recorder);
    }

    long totalBytes = 0;
    try (Stream<Path> files = Files.list(directory)) {
      for (Path path : files.toList()) {
        totalBytes += Files.size(path);
        assertThat(Files.size(path) - syncedBytesByPath.getOrDefault(path, 0L))
            .as("unsynced bytes of %s", path.getFileName())
            .isLessThan(2L * SYNC_INTERVAL_BYTES);
      }
    }
    assertThat(syncedBytesByPath).hasSize(2);
    assertThat((long) syncCount.get()).isLessThanOrEqualTo(totalBytes / SYNC_INTERVAL_BYTES);
  }

  @Test
  void failedSyncIsThrownByClose() throws IOException {
    HistoryRecorder.FileSyncer syncer =
        (_, _) -> {
          throw new IOException("sync failed");
        };
    HistoryRecorder recorder = new HistoryRecorder(directory, false, syncer);
    recordEvents(recorder);

    assertThatThrownBy(recorder::close).hasMessageContaining("sync failed");
  }

  /** Records a fifth of the events in one history, and the others in a second. */
  private static void recordEvents(HistoryRecorder recorder) {
    List<Consumer<HistoryEvent>> histories =
        List.of(recorder.openHistory("quiet"), recorder.openHistory("busy"));
    for (int index = 0; index < EVENT_COUNT; index++) {
      histories.get(index % 5 == 0 ? 0 : 1).accept(new Saved(index, index, index));
    }
  }
}
