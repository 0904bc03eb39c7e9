package dev.tidemark.client.blocking;

import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.Generation;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import dev.tidemark.protocol.Message.ListCommits;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Pages through the commits of one history, with a server's filter. Thread-safe. */
record CommitReader(ClientCore core, Generation generation) {
  private static final long FIRST_WINDOW_MICROS = 1_000_000;
  private static final int WINDOW_GROWTH_FACTOR = 4;
  private static final int MIN_WINDOW_COUNT = 64;
  private static final int MAX_WINDOW_BYTES = 16 << 20;

  /** The commits after {@code afterTid} are read; {@code widthMicros} sizes the next window. */
  private record Window(
      long afterTid, long floorTid, long widthMicros, Collection<LoggedCommit> newestFirst) {}

  CommitList fetchPage(long afterTid, long maxTid, int maxCount, CommitFilter filter) {
    return Futures.await(
        core.listCommits(generation, new ListCommits(afterTid, maxTid, maxCount, filter)));
  }

  /** The stream throws {@link SnapshotTooOldException} instead of skipping a commit. */
  Stream<LoggedCommit> streamForward(long afterTid, long maxTid, CommitFilter filter) {
    return Stream.iterate(
            Optional.of(new CommitList(0, afterTid, List.of())),
            Optional::isPresent,
            page ->
                page.map(CommitList::lastTid)
                    .filter(tid -> tid < maxTid)
                    .map(tid -> fetchWholePage(tid, maxTid, filter)))
        .flatMap(page -> page.orElseThrow().commits().stream());
  }

  /**
   * The log is read only forward, so this reads ever earlier windows of it. The stream throws after
   * its last commit if every server has lost earlier ones that have not expired.
   */
  Stream<LoggedCommit> streamBackward(long maxTid, CommitFilter filter) {
    return Stream.iterate(
            Optional.of(new Window(maxTid, 0, FIRST_WINDOW_MICROS, List.of())),
            Optional::isPresent,
            window -> window.flatMap(later -> findWindowBefore(later, filter)))
        .flatMap(window -> window.orElseThrow().newestFirst().stream());
  }

  private CommitList fetchWholePage(long afterTid, long maxTid, CommitFilter filter) {
    CommitList page = fetchPage(afterTid, maxTid, Integer.MAX_VALUE, filter);
    if (page.floorTid() > afterTid) {
      throw new SnapshotTooOldException(
          "The commits after TID %s are not retained; the change log starts after %s"
              .formatted(afterTid, page.floorTid()));
    }
    return page;
  }

  /** Returns the TID up to which commits have expired. A loss on every server does not raise it. */
  private long fetchExpiredTid(long lastTid) {
    return fetchPage(lastTid, lastTid, 1, CommitFilter.ALL).floorTid();
  }

  private Optional<Window> findWindowBefore(Window later, CommitFilter filter) {
    long floorTid = later.floorTid();
    if (later.afterTid() > floorTid) {
      return Optional.of(readWindowBefore(later, filter));
    }
    // Below the horizon, a gap may also come from an increase of changes.exact_retention.
    if (floorTid > 0
        && floorTid > fetchExpiredTid(floorTid)
        && floorTid > Futures.await(core.trimHistory(0))) {
      throw new SnapshotTooOldException(
          "The list is incomplete: every server has lost the commit records up to TID %s, which have not expired"
              .formatted(floorTid));
    }
    return Optional.empty();
  }

  private Window readWindowBefore(Window later, CommitFilter filter) {
    long maxTid = later.afterTid();
    long afterTid = Math.max(0, maxTid - later.widthMicros());
    Deque<LoggedCommit> newestFirst = new ArrayDeque<>();
    long sizeBytes = 0;
    long floorTid = 0;
    for (long readTid = afterTid; readTid < maxTid; ) {
      CommitList page = fetchPage(readTid, maxTid, Integer.MAX_VALUE, filter);
      for (LoggedCommit commit : page.commits()) {
        newestFirst.addFirst(commit);
        sizeBytes += commit.getSizeBytes();
      }
      // The next window reads the dropped commits again.
      while (sizeBytes > MAX_WINDOW_BYTES && newestFirst.size() > 1) {
        LoggedCommit dropped = newestFirst.removeLast();
        sizeBytes -= dropped.getSizeBytes();
        afterTid = dropped.getTid();
      }
      floorTid = Math.max(floorTid, page.floorTid());
      readTid = page.lastTid();
    }
    int growthFactor = newestFirst.size() < MIN_WINDOW_COUNT ? WINDOW_GROWTH_FACTOR : 1;
    return new Window(afterTid, floorTid, growthFactor * (maxTid - afterTid), newestFirst);
  }
}
