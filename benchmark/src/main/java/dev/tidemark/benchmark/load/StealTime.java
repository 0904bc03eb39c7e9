package dev.tidemark.benchmark.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The time for which a hypervisor has withheld this machine's CPUs, summed over all of them. */
final class StealTime {
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final int STEAL_COLUMN = 8;
  private static final long NANOS_PER_TICK = TimeUnit.MILLISECONDS.toNanos(10);

  private StealTime() {}

  /** Returns the steal time since boot, or 0 on a system other than Linux. */
  static long readNanos() {
    if (!Files.exists(STATISTICS_FILE)) {
      return 0;
    }
    try (BufferedReader reader = Files.newBufferedReader(STATISTICS_FILE)) {
      return parseNanos(reader.readLine());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static long parseNanos(String totalsLine) {
    return Long.parseLong(List.of(totalsLine.split(" +", -1)).get(STEAL_COLUMN)) * NANOS_PER_TICK;
  }
}
