package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.DiskFile;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.microraft.store.Segment.StoredBatch;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The result of reading a log at startup.
 *
 * @param intact whether every entry above the checkpoint that was ever durable has been read
 * @param writeCounter see {@link Segment#getWriteCounter}
 */
record LogScan(boolean intact, long writeCounter) {
  private static final Logger LOG = LoggerFactory.getLogger(LogScan.class);

  /**
   * Fills the empty {@code tail} with the entries up to the first damage above {@code checkpoint}.
   * Damage below it is skipped if only commands were lost there, or if {@code hasFixedMembers} says
   * of the last known point that no lost membership or nonce can matter.
   */
  static LogScan scanSegments(
      SegmentFiles files,
      LogTail tail,
      LogPosition checkpoint,
      long lastSequence,
      Predicate<CommitPoint> hasFixedMembers)
      throws IOException {
    SegmentList list = files.getList();
    if (list.segments().isEmpty()) {
      return new LogScan(false, 0);
    }
    // A write that the process did not outlive may be readable and yet not durable.
    try (DiskFile file = files.getDisk().openFile(list.segments().getLast().path())) {
      file.syncFile();
    }
    try (LogReader reader = new LogReader(files)) {
      CommitPoint start = list.findCommitPoint(checkpoint.index());
      if (start != null) {
        tail.resetTo(start);
        readEntries(reader, tail);
      }
      if (start == null || tail.getLastIndex() < checkpoint.index()) {
        CommitPoint known =
            start == null ? list.segments().getFirst().commitPoint() : tail.getLatestPoint();
        boolean skipped = skipDamage(files, tail, checkpoint, known, hasFixedMembers.test(known));
        if (skipped) {
          readEntries(reader, tail);
        } else if (start == null) {
          return new LogScan(false, 0);
        }
      }
      return new LogScan(
          list.segments().getLast().sequence() >= lastSequence
              && reader.isEndOfLog(tail.getLastIndex() + 1),
          reader.getWriteCounter());
    }
  }

  private static void readEntries(LogReader reader, LogTail tail) throws IOException {
    Batch batch;
    while ((batch = reader.readBatch(tail.getLastIndex() + 1, Long.MAX_VALUE)) != null) {
      batch.entries().forEach(tail::appendEntry);
      tail.commitThrough(Math.min(batch.commitIndex(), batch.getLastIndex()));
      tail.evictEntries(Long.MAX_VALUE, Long.MAX_VALUE);
    }
  }

  /** Restarts {@code tail} before the record that holds or follows the checkpoint's entry. */
  private static boolean skipDamage(
      SegmentFiles files,
      LogTail tail,
      LogPosition checkpoint,
      CommitPoint known,
      boolean hasFixedMembers)
      throws IOException {
    CommitPoint point = derivePoint(files, checkpoint, known, hasFixedMembers);
    if (point == null) {
      return false;
    }
    LOG.warn(
        "The log in {} is damaged between indexes {} and {}; the checkpoint at index {} covers those entries",
        files.getDirectory(),
        known.index(),
        point.index() + 1,
        checkpoint.index());
    tail.resetTo(point);
    return true;
  }

  /**
   * Returns a commit point at or below {@code checkpoint} whose successors are in the log, from a
   * segment's header or derived from the oldest one. Returns null if damage has left none.
   */
  static @Nullable CommitPoint findCheckpointPoint(SegmentFiles files, LogPosition checkpoint)
      throws IOException {
    SegmentList list = files.getList();
    CommitPoint point = list.findCommitPoint(checkpoint.index());
    if (list.segments().isEmpty() || (point != null && point.index() <= checkpoint.index())) {
      return point;
    }
    return derivePoint(files, checkpoint, list.segments().getFirst().commitPoint(), false);
  }

  /** Advances {@code known} to before the record that holds or follows the checkpoint's entry. */
  private static @Nullable CommitPoint derivePoint(
      SegmentFiles files, LogPosition checkpoint, CommitPoint known, boolean hasFixedMembers)
      throws IOException {
    try (LogReader reader = new LogReader(files)) {
      for (long index : List.of(checkpoint.index(), checkpoint.index() + 1)) {
        StoredBatch stored = reader.findBatch(files.getList(), index);
        // Equal terms prove that the earlier entries are the committed ones (log matching).
        if (stored != null
            && stored.batch().getTerm(checkpoint.index()) == checkpoint.term()
            && (hasFixedMembers || stored.controlIndex() <= known.index())) {
          return new CommitPoint(
              stored.batch().previousIndex(),
              stored.batch().previousTerm(),
              known.membersIndex(),
              known.members(),
              known.nonces());
        }
      }
    }
    return null;
  }
}
