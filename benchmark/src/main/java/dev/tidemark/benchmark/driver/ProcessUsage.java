package dev.tidemark.benchmark.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The CPU time that processes have used, and the bytes that they have moved from and to disks. */
public record ProcessUsage(long cpuNanos, long diskReadBytes, long diskWrittenBytes) {
  public static final ProcessUsage ZERO = new ProcessUsage(0, 0, 0);

  /** Returns the usage since the start of {@code process}. Only Linux counts disk bytes. */
  public static ProcessUsage read(ProcessHandle process) {
    long cpuNanos = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    try {
      List<String> lines = Files.readAllLines(Path.of("/proc/" + process.pid(), "io"));
      return new ProcessUsage(
          cpuNanos, findCounter(lines, "read_bytes: "), findCounter(lines, "write_bytes: "));
    } catch (IOException _) {
      return new ProcessUsage(cpuNanos, 0, 0); // Another system, or the process has exited.
    }
  }

  public ProcessUsage add(ProcessUsage other) {
    return new ProcessUsage(
        cpuNanos + other.cpuNanos,
        diskReadBytes + other.diskReadBytes,
        diskWrittenBytes + other.diskWrittenBytes);
  }

  /** Returns the growth since {@code earlier}, or 0 for a counter that a restart has reset. */
  public ProcessUsage subtract(ProcessUsage earlier) {
    return new ProcessUsage(
        Math.max(0, cpuNanos - earlier.cpuNanos),
        Math.max(0, diskReadBytes - earlier.diskReadBytes),
        Math.max(0, diskWrittenBytes - earlier.diskWrittenBytes));
  }

  /** Returns the number after {@code prefix} in the line that starts with it. */
  public static long findCounter(List<String> lines, String prefix) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }
}
