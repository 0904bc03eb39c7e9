import dev.tidemark.testkit.checker.HistoryEvent;
import dev.tidemark.testkit.checker.HistoryFile;
import org.HdrHistogram.Histogram;

static final double MIN_GAP_SECONDS = 0.25;

/** The read-only transactions and the commits that ended in one second. */
static final class Second {
  final Histogram renderMicros = new Histogram(2);
  long loadCount;
  long commitCount;
}

/** Both times are in seconds since 1970. */
record Period(double start, double end) {}

/**
 * Prints the fleet's work in each second, and its recovery from each gap in commits. Each argument
 * is one host's record. Its file clock-offset holds the wall clock minus the monotonic one, in ns.
 */
void main(String[] arguments) throws IOException {
  SortedMap<Long, Second> seconds = new TreeMap<>();
  List<Double> acknowledgments = new ArrayList<>();
  List<List<Period>> clients = new ArrayList<>();
  for (String argument : arguments) {
    long offset = Long.parseLong(Files.readString(Path.of(argument, "clock-offset")).strip());
    for (HistoryFile history : HistoryFile.openAll(List.of(Path.of(argument, "fleet")))) {
      List<Period> renders = new ArrayList<>();
      clients.add(renders);
      history.forEachEvent(
          event -> {
            if (event instanceof HistoryEvent.Saved saved) {
              double time = (saved.nanos() + offset) / 1e9;
              acknowledgments.add(time);
              seconds.computeIfAbsent((long) time, _ -> new Second()).commitCount++;
            } else if (event instanceof HistoryEvent.Attempt attempt) {
              double end = (attempt.endNanos() + offset) / 1e9;
              Second second = seconds.computeIfAbsent((long) end, _ -> new Second());
              second.loadCount += attempt.readOids().length;
              if (!attempt.hasWrites()) {
                second.renderMicros.recordValue((attempt.endNanos() - attempt.beginNanos()) / 1000);
                renders.add(new Period((attempt.beginNanos() + offset) / 1e9, end));
              }
            }
          });
    }
  }
  IO.println("epoch_seconds,loads,commits,renders,render_p50_ms,render_p99_ms");
  seconds.forEach(
      (time, second) ->
          IO.println(
              "%d,%d,%d,%d,%d,%d"
                  .formatted(
                      time,
                      second.loadCount,
                      second.commitCount,
                      second.renderMicros.getTotalCount(),
                      second.renderMicros.getValueAtPercentile(50) / 1000,
                      second.renderMicros.getValueAtPercentile(99) / 1000)));
  Collections.sort(acknowledgments);
  for (int index = 1; index < acknowledgments.size(); index++) {
    Period gap = new Period(acknowledgments.get(index - 1), acknowledgments.get(index));
    if (gap.end - gap.start >= MIN_GAP_SECONDS) {
      printRecovery(gap, clients);
    }
  }
}

/** A client has recovered when the first of its renders that spanned the gap's end has ended. */
void printRecovery(Period gap, List<List<Period>> clients) {
  double[] delays =
      clients.stream()
          .flatMapToDouble(
              renders ->
                  renders.stream()
                      .filter(render -> render.start < gap.end && render.end >= gap.end)
                      .mapToDouble(render -> render.end - gap.end)
                      .min()
                      .stream())
          .sorted()
          .toArray();
  IO.print("gap of %.2f s until %.2f".formatted(gap.end - gap.start, gap.end));
  if (delays.length > 0) {
    IO.print(
        "; %d waiting clients rendered after p50 %.2f s, p99 %.2f s, max %.2f s"
            .formatted(
                delays.length,
                delays[delays.length / 2],
                delays[delays.length * 99 / 100],
                delays[delays.length - 1]));
  }
  IO.println();
}
