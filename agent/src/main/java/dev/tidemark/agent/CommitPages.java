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

  /** Stands for the linked OIDs of a commit that did not record them. It is no valid OID. */
  private static final long UNKNOWN_OID = -1;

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

  /** Release 0.1 recorded no references, and neither a client's name nor a label. */
  static long[] listLinkedOids(CommitSummary commit) {
    boolean mayLackRecord =
        commit.details().clientName().isEmpty() && commit.details().label().isEmpty();
    return mayLackRecord ? new long[] {UNKNOWN_OID} : commit.addedReferences();
  }

  private static ByteBuffer encodeCommit(CommitSummary commit) {
    byte[] label = commit.details().label().getBytes(StandardCharsets.UTF_8);
    byte[] metadata = commit.details().metadata();
    long[] linkedOids = listLinkedOids(commit);
    int oidCount = commit.objectOids().length + linkedOids.length;
    ByteBuffer entry =
        ByteBuffer.allocate(
            (1 + oidCount) * Long.BYTES + 4 * Integer.BYTES + label.length + metadata.length);
    entry.putLong(commit.details().tid());
    entry.putInt(label.length).put(label).putInt(metadata.length).put(metadata);
    for (long[] oids : List.of(commit.objectOids(), linkedOids)) {
      entry.putInt(oids.length);
      Arrays.stream(oids).forEach(entry::putLong);
    }
    return entry.flip();
  }
}
