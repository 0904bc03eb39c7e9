package dev.tidemark.benchmark.torture;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Injects faults at random. Each group of faults runs on its own thread, one fault at a time, so
 * faults of different groups overlap. The seed fixes each group's sequence, but not the timing.
 */
public final class FaultRunner {
  /** Injects one fault, and undoes it before it returns. */
  public interface Injection {
    void inject(Choices choices) throws IOException, InterruptedException;
  }

  public record Fault(String name, Injection injection) {}

  /**
   * What a run did.
   *
   * @param problems the failures that ended the run, such as a server that crashed by itself
   */
  public record Result(Map<String, Integer> faultCounts, List<String> problems) {}

  private final Consumer<String> log;
  private final Duration duration;
  private final long startNanos = System.nanoTime();
  private final Map<String, Integer> faultCounts = new ConcurrentHashMap<>();
  private final List<String> problems = new CopyOnWriteArrayList<>();

  private FaultRunner(Duration duration, Consumer<String> log) {
    this.duration = duration;
    this.log = log;
  }

  /** Starts faults for {@code duration}, and returns once the last one is undone. */
  public static Result run(
      List<List<Fault>> groups, long seed, Duration duration, Consumer<String> log)
      throws InterruptedException {
    FaultRunner faultRunner = new FaultRunner(duration, log);
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Thread> threads = new ArrayList<>();
    for (List<Fault> group : groups) {
      SplittableRandom random = seeds.split();
      threads.add(
          Thread.ofPlatform()
              .name("fault-runner")
              .daemon()
              .start(() -> faultRunner.runGroup(group, random)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    return new Result(new TreeMap<>(faultRunner.faultCounts), List.copyOf(faultRunner.problems));
  }

  /** Runs the group in shuffled rounds, so that a short run repeats no fault. */
  private void runGroup(List<Fault> group, SplittableRandom random) {
    List<Fault> round = new ArrayList<>();
    while (!group.isEmpty()
        && problems.isEmpty()
        && System.nanoTime() - startNanos < duration.toNanos()) {
      if (round.isEmpty()) {
        round.addAll(group);
      }
      Fault fault = round.remove(random.nextInt(round.size()));
      Choices choices = new Choices(random.split(), detail -> logEvent(fault.name + ": " + detail));
      try {
        choices.sleepMillis(500, 4000);
        faultCounts.merge(fault.name, 1, Integer::sum);
        fault.injection.inject(choices);
      } catch (IOException | InterruptedException | RuntimeException e) {
        problems.add("during " + fault.name + ": " + e);
      }
    }
  }

  private void logEvent(String event) {
    log.accept(
        String.format(
            Locale.ROOT,
            "%s %6.1f s %s",
            Instant.now().truncatedTo(ChronoUnit.MILLIS),
            (System.nanoTime() - startNanos) / 1e9,
            event));
  }
}
