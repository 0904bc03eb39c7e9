package dev.tidemark.server.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Divides the memory that a server withholds from the page cache into its uses. Thread-safe. */
final class MemoryMetrics implements MeterBinder {
  private final Map<String, LongSupplier> bytesByUse;

  MemoryMetrics(LongSupplier indexBytes) {
    bytesByUse =
        Map.of(
            "heap",
            () -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getCommitted(),
            "jvm",
            MemoryMetrics::getJvmBytes,
            "index",
            indexBytes);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("tidemark.resident.memory.bytes", MemoryMetrics::readResidentBytes)
        .description("The resident memory of this process, without the page cache")
        .register(registry);
    bytesByUse.forEach((use, bytes) -> createGauge(use, bytes::getAsLong).register(registry));
    createGauge("other", this::computeOtherBytes).register(registry);
  }

  private static Gauge.Builder<?> createGauge(String use, Supplier<Number> bytes) {
    return Gauge.builder("tidemark.memory.bytes", bytes)
        .description("Memory by use. 'other' is the rest of the resident memory")
        .tag("use", use);
  }

  /** Classes, compiled code and direct buffers. */
  private static long getJvmBytes() {
    return ManagementFactory.getMemoryMXBean().getNonHeapMemoryUsage().getCommitted()
        + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
  }

  /** A committed heap that is not resident yet makes this too low. */
  private double computeOtherBytes() {
    long knownBytes = bytesByUse.values().stream().mapToLong(LongSupplier::getAsLong).sum();
    return Math.max(0, readResidentBytes() - knownBytes);
  }

  /** The heap of ZGC is shared memory. */
  private static double readResidentBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1).stream()
          .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
          .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return Double.NaN;
    }
  }
}
