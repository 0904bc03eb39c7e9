package dev.tidemark.benchmark.micro;

import dev.tidemark.base.io.DurableFiles;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Runs commits, eight loads per commit and a sync every 5 s against a store that keeps 20 s of
 * history. A probe on the same file system syncs 32 KB each millisecond, as a replicated log does.
 * The figures cover the last third of the run, when compaction has reached its steady state.
 */
final class StoreLoad {
  private static final long HISTORY_MICROS = 20_000_000;
  private static final int LOADS_PER_COMMIT = 8;
  private static final int READER_COUNT = 8;
  private static final int PROBE_FILE_BYTES = 64 << 20;

  private interface Step {
    /** Returns the duration of the part to be measured, in nanoseconds. */
    long run() throws IOException;
  }

  private final ObjectStore store;
  private final Supplier<StoreWorkload> workloads;
  private final LongAdder payloadBytes = new LongAdder();
  private final LongAdder residentCount = new LongAdder();
  private final LongAdder probeBytes = new LongAdder();
  private final long endNanos;
  private final long measurementNanos;
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());

  StoreLoad(ObjectStore store, Supplier<StoreWorkload> workloads, Duration duration) {
    this.store = store;
    this.workloads = workloads;
    endNanos = System.nanoTime() + duration.toNanos();
    measurementNanos = endNanos - duration.toNanos() / 3;
  }

  void runLoad(int commitsPerSecond, Path probeFile) throws IOException {
    Map<String, List<CompletableFuture<Histogram>>> results = new LinkedHashMap<>();
    results.put("apply", List.of(startLoop(commitsPerSecond, createWriter())));
    double readerRate = (double) commitsPerSecond * LOADS_PER_COMMIT / READER_COUNT;
    results.put(
        "load",
        Stream.generate(() -> startLoop(readerRate, createReader())).limit(READER_COUNT).toList());
    results.put("sync", List.of(startLoop(0.2, () -> measureNanos(store::sync))));
    try (FileChannel probe =
        FileChannel.open(
            probeFile,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      results.put("log fsync", List.of(startLoop(1000, createProbe(probe))));
      sleepUntil(measurementNanos);
      reportResources();
      results.forEach(this::reportLatencies);
    }
    System.out.printf("  resident loads %d%n", residentCount.sum());
  }

  private void reportResources() throws IOException {
    payloadBytes.reset();
    residentCount.reset();
    double cpuSeconds = ProcessCounters.getCpuSeconds();
    long writtenBytes = ProcessCounters.readCounter("io", "wchar");
    long peakBytes = 0;
    while (System.nanoTime() < endNanos) {
      peakBytes = Math.max(peakBytes, store.getSizeBytes());
      sleepUntil(Math.min(endNanos, System.nanoTime() + 200_000_000));
    }
    double seconds = (endNanos - measurementNanos) / 1e9;
    writtenBytes = ProcessCounters.readCounter("io", "wchar") - writtenBytes - probeBytes.sum();
    System.out.printf(
        "  %.0f MB/s, write amplification %.2f, %.2f cores, peak size %.2f GB, history %.2f GB%n",
        payloadBytes.sum() / seconds / 1e6,
        (double) writtenBytes / payloadBytes.sum(),
        (ProcessCounters.getCpuSeconds() - cpuSeconds) / seconds,
        peakBytes / 1e9,
        store.getHistoryBytes() / 1e9);
  }

  private void reportLatencies(String name, List<CompletableFuture<Histogram>> loops) {
    Histogram total = new Histogram(2);
    loops.forEach(loop -> total.add(loop.join()));
    System.out.printf(
        "  %-9s %9.1f/s  p50 %.1f  p99 %.1f  p99.9 %.1f  max %.0f us%n",
        name,
        total.getTotalCount() * 1e9 / (endNanos - measurementNanos),
        total.getValueAtPercentile(50) / 1e3,
        total.getValueAtPercentile(99) / 1e3,
        total.getValueAtPercentile(99.9) / 1e3,
        total.getMaxValue() / 1e3);
  }

  private Step createWriter() {
    StoreWorkload workload = workloads.get();
    long tidOffset = store.getLastTid() - System.nanoTime() / 1000;
    return () -> {
      long tid = Math.max(store.getLastTid() + 1, tidOffset + System.nanoTime() / 1000);
      List<WholeVersion> writes = new ArrayList<>();
      for (long oid : workload.sampleCommitOids()) {
        writes.add(workload.createWrite(oid, tid));
        payloadBytes.add(Objects.requireNonNull(writes.getLast().envelope()).length);
      }
      store.setHorizon(tid - HISTORY_MICROS);
      return measureNanos(() -> store.apply(tid, writes));
    };
  }

  private Step createReader() {
    StoreWorkload workload = workloads.get();
    return () -> {
      long oid = workload.sampleSkewedOid();
      return measureNanos(
          () ->
              residentCount.add(
                  StoreWorkload.loadAndCheck(store, oid, store.getLastTid()) ? 1 : 0));
    };
  }

  private Step createProbe(FileChannel channel) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(32 << 10);
    for (long offset = 0; offset < PROBE_FILE_BYTES; offset += block.capacity()) {
      DurableFiles.writeFully(channel, block.clear(), offset);
    }
    channel.force(true);
    AtomicLong position = new AtomicLong();
    return () -> {
      long startNanos = System.nanoTime();
      DurableFiles.writeFully(
          channel, block.clear(), position.getAndAdd(block.capacity()) % PROBE_FILE_BYTES);
      channel.force(false);
      probeBytes.add(startNanos >= measurementNanos ? block.capacity() : 0);
      return System.nanoTime() - startNanos;
    };
  }

  /** Repeats {@code step} at up to {@code ratePerSecond}, in bursts of a millisecond's worth. */
  private CompletableFuture<Histogram> startLoop(double ratePerSecond, Step step) {
    return CompletableFuture.supplyAsync(
        () -> {
          Histogram histogram = new Histogram(2);
          long startNanos = System.nanoTime();
          for (long count = 1; System.nanoTime() < endNanos; count++) {
            long dueMillis = (long) (count * 1000 / ratePerSecond);
            sleepUntil(Math.min(endNanos, startNanos + dueMillis * 1_000_000));
            try {
              long nowNanos = System.nanoTime();
              long durationNanos = nowNanos < endNanos ? step.run() : 0;
              if (nowNanos >= measurementNanos && nowNanos < endNanos) {
                histogram.recordValue(durationNanos);
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
          return histogram;
        },
        executor);
  }

  static long measureNanos(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return System.nanoTime() - startNanos;
  }

  private static void sleepUntil(long deadlineNanos) {
    while (System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
