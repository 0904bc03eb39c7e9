package dev.tidemark.testkit.simulation;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of a run share: time and its event queue, randomness, the trace and the verdict.
 */
final class Simulator {
  private static final int MAX_PREEMPTION_DEPTH = 2;
  private static final long MAX_PREEMPTION_NANOS = SeededRandom.toNanos(3);

  /** Ends a run in which the system keeps itself busy while time hardly advances. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  final SeededRandom random;
  final Scenario scenario;
  final ObjectBodies bodies = new ObjectBodies();
  final ClockMonitor clockMonitor = new ClockMonitor(this);

  /** Whether uploads go through a {@link DeadlockingSink}. */
  boolean deadlockPlanted;

  /** Whether a new primary overlooks the retired set, as if that were not replicated. */
  boolean retiredSetLossPlanted;

  /** A planted defect: clients install each push as if no invalidation had overtaken it. */
  boolean pushTidIgnored;

  /** Makes undo ignore the keys and references of the commits after the last undone one. */
  boolean undoDefectPlanted;

  /** Whether each merge of runs loses the first entry of each block, on every server alike. */
  boolean mergeDefectPlanted;

  private final @Nullable Consumer<String> trace;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final long[] coverageCounts = new long[Coverage.values().length];
  private final List<Runnable> closeActions = new ArrayList<>();
  private long nowNanos;
  private long eventCount;
  private int preemptionDepth;
  private int runningTaskCount;
  private boolean healed;
  private @Nullable AssertionError violation;

  Simulator(long seed, @Nullable Consumer<String> trace) {
    this(seed, /* collectsGarbage= */ false, trace);
  }

  Simulator(long seed, boolean collectsGarbage, @Nullable Consumer<String> trace) {
    this(seed, random -> Scenario.create(random, new SeededRandom(~seed), collectsGarbage), trace);
  }

  Simulator(
      long seed,
      Function<SeededRandom, Scenario> scenarioFactory,
      @Nullable Consumer<String> trace) {
    this.random = new SeededRandom(seed);
    this.scenario = scenarioFactory.apply(random);
    this.trace = trace;
  }

  long getNanos() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  /** Runs events until {@code condition} holds, and returns false at the timeout or a violation. */
  boolean runUntil(long timeoutNanos, BooleanSupplier condition) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (violation == null && !condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().nanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return false;
      }
      Event event = events.remove();
      nowNanos = event.nanos();
      try {
        event.action().run();
      } catch (RuntimeException | AssertionError e) {
        reportViolation("A task threw " + e, e);
      }
      if (eventCount > MAX_EVENT_COUNT) {
        reportViolation("Livelock: the run exceeded " + MAX_EVENT_COUNT + " events");
      }
    }
    return violation == null;
  }

  /**
   * Wraps {@code target} so that other simulated threads may run before and after each of its
   * calls. That exposes the interleavings of tasks that run in parallel in production.
   */
  <T> T addPreemption(Class<T> type, T target) {
    if (scenario.preemptionProbability() == 0) {
      return target;
    }
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              preempt();
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              } finally {
                preempt();
              }
            }));
  }

  /** Runs a simulated thread's task. Only such a task can be preempted. */
  void runTask(Runnable task) {
    runningTaskCount++;
    task.run();
    runningTaskCount--;
  }

  boolean isInsidePreemption() {
    return preemptionDepth > 0;
  }

  /** Returns about {@code typicalNanos}, and until healing sometimes hundreds of milliseconds. */
  long nextDelayNanos(long typicalNanos) {
    return !healed && random.isHit(scenario.slowProbability())
        ? random.nextDurationNanos(1, 200)
        : random.nextLong(2 * typicalNanos);
  }

  /** Registers the release of native memory. */
  void closeAtEnd(Runnable action) {
    closeActions.add(action);
  }

  void closeResources() {
    closeActions.forEach(Runnable::run);
  }

  void heal() {
    healed = true;
  }

  boolean isHealed() {
    return healed;
  }

  @SuppressWarnings("EnumOrdinal") // Counting is too frequent for a map.
  void count(Coverage situation, long count) {
    coverageCounts[situation.ordinal()] += count;
  }

  void count(Coverage situation) {
    count(situation, 1);
  }

  @SuppressWarnings("EnumOrdinal")
  long getCount(Coverage situation) {
    return coverageCounts[situation.ordinal()];
  }

  void trace(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%11.6f %s", nowNanos / 1e9, line.get()));
    }
  }

  void check(boolean condition, Supplier<String> description) {
    if (!condition) {
      reportViolation(description.get());
    }
  }

  void reportViolation(String description) {
    reportViolation(description, null);
  }

  /** Records the first violation and ends the run. The product would catch a thrown one. */
  void reportViolation(String description, @Nullable Throwable cause) {
    if (violation == null) {
      trace(() -> "VIOLATION " + description);
      violation = new AssertionError(description, cause);
    }
  }

  @Nullable AssertionError getViolation() {
    return violation;
  }

  private void preempt() {
    if (preemptionDepth < MAX_PREEMPTION_DEPTH
        && runningTaskCount > preemptionDepth
        && random.isHit(scenario.preemptionProbability() / 4)) {
      count(Coverage.PREEMPTION);
      preemptionDepth++;
      runUntil(random.nextLong(MAX_PREEMPTION_NANOS), () -> false);
      preemptionDepth--;
    }
  }
}
