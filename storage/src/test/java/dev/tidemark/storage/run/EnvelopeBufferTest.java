package dev.tidemark.storage.run;

import static dev.tidemark.storage.run.RunMapFixture.createKey;
import static dev.tidemark.storage.run.RunMapFixture.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.io.Disk;
import dev.tidemark.tree.KeyOperations.Operation;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EnvelopeBufferTest {
  private static final int HEAP_BYTES = 1000;

  @TempDir private Path directory;

  /** With {@code mergesLate}, merges start after their commit's file is closed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesBeyondTheHeapLimitWaitInAFileWithTheSameResult(boolean mergesLate) {
    Queue<Runnable> lateTasks = new ArrayDeque<>();
    RunMapFixture unlimited = new RunMapFixture(512, 0, Runnable::run);
    RunMapFixture limited = new RunMapFixture(512, 0, mergesLate ? lateTasks::add : Runnable::run);
    limited.overflow = new EnvelopeBuffer.Overflow(Disk.SYSTEM, directory, HEAP_BYTES);

    for (int commit = 0; commit < 500; commit++) {
      int member = commit;
      List<Operation> operations =
          IntStream.range(0, commit % 100 == 99 ? 2000 : 20)
              .mapToObj(word -> createPut(createKey(word, member), new byte[0]))
              .toList();
      assertThat(limited.update(operations)).isEqualTo(unlimited.update(operations));
      while (!lateTasks.isEmpty()) {
        lateTasks.remove().run();
      }
    }

    assertThat(unlimited.maxUnreservedBytes).isGreaterThan(5 * HEAP_BYTES);
    assertThat(limited.maxUnreservedBytes).isLessThanOrEqualTo(HEAP_BYTES);
    assertThat(directory).isEmptyDirectory();
  }
}
