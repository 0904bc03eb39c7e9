package dev.tidemark.server.state;

import java.util.ArrayList;
import java.util.List;

/**
 * The next OID at all earlier times. A backup or a copy of a disk may date from any of them, so the
 * cluster issues only what the {@link OidMargin} of each would skip now (journal/oid-margin.md).
 *
 * <p>Ages are sums of the monotonic intervals that primaries have logged, and so never exceed the
 * real ones. Older samples cover longer intervals, which lowers a limit and never raises it.
 * Immutable.
 *
 * @param samples oldest first; the last one covers the present
 */
public record OidHistory(List<Sample> samples) {
  /** The history of a cluster that has not yet logged a {@link Command.StartOidHistory}. */
  static final OidHistory NOT_STARTED = new OidHistory(List.of());

  /** A sample's interval is at most this fraction of its age. */
  private static final int RESOLUTION = 8;

  /** An interval that began with {@code nextOid}, and ended {@code ageMillis} ago. */
  public record Sample(long nextOid, long ageMillis) {}

  public static OidHistory createAt(long nextOid) {
    return new OidHistory(List.of(new Sample(nextOid, 0)));
  }

  public boolean isStarted() {
    return !samples.isEmpty();
  }

  /** Returns the lowest OID that clients may not get yet. The history must have started. */
  public long computeClientEndOid() {
    long endOid = Long.MAX_VALUE;
    for (Sample sample : samples) {
      OidMargin margin = new OidMargin(sample.nextOid());
      endOid = Math.min(endOid, margin.computeClientEndOid(sample.ageMillis()));
    }
    return endOid;
  }

  /** Returns the history after {@code elapsedMillis} more, at whose end {@code nextOid} is next. */
  OidHistory advance(long elapsedMillis, long nextOid) {
    if (!isStarted()) {
      return this;
    }
    List<Sample> kept = new ArrayList<>(samples.size() + 1);
    for (int index = 0; index < samples.size(); index++) {
      Sample sample = samples.get(index);
      boolean current = index == samples.size() - 1;
      long ageMillis = current ? 0 : sample.ageMillis() + elapsedMillis;
      boolean merged =
          kept.size() > 1
              && (kept.get(kept.size() - 2).ageMillis() - ageMillis) * RESOLUTION <= ageMillis;
      kept.add(new Sample(merged ? kept.removeLast().nextOid() : sample.nextOid(), ageMillis));
    }
    if (nextOid > kept.getLast().nextOid()) {
      kept.add(new Sample(nextOid, 0));
    }
    return new OidHistory(kept);
  }
}
