package dev.tidemark.server.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Maps "this long ago" to a TID without trusting a wall clock, so that a clock jump cannot reclaim
 * versions or outcomes early. The database's age is the sum of the monotonic intervals that
 * primaries have logged. Older samples are sparser, which errs toward keeping data up to 7% longer.
 * Immutable.
 */
public record Timeline(List<Sample> samples) {
  static final Timeline EMPTY = new Timeline(List.of(new Sample(0, 0)));
  private static final int RESOLUTION = 16;

  /** The last TID when the database had this age. */
  public record Sample(long ageMillis, long tid) {}

  /** Returns the timeline after {@code elapsedMillis} more, at whose end {@code tid} is last. */
  public Timeline advance(long elapsedMillis, long tid) {
    long ageMillis = samples.getLast().ageMillis() + elapsedMillis;
    List<Sample> kept = new ArrayList<>(samples.size() + 1);
    for (int index = 0; index < samples.size(); index++) {
      if (index == 0 || index == samples.size() - 1) {
        kept.add(samples.get(index));
        continue;
      }
      long nextAgeMillis = samples.get(index + 1).ageMillis();
      long gapMillis = nextAgeMillis - kept.getLast().ageMillis();
      if (gapMillis * RESOLUTION > ageMillis - nextAgeMillis) {
        kept.add(samples.get(index));
      }
    }
    kept.add(new Sample(ageMillis, tid));
    return new Timeline(kept);
  }

  /** Returns how far back the history above {@code tid} reaches, without any downtime. */
  public Duration getAge(long tid) {
    Sample newest = samples.getFirst();
    for (Sample sample : samples) {
      if (sample.tid() <= tid) {
        newest = sample;
      }
    }
    return Duration.ofMillis(samples.getLast().ageMillis() - newest.ageMillis());
  }

  /** Returns a TID that had been applied at least {@code duration} ago, or 0. */
  public long getTidBefore(Duration duration) {
    long ageMillis = samples.getLast().ageMillis() - duration.toMillis();
    for (Sample sample : samples.reversed()) {
      if (sample.ageMillis() <= ageMillis) {
        return sample.tid();
      }
    }
    return 0;
  }
}
