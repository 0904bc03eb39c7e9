package dev.tidemark.server.popularity;

import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.PopularOids;
import dev.tidemark.protocol.Message.ReadReport;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.Connection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's share of the popular objects: it announces them, and pushes their new versions. The
 * connection's scheduler owns it, and the tracker's rounds set its selection.
 */
public final class Subscription {
  private static final int MAX_ANNOUNCED_OIDS = 512;
  private static final int PUSH_BYTES_PER_SECOND = 4 << 20;

  /** A longer batch, or more unsent bytes than this, shows that the client is behind. */
  private static final int MAX_BACKLOG_BYTES = 32 << 10;

  /**
   * A client may preload its selection once, and a little more. Then it earns about one object for
   * ten reads, so that a ranking that never settles costs little, and that for its best objects.
   */
  private static final double MAX_PRELOAD_DEBT_FACTOR = 1.25;

  private static final int PRELOAD_BYTES_PER_READ = 512;

  private static final int NO_GROUP = -1;

  /** Confined to the tracker's rounds. */
  int readerId = LastReaders.NONE;

  private final PopularityTracker tracker;
  private final Connection connection;
  private final TokenBucket pushRate;
  private final Ranking.Cursor[] cursors = new Ranking.Cursor[Ranking.TIER_COUNT];
  private long preloadDebtBytes;
  private long prepaidBytes;
  private int cursorGroupIndex = NO_GROUP;
  private volatile @Nullable Selection selection;
  private volatile boolean closed;

  Subscription(PopularityTracker tracker, Connection connection) {
    this.tracker = tracker;
    this.connection = connection;
    pushRate = new TokenBucket(PUSH_BYTES_PER_SECOND, getNanos());
  }

  /** Queues {@code report} for the next round, and announces the OIDs that the client lacks. */
  public void acceptReport(ReadReport report) {
    tracker.addReport(this, report);
    // An object that the client already had costs nothing, so the rest of the prepayment returns.
    int preloadedBytes = Math.max(0, report.preloadedBytes());
    long settledBytes = report.preloading() ? Math.min(prepaidBytes, preloadedBytes) : prepaidBytes;
    prepaidBytes -= settledBytes;
    tracker.preloadBudget.chargeBytes(preloadedBytes - settledBytes);
    long earnedBytes = (long) Math.max(0, report.readCount()) * PRELOAD_BYTES_PER_READ;
    preloadDebtBytes = Math.max(0, preloadDebtBytes + preloadedBytes - earnedBytes);
    Selection current = selection;
    if (current != null
        && tracker.preloadBudget.hasBytes(getNanos())
        && preloadDebtBytes <= MAX_PRELOAD_DEBT_FACTOR * current.preloadBytes()
        && !report.preloading()
        && hasSpareBandwidth()) {
      long[] oids = takeUnannouncedOids(current);
      if (oids.length > 0) {
        // Otherwise every client that reports before this one's next report would start too.
        prepaidBytes = (long) oids.length * ReadReport.PRELOAD_OVERHEAD_BYTES;
        tracker.preloadBudget.chargeBytes(prepaidBytes);
        connection.send(0, new PopularOids(oids, oids.length == MAX_ANNOUNCED_OIDS));
      }
    }
  }

  /** Sends the selected versions that start in {@code batch}. Call it before that is sent. */
  public void pushVersions(Invalidations batch) {
    Selection current = selection;
    if (current == null || batch.records().length > MAX_BACKLOG_BYTES) {
      return;
    }
    List<Version> versions = tracker.feed.listVersions(batch, current);
    if (versions.isEmpty()) {
      return;
    }
    if (!pushRate.hasTokens(getNanos()) || !hasSpareBandwidth()) {
      tracker.counters.droppedPushes.add(versions.size());
      return;
    }
    long sizeBytes = 0;
    for (Version version : versions) {
      sizeBytes += Objects.requireNonNull(version.envelope()).length;
    }
    pushRate.consumeTokens(sizeBytes + (long) versions.size() * PushFeed.VERSION_OVERHEAD_BYTES);
    tracker.counters.pushedVersions.add(versions.size());
    tracker.counters.pushedBytes.add(sizeBytes);
    // Every commit that ends one of these versions is after previousTid, which is thus their V
    // (I7).
    connection.send(0, new Fetched(batch.previousTid(), versions));
  }

  /** Returns whether the client is told to keep {@code oid} cached. */
  public boolean containsObject(long oid) {
    Selection current = selection;
    return current != null && current.containsObject(oid);
  }

  public void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  void setSelection(@Nullable Selection newSelection) {
    selection = newSelection;
  }

  private long[] takeUnannouncedOids(Selection current) {
    if (cursorGroupIndex != current.groupIndex()) {
      cursorGroupIndex = current.groupIndex();
      Arrays.setAll(cursors, _ -> new Ranking.Cursor());
    }
    LongArrayList oids = new LongArrayList();
    for (int tier = Ranking.TIER_COUNT - 1; tier >= 0; tier--) {
      if ((current.tierMask() >>> tier & 1) != 0) {
        current.ranking().takeOids(tier, cursors[tier], oids, MAX_ANNOUNCED_OIDS);
      }
    }
    return oids.toLongArray();
  }

  private boolean hasSpareBandwidth() {
    return connection.getUnsentBytes() < MAX_BACKLOG_BYTES
        && connection.getCredit(Lane.BULK) > 0
        && connection.isWritable(Lane.BULK);
  }

  private long getNanos() {
    return connection.getScheduler().getNanos();
  }
}
