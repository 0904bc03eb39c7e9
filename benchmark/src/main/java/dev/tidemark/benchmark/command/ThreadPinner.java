package dev.tidemark.benchmark.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives each busy event loop, carrier thread and dispatcher of this process and its servers a CPU
 * of its own, on Linux. Their other threads share the remaining CPUs. On one machine, the scheduler
 * otherwise queues these threads behind each other while CPUs are idle (journal/scheduling.md).
 */
final class ThreadPinner implements AutoCloseable {
  /** Linux truncates a thread's name to 15 bytes. */
  private static final Pattern PINNED_NAME =
      Pattern.compile("tidemark-client|tidemark-io|ForkJoinPool-1-|dispatcher");

  private static final long MIN_PINNED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MASK_BYTES = 128;
  private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

  private final BitSet allowedCpus = getAffinity();
  private final Map<Integer, Integer> cpusByThreadId = new HashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("thread-pinner").daemon().factory());

  /** Repeats every second, because a new thread inherits the affinity of its creator. */
  void start() {
    var _ = executor.scheduleWithFixedDelay(() -> pinThreads(true), 0, 1, TimeUnit.SECONDS);
  }

  private void pinThreads(boolean enabled) {
    Map<Integer, Boolean> eligibilityByThreadId = new HashMap<>();
    for (Path thread : listThreads()) {
      eligibilityByThreadId.put(
          Integer.valueOf(thread.getFileName().toString()), enabled && isEligible(thread));
    }
    cpusByThreadId.keySet().removeIf(id -> !eligibilityByThreadId.getOrDefault(id, false));
    BitSet sharedCpus = (BitSet) allowedCpus.clone();
    cpusByThreadId.values().forEach(sharedCpus::clear);
    int minSharedCount = Math.ceilDiv(allowedCpus.cardinality(), 6);
    eligibilityByThreadId.forEach(
        (id, eligible) -> {
          if (eligible
              && !cpusByThreadId.containsKey(id)
              && sharedCpus.cardinality() > minSharedCount) {
            int cpu = sharedCpus.nextSetBit(0);
            cpusByThreadId.put(id, cpu);
            sharedCpus.clear(cpu);
          }
        });
    for (int id : eligibilityByThreadId.keySet()) {
      Integer ownCpu = cpusByThreadId.get(id);
      BitSet cpus = ownCpu == null ? sharedCpus : new BitSet();
      if (ownCpu != null) {
        cpus.set(ownCpu);
      }
      callAffinityFunction(SET_AFFINITY, id, cpus);
    }
  }

  private static List<Path> listThreads() {
    List<Path> threads = new ArrayList<>();
    ProcessHandle self = ProcessHandle.current();
    for (ProcessHandle process : Stream.concat(Stream.of(self), self.descendants()).toList()) {
      try (Stream<Path> tasks = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
        tasks.forEach(threads::add);
      } catch (IOException | UncheckedIOException _) {
        // The process has ended.
      }
    }
    return threads;
  }

  private static boolean isEligible(Path thread) {
    try {
      return PINNED_NAME.matcher(Files.readString(thread.resolve("comm"))).lookingAt()
          && Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
              >= MIN_PINNED_CPU_NANOS;
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }

  private static BitSet getAffinity() {
    return callAffinityFunction(GET_AFFINITY, 0, new BitSet());
  }

  /** Returns the mask after the call. The only expected error is that the thread has ended. */
  private static BitSet callAffinityFunction(MethodHandle function, int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      mask.copyFrom(MemorySegment.ofArray(cpus.toLongArray()));
      function.invokeExact(threadId, (long) MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
    } catch (Throwable e) {
      throw new LinkageError("Cannot access the affinity of thread " + threadId, e);
    }
  }

  private static MethodHandle findFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.ofVoid(
            ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS));
  }

  /** Returns all CPUs to all threads. */
  @Override
  public void close() {
    executor.close();
    pinThreads(false);
  }
}
