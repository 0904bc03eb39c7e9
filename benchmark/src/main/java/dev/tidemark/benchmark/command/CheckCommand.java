package dev.tidemark.benchmark.command;

import dev.tidemark.benchmark.command.Benchmark.PartResult;
import dev.tidemark.benchmark.load.Measurement;
import dev.tidemark.benchmark.load.Verification;
import dev.tidemark.benchmark.report.BenchmarkReport;
import dev.tidemark.benchmark.setup.Options;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.testkit.checker.CheckResult;
import dev.tidemark.testkit.checker.HistoryChecker;
import dev.tidemark.testkit.checker.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tidemark bench check} and {@code tidemark torture check}. */
@Command(
    name = "check",
    description = "Merge the records of several processes and check them. Needs no server.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIRECTORY",
      description = "The record directories of all clients and of the read-back.")
  private List<Path> directories;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<Measurement> measurements = mergeResults();
    CheckResult check = HistoryChecker.check(HistoryFile.openAll(directories), Verification.LEASE);
    BenchmarkReport report = BenchmarkReport.of(measurements, check);
    Options.require(
        report.hasViolation() || check.finalReadCount() > 0,
        "The directories hold no read-back, so lost commits cannot be ruled out; run read-back first");
    output.printResult(report, report::formatText);
    return Options.getExitCode(report.hasViolation());
  }

  private List<Measurement> mergeResults() throws IOException {
    List<PartResult> parts = new ArrayList<>();
    for (Path directory : directories) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(each -> each.endsWith(PartResult.FILE_NAME)).toList()) {
          PartResult part = Json.decode(Files.readAllBytes(file), PartResult.class);
          Options.require(
              part.formatVersion() == PartResult.FORMAT_VERSION,
              file + " is not a result of format version " + PartResult.FORMAT_VERSION);
          if (!part.measurements().isEmpty()) {
            parts.add(part);
          }
        }
      }
    }
    if (parts.isEmpty()) {
      return List.of();
    }
    PartResult first = parts.getFirst();
    List<Integer> indexes = parts.stream().map(PartResult::partIndex).sorted().toList();
    Options.require(
        indexes.equals(IntStream.range(0, first.partCount()).boxed().toList()),
        "Expected each of " + first.partCount() + " parts once, but found the parts " + indexes);
    Options.require(
        parts.stream().map(CheckCommand::getScales).distinct().count() == 1,
        "The parts ran different scales");
    return IntStream.range(0, first.measurements().size())
        .mapToObj(
            step ->
                parts.stream()
                    .map(part -> part.measurements().get(step))
                    .reduce(Measurement::merge)
                    .orElseThrow())
        .toList();
  }

  private static List<Double> getScales(PartResult part) {
    return part.measurements().stream().map(Measurement::scale).toList();
  }
}
