package dev.tidemark.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tidemark.storage.segment.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells Linux which threads of this process requests wait for. A woken thread often lands on a busy
 * CPU, where either it or the running thread then waits for a time slice of milliseconds
 * (journal/cpu-scheduling.md). No thread's share of the CPUs changes, so no privilege is needed.
 *
 * <p>It selects threads by name, because the JVM and the pools start theirs at any time.
 */
final class ThreadPriorities {
  private enum Kind {
    /** Has a short time slice, and so preempts other threads when it wakes, from Linux 6.12. */
    LATENCY,
    /** Preempts no thread when it wakes. */
    BATCH,
    DEFAULT
  }

  // Linux keeps 15 characters of a name.
  private static final List<String> LATENCY_PREFIXES =
      List.of("tidemark-commit", "tidemark-raft", "tidemark-log-wr", "tidemark-apply");
  private static final List<String> BATCH_PREFIXES =
      List.of(
          "tidemark-nodes",
          "tidemark-mainte",
          "tidemark-scrubb",
          "store-",
          "C1 ",
          "C2 ",
          "ZWorker",
          "Shenandoah GC");

  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SHORT_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;

  // The first version of struct sched_attr.
  private static final int ATTRIBUTE_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int RUNTIME_OFFSET = 24;

  /** glibc has wrappers for these two calls only from version 2.41. */
  private static final long SYS_SCHED_SETATTR =
      System.getProperty("os.arch").equals("amd64") ? 314 : 274;

  private static final long SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;

  private final Libc.CFunction systemCall = Libc.CFunction.findFunction("syscall", false);
  private Map<Integer, Kind> kindsByThreadId = Map.of();

  /** Starts a daemon thread that classifies the threads of this process for its whole life. */
  static void startScanning() {
    Thread.ofPlatform()
        .name("tidemark-priorities")
        .daemon()
        .start(
            () -> {
              ThreadPriorities priorities = new ThreadPriorities();
              while (true) {
                priorities.scanThreads();
                LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
              }
            });
  }

  void scanThreads() {
    Map<Integer, Kind> kinds = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        int threadId = Integer.parseInt(task.getFileName().toString());
        Kind kind = findKind(task);
        // A new thread inherits the attributes of its creator, and at first also its name.
        if (kind != kindsByThreadId.get(threadId)) {
          setKind(threadId, kind);
        }
        kinds.put(threadId, kind);
      }
    } catch (IOException | DirectoryIteratorException _) {
      // Without descriptors or /proc, the threads keep their attributes.
    }
    kindsByThreadId = kinds;
  }

  private static Kind findKind(Path task) {
    try {
      String name = Files.readString(task.resolve("comm"), StandardCharsets.ISO_8859_1);
      return LATENCY_PREFIXES.stream().anyMatch(name::startsWith)
          ? Kind.LATENCY
          : BATCH_PREFIXES.stream().anyMatch(name::startsWith) ? Kind.BATCH : Kind.DEFAULT;
    } catch (IOException _) {
      return Kind.DEFAULT; // The thread has ended.
    }
  }

  /** Keeps the nice value, and any policy that an operator has chosen for the process. */
  private void setKind(int threadId, Kind kind) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      long processId = ProcessHandle.current().pid();
      if (systemCall.call(SYS_SCHED_GETATTR, processId, attributes.address(), ATTRIBUTE_BYTES) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_INT, POLICY_OFFSET, kind == Kind.BATCH ? SCHED_BATCH : SCHED_OTHER);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, kind == Kind.LATENCY ? SHORT_SLICE_NANOS : 0);
        var _ = systemCall.call(SYS_SCHED_SETATTR, threadId, attributes.address());
      }
    }
  }
}
