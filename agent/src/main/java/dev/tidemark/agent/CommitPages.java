package dev.tidemark.agent;

import dev.tidemark.agent.WorkerChannel.Status;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.protocol.CommitFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Encodes the replies that list commits. */
final class CommitPages {
  private static final int MAX_COMMIT_COUNT = 1024;

  /** A page ends with the commit that exceeds this. */
  private static final int PAGE_BYTES = 1 << 20;

  private CommitPages() {}

  /** Returns the first of the commits in {@code (afterTid, lastTid]}. */
  static ByteBuffer createPage(
      CommitHistory history, long afterTid, long lastTid, boolean newestFirst) {
    List<ByteBuffer> entries = new ArrayList<>();
    int pageBytes = 0;
    try (Stream<CommitSummary> commits =
        newestFirst
            ? history
                .listLatestCommits(lastTid, CommitFilter.ALL)
                .takeWhile(commit -> commit.details().tid() > afterTid)
            : history.listCommits(afterTid, lastTid, CommitFilter.ALL.withReferences())) {
      Iterator<CommitSummary> iterator = commits.limit(MAX_COMMIT_COUNT).iterator();
      while (pageBytes < PAGE_BYTES && iterator.hasNext()) {
        entries.add(encodeCommit(iterator.next()));
        pageBytes += entries.getLast().remaining();
      }
    }
    ByteBuffer reply = WorkerChannel.createReply(Status.OK, pageBytes);
    entries.forEach(reply::put);
    return reply;
  }

  private static ByteBuffer encodeCommit(CommitSummary commit) {
    byte[] label = commit.details().label().getBytes(StandardCharsets.UTF_8);
    byte[] metadata = commit.details().metadata();
    int oidCount = commit.objectOids().length + commit.addedReferences().length;
    ByteBuffer entry =
        ByteBuffer.allocate(
            (1 + oidCount) * Long.BYTES + 4 * Integer.BYTES + label.length + metadata.length);
    entry.putLong(commit.details().tid());
    entry.putInt(label.length).put(label).putInt(metadata.length).put(metadata);
    for (long[] oids : List.of(commit.objectOids(), commit.addedReferences())) {
      entry.putInt(oids.length);
      Arrays.stream(oids).forEach(entry::putLong);
    }
    return entry.flip();
  }
}
