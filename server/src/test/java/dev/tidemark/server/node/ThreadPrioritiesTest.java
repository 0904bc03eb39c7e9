package dev.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;

  /** The index of {@code policy} among the fields of {@code stat} that follow the thread's name. */
  private static final int POLICY_INDEX = 38;

  private final ThreadPriorities priorities = new ThreadPriorities();

  @Test
  void policyFollowsTheNameAndIsNotInherited() throws Exception {
    assumeThat(readOwnPolicy()).isEqualTo(SCHED_OTHER);

    assertThat(callOnThread("store-compactor", this::scanAndReadPolicy)).isEqualTo(SCHED_BATCH);
    int inheritedPolicy =
        callOnThread(
            "tidemark-nodes-1",
            () -> {
              priorities.scanThreads();
              return callOnThread("tidemark-load-1", this::scanAndReadPolicy);
            });
    assertThat(inheritedPolicy).isEqualTo(SCHED_OTHER);
    assertThat(readOwnPolicy()).isEqualTo(SCHED_OTHER);
  }

  private int scanAndReadPolicy() throws IOException {
    priorities.scanThreads();
    return readOwnPolicy();
  }

  private static int callOnThread(String name, Callable<Integer> task) throws Exception {
    FutureTask<Integer> result = new FutureTask<>(task);
    Thread.ofPlatform().name(name).start(result);
    return result.get();
  }

  private static int readOwnPolicy() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[POLICY_INDEX]);
  }
}
