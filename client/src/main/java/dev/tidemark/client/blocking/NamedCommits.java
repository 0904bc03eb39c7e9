package dev.tidemark.client.blocking;

import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.protocol.Message.CommitList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Queue;

/** Fetches the commits that an undo names. Pages grow while those follow each other closely. */
final class NamedCommits implements Iterator<LoggedCommit> {
  private final CommitReader reader;
  private final long[] tids;
  private final Queue<LoggedCommit> fetchedCommits = new ArrayDeque<>();
  private int nextIndex;
  private int pageSize = 1;

  /** {@code tids} ascend strictly. */
  NamedCommits(CommitReader reader, long[] tids) {
    this.reader = reader;
    this.tids = tids;
  }

  @Override
  public boolean hasNext() {
    return nextIndex < tids.length;
  }

  @Override
  public LoggedCommit next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    long tid = tids[nextIndex++];
    if (fetchedCommits.isEmpty()) {
      fetchPage(tid);
    }
    LoggedCommit commit = fetchedCommits.poll();
    if (commit == null || commit.getTid() != tid) {
      throw new UndoRefusedException("no commit has the TID " + tid);
    }
    return commit;
  }

  private void fetchPage(long firstTid) {
    CommitList page =
        reader.fetchPage(firstTid - 1, tids[tids.length - 1], pageSize, CommitFilter.ALL);
    if (page.floorTid() >= firstTid) {
      throw new UndoRefusedException(
          "history no longer has the commit %s; the change log starts after TID %s"
              .formatted(firstTid, page.floorTid()));
    }
    page.commits().stream()
        .filter(commit -> Arrays.binarySearch(tids, commit.getTid()) >= 0)
        .forEach(fetchedCommits::add);
    pageSize = 16 * fetchedCommits.size();
  }
}
