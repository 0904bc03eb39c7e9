package dev.tidemark.benchmark.micro;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What Linux and the JVM count for a process. */
final class ProcessCounters {
  private ProcessCounters() {}

  /** Returns the number after {@code key} in {@code /proc/self/fileName}. */
  static long readCounter(String fileName, String key) throws IOException {
    return readCounter(ProcessHandle.current().pid(), fileName, key);
  }

  /** Returns the number after {@code key} in {@code /proc/pid/fileName}. */
  static long readCounter(long pid, String fileName, String key) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), fileName)).stream()
        .filter(line -> line.startsWith(key + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }

  static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }

  static long getUptimeMillis() {
    return ManagementFactory.getRuntimeMXBean().getUptime();
  }
}
