package dev.tidemark.benchmark.scenario;

import dev.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures the memory of all servers together. */
final class ServerMemory {
  /** {@link #measureBytes} needs this JVM option on the servers. */
  static final String TRACKING_OPTION = "-XX:NativeMemoryTracking=summary";

  private static final Pattern LIVE_HEAP = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");
  private static final Pattern DIRECT_BUFFERS =
      Pattern.compile("Other \\(reserved=\\d+, committed=(\\d+)");

  private static final Pattern RESIDENT_KIB = Pattern.compile("Rss(?:Anon|Shmem):\\s+(\\d+) kB");

  private ServerMemory() {}

  /** Returns the resident memory of the running servers, without mapped files. */
  static long readResidentBytes(LocalCluster cluster) throws IOException {
    long totalBytes = 0;
    for (int index : cluster.getServerIndexes()) {
      Optional<ProcessHandle> process = cluster.getProcess(index);
      if (process.isPresent()) {
        String status =
            Files.readString(Path.of("/proc", Long.toString(process.get().pid()), "status"));
        totalBytes +=
            RESIDENT_KIB
                .matcher(status)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)) << 10)
                .sum();
      }
    }
    return totalBytes;
  }

  /** Returns the live heap and direct buffers, from {@code jcmd}. It forces a full GC. */
  static long measureBytes(LocalCluster cluster) throws IOException {
    long totalBytes = 0;
    for (int index : cluster.getServerIndexes()) {
      String pid = Long.toString(cluster.getProcess(index).orElseThrow().pid());
      totalBytes += runJcmd(LIVE_HEAP, pid, "GC.class_histogram");
      totalBytes += runJcmd(DIRECT_BUFFERS, pid, "VM.native_memory", "scale=1");
    }
    return totalBytes;
  }

  private static long runJcmd(Pattern figure, String... arguments) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    List<String> command = Stream.concat(Stream.of(jcmd), Stream.of(arguments)).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Matcher matcher = figure.matcher(output);
    if (!matcher.find()) {
      throw new IOException(command + " printed no figure: " + output.lines().limit(5).toList());
    }
    return Long.parseLong(matcher.group(1));
  }
}
