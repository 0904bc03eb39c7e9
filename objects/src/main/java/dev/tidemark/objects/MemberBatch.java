package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.Priority;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The members that one transaction of a bulk update or delete has visited.
 *
 * @param visitedCount the length of the prefix of the given OIDs that is done
 */
record MemberBatch(int visitedCount, int changedCount) {
  /** A conflict repeats the whole transaction, and makes other writers of its members wait. */
  static final int MAX_MEMBER_COUNT = 256;

  static final MemberBatch EMPTY = new MemberBatch(0, 0);

  private static final long MAX_DURATION_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_LOADED_BYTES = BatchWorkers.TARGET_COMMIT_BYTES / 2;

  static void prepareTransaction(ObjectTransaction transaction, String label) {
    transaction.setLabel(label).setPriority(Priority.BATCH).unwrap().setCacheAdmission(false);
  }

  /**
   * Passes the first of {@code oids}, and as many more as one short transaction holds, to {@code
   * writer}, which returns whether it has written that object.
   */
  static MemberBatch writePrefix(
      ObjectTransaction transaction, long[] oids, Predicate<ObjectVersion> writer) {
    if (oids.length == 0) {
      return EMPTY;
    }
    List<ObjectVersion> members =
        IndexBatches.loadIntactPrefix(transaction, MAX_LOADED_BYTES, oids);
    long startNanos = System.nanoTime();
    int visitedCount = 0;
    int changedCount = 0;
    do {
      ObjectVersion member = members.get(visitedCount++);
      changedCount += member.exists() && writer.test(member) ? 1 : 0;
    } while (visitedCount < members.size()
        && transaction.getWriteBytes() < BatchWorkers.TARGET_COMMIT_BYTES
        && System.nanoTime() - startNanos < MAX_DURATION_NANOS);
    return new MemberBatch(visitedCount, changedCount);
  }
}
