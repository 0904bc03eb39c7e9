package dev.tidemark.benchmark.torture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.testkit.EmbeddedServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ProbeClientsTest {
  private static final long FAULT_MILLIS = 2_000;
  private static final double MIN_DELAY_MILLIS = FAULT_MILLIS * 0.75;

  @AutoClose private final EmbeddedServer server = EmbeddedServer.start();
  private final StringWriter output = new StringWriter();

  @Test
  void unreachableServerDelaysCommitsAndLoads() throws InterruptedException {
    runWithFault(active -> server.setReachable(!active));

    assertThat(getColumn("server")).containsOnly(server.getAddress());
    for (String name : List.of("commit_gap_ms", "longest_commit_ms", "longest_load_ms")) {
      assertThat(getMaximum(name)).as(name).isGreaterThan(MIN_DELAY_MILLIS);
    }
  }

  @Test
  void diskThatStaysFullDelaysOnlyCommits() throws InterruptedException {
    runWithFault(_ -> server.setDiskFull(true));

    assertThat(getMaximum("exception_count")).isPositive();
    assertThat(getMaximum("commit_gap_ms")).isGreaterThan(MIN_DELAY_MILLIS);
    assertThat(getMaximum("longest_commit_ms")).isGreaterThan(MIN_DELAY_MILLIS);
    assertThat(getMaximum("longest_load_ms")).isStrictlyBetween(0.0, MIN_DELAY_MILLIS);
  }

  @Test
  void rejectsClientCountOfZero() {
    assertThat(runProbes(0)).isEqualTo(2);
    assertThat(output.toString()).contains("--clients must be at least 1");
  }

  private void runWithFault(Consumer<Boolean> setFaultActive) throws InterruptedException {
    CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(() -> runProbes(2));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> output.toString().contains(server.getAddress()));
    setFaultActive.accept(true);
    Thread.sleep(FAULT_MILLIS);
    setFaultActive.accept(false);
    assertThat(exitCode.join()).as("%s", output).isZero();
  }

  private int runProbes(int clientCount) {
    PrintWriter writer = new PrintWriter(output);
    return new CommandLine(new ProbeClients())
        .setOut(writer)
        .setErr(writer)
        .execute("--servers=" + server.getAddress(), "--clients=" + clientCount, "--duration=4");
  }

  private List<String> getColumn(String name) {
    List<List<String>> rows =
        output.toString().lines().map(line -> List.of(line.split(","))).toList();
    int columnIndex = rows.getFirst().indexOf(name);
    return rows.stream().skip(1).map(row -> row.get(columnIndex)).toList();
  }

  private double getMaximum(String name) {
    return getColumn(name).stream().mapToDouble(Double::parseDouble).max().orElseThrow();
  }
}
